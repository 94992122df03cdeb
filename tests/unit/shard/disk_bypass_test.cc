#include "shard/disk_bypass.h"

#include <gtest/gtest.h>

#include <string>

namespace exactsplit {
namespace {

using Seconds = DiskBypass::Seconds;

constexpr RowRange kShard{0, 1'000'000};
constexpr int kColumnCount = 200;
constexpr Seconds kInputTime{4e-3};

struct Storage {
  Seconds block_time{};  // For each column that the disk supplies.
  bool uses_disk = true;
  bool is_input_cached = true;

  [[nodiscard]] DiskBypass::Location get_location() const {
    const auto get_disk_use = [this] { return uses_disk; };
    return {get_disk_use, get_disk_use, [this] { return is_input_cached; }};
  }
};

bool record_read(DiskBypass& bypass, const std::string& name, Seconds time, const Storage& storage = {}) {
  return bypass.record_input_read(kShard, name, time, storage.get_location());
}

// Reads each column once, and returns the number that bypass the disk.
int run_pass(DiskBypass& bypass, const Storage& storage) {
  int bypass_count = 0;
  for (int index = 0; index < kColumnCount; ++index) {
    const std::string name = std::to_string(index);
    const bool is_bypassed = bypass.should_bypass(kShard, name, storage.get_location());
    bypass.finish_read(kShard, name, is_bypassed ? Seconds() : storage.block_time);
    bypass_count += is_bypassed ? 1 : 0;
  }
  return bypass_count;
}

TEST(DiskBypassTest, BypassesSlowDiskAndKeepsItsDecisions) {
  DiskBypass bypass;
  const int bypass_count = run_pass(bypass, {.block_time = 3 * kInputTime});
  EXPECT_GT(bypass_count, kColumnCount / 2);
  EXPECT_LT(bypass_count, kColumnCount);
  for (int pass = 0; pass < 5; ++pass) EXPECT_NEAR(run_pass(bypass, {}), bypass_count, 10);
}

TEST(DiskBypassTest, UsesDiskWhoseWaitsAreShortOrInputIsSlow) {
  DiskBypass bypass;
  for (int pass = 0; pass < 20; ++pass) EXPECT_EQ(run_pass(bypass, {.block_time = kInputTime / 10}), 0);
  EXPECT_FALSE(record_read(bypass, "slow", 100 * kInputTime));
  EXPECT_EQ(run_pass(bypass, {.block_time = 3 * kInputTime}), 0);
}

TEST(DiskBypassTest, BypassesNeitherMemoryNorForUncachedInput) {
  DiskBypass bypass;
  EXPECT_EQ(run_pass(bypass, {.block_time = 3 * kInputTime, .is_input_cached = false}), 0);
  EXPECT_EQ(run_pass(bypass, {.block_time = 3 * kInputTime, .uses_disk = false}), 0);
}

TEST(DiskBypassTest, ReadsBlocksThatItHasAllowedToBePrefetched) {
  DiskBypass bypass;
  const auto is_true = [] { return true; };
  EXPECT_FALSE(bypass.should_bypass(kShard, "prefetched", {is_true, is_true, is_true}));
  run_pass(bypass, {.block_time = Seconds(10), .is_input_cached = false});
  EXPECT_FALSE(bypass.should_bypass(kShard, "prefetched", {is_true, is_true, is_true}));
  EXPECT_TRUE(bypass.should_bypass(kShard, "other", {is_true, is_true, is_true}));
}

TEST(DiskBypassTest, DiscardsBlocksThatDecodeFasterThanSharedDiskBeforeAnyWait) {
  DiskBypass bypass(/*disk_thread_count=*/16, /*cache_share=*/0.9);
  const auto is_false = [] { return false; };
  EXPECT_TRUE(record_read(bypass, "cheap", kInputTime));
  EXPECT_TRUE(bypass.should_bypass(kShard, "cheap", {is_false, is_false, is_false}));
  EXPECT_FALSE(record_read(bypass, "in_memory", kInputTime, {.uses_disk = false}));
  EXPECT_FALSE(record_read(bypass, "uncached", kInputTime, {.is_input_cached = false}));
  EXPECT_FALSE(record_read(bypass, "expensive", 3 * kInputTime));
  EXPECT_FALSE(bypass.should_bypass(kShard, "expensive", {is_false, is_false, is_false}));
}

// A typical disk takes hours for this many rows.
TEST(DiskBypassTest, AccessBypassesDiskAfterTimingCheapInputRead) {
  constexpr RowRange kLargeShard{0, uint64_t{1} << 40};
  const std::string name = "a";
  const Storage storage;
  DiskBypass bypass(/*disk_thread_count=*/16);
  DiskBypass::ColumnAccess access(bypass, kLargeShard, name, /*was_read=*/false, storage.get_location());
  EXPECT_FALSE(access.is_bypassed());
  access.start_input_read();
  access.finish_input_read();
  EXPECT_TRUE(access.is_bypassed());
  access.finish_read();
  EXPECT_TRUE(bypass.should_bypass(kLargeShard, name, storage.get_location()));
}

TEST(DiskBypassTest, SpillsCheapColumnsIfFewThreadsShareDisk) {
  for (const uint32_t thread_count : {0, 2}) {
    DiskBypass bypass(thread_count, /*cache_share=*/2);
    EXPECT_FALSE(record_read(bypass, "cheap", kInputTime));
  }
}

TEST(DiskBypassTest, LeavesMemoryToExpensiveColumnsOnlyIfTheyFillIt) {
  for (const int expensive_count : {2, 20}) {
    DiskBypass bypass(/*disk_thread_count=*/16, /*cache_share=*/2);
    for (int index = 0; index < 20; ++index) record_read(bypass, "cheap", kInputTime);
    for (int index = 0; index < expensive_count; ++index) record_read(bypass, "expensive", 3 * kInputTime);
    EXPECT_EQ(record_read(bypass, "last", kInputTime, {.uses_disk = false}), expensive_count == 20);
  }
}

}  // namespace
}  // namespace exactsplit
