#include "worker/engine/recovery_store.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "unit/temporary_directory.h"

namespace exactsplit {
namespace {

wire::Plan create_content() {
  wire::Plan content;
  content.set_epoch(1);
  content.set_radix(2);
  content.set_initial_worker_count(1);
  content.mutable_job()->set_inventory_digest(std::string(64, 'a'));
  content.mutable_job()->set_row_count(1);
  wire::Member& member = *content.add_slots();
  member.set_incarnation(1);
  member.set_weight(1);
  *member.add_rows() = encode_range({0, 1});
  return content;
}

// Each character of `text` is one decision.
DecisionLog create_log(std::string_view text) {
  DecisionLog log;
  for (const char decision : text) log.append_decision(Bytes(1, decision));
  return log;
}

class RecoveryStoreTest : public testing::Test {
 protected:
  void store_tiles(uint64_t tile_count, const DecisionLog& decisions = create_log("a")) const {
    const auto tiles = std::make_shared<wire::TileCheckpoint>();
    *tiles->mutable_finished_tiles() = encode_range_set(RangeSet({0, tile_count}));
    recovery_store_.store_checkpoints(plan_, {decisions, tiles});
  }

  [[nodiscard]] uint64_t count_loaded_tiles(const DecisionLog& decisions = create_log("a"),
                                            const wire::Plan& content = create_content()) const {
    const Plan plan(content.SerializeAsString());
    return decode_range_set(recovery_store_.load_tile_checkpoint(plan, decisions).finished_tiles()).size();
  }

  void store_decisions(std::string_view text) const { recovery_store_.store_checkpoints(plan_, {create_log(text)}); }

  [[nodiscard]] std::string load_decisions() const {
    const DecisionLog log = recovery_store_.load_checkpoints(plan_, [](uint64_t) {});
    std::string text;
    for (size_t index = 0; index < log.size(); ++index) text += log.get_decision(index);
    return text;
  }

  [[nodiscard]] std::vector<StoreEntry> list_tile_objects() const { return store_->list("jobs/job/steps/tiles-"); }

  TemporaryDirectory directory_;
  std::unique_ptr<Store> store_ = open_store(directory_.get_path());
  RecoveryStore recovery_store_{*store_, "job"};
  Plan plan_{create_content().SerializeAsString()};
};

TEST_F(RecoveryStoreTest, KeepsTheLastTwoTileCheckpointsOfTheLatestStep) {
  store_tiles(50, {});
  store_tiles(3);
  EXPECT_EQ(list_tile_objects().size(), 1);
  for (const uint64_t tile_count : {9, 10, 100}) store_tiles(tile_count);
  EXPECT_EQ(list_tile_objects().size(), 2);
  EXPECT_EQ(count_loaded_tiles(), 100);
  EXPECT_EQ(recovery_store_.load_checkpoints(plan_, [](uint64_t) {}).size(), 1);
}

TEST_F(RecoveryStoreTest, LoadsTheLongestHistoryWithoutDecisionsOfOthers) {
  EXPECT_EQ(load_decisions(), "");
  store_decisions("abc");
  store_decisions("aXYZ");
  EXPECT_EQ(load_decisions(), "aXYZ");
  store_decisions("abcde");
  store_decisions("Q");
  EXPECT_EQ(load_decisions(), "abcde");
}

TEST_F(RecoveryStoreTest, EndsAHistoryAtAMissingOrMisplacedDecision) {
  store_decisions("abcde");
  const std::vector<StoreEntry> entries = store_->list("jobs/job/steps/");
  store_->remove(entries.at(3).key);
  EXPECT_EQ(load_decisions(), "abc");
  store_->put_if_absent(entries.at(3).key, "X");
  EXPECT_EQ(load_decisions(), "abc");
}

TEST_F(RecoveryStoreTest, SkipsDecisionsWhoseKeyHasOnlyTheStepIndex) {
  store_->put_if_absent(fmt::format("jobs/job/steps/{}-0000000000", format_lineage(plan_)), "X");
  EXPECT_EQ(load_decisions(), "");
}

TEST_F(RecoveryStoreTest, KeepsALaterCheckpointWhenAFormerRootWrites) {
  store_tiles(100);
  store_tiles(20);
  store_tiles(500, {});
  EXPECT_EQ(count_loaded_tiles(), 100);
}

TEST_F(RecoveryStoreTest, SkipsATornOrMisplacedCheckpoint) {
  store_tiles(10);
  store_tiles(20);
  const std::vector<StoreEntry> entries = list_tile_objects();
  const std::filesystem::path first_path = directory_.get_path() / entries.front().key;
  const std::filesystem::path last_path = directory_.get_path() / entries.back().key;
  std::filesystem::permissions(last_path, std::filesystem::perms::owner_all);
  for (uint64_t size = std::filesystem::file_size(last_path); size-- > 0;) {
    std::filesystem::resize_file(last_path, size);
    ASSERT_EQ(count_loaded_tiles(), 10) << "size=" << size;
  }
  std::filesystem::rename(first_path, last_path);
  EXPECT_EQ(count_loaded_tiles(), 0);
}

TEST_F(RecoveryStoreTest, LoadsNoTilesOfAnotherStepRecordInventoryOrLayout) {
  store_tiles(10);
  EXPECT_EQ(count_loaded_tiles({}), 0);
  EXPECT_EQ(count_loaded_tiles(create_log("b")), 0);
  std::vector contents(5, create_content());
  contents[0].mutable_job()->set_record_checksum(2);
  contents[1].mutable_job()->set_inventory_digest(std::string(64, 'b'));
  contents[2].mutable_job()->set_restart_epoch(3);
  contents[3].set_initial_worker_count(2);
  contents[4].mutable_initial_capacity()->set_credit_bytes(1);
  for (const wire::Plan& content : contents) EXPECT_EQ(count_loaded_tiles(create_log("a"), content), 0);
}

}  // namespace
}  // namespace exactsplit
