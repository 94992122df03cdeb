#include "protocol/placement/row_assignment.h"

#include <gmock/gmock.h>

#include <random>

#include "common/hash.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;

const RangeSet kAllRows({0, 1200});

TEST(RowAssignmentTest, FollowsWeights) {
  std::vector<RowHolder> holders{{1, kAllRows}, {3, kAllRows}};
  EXPECT_TRUE(assign_rows(1200, holders, {}).empty());
  EXPECT_THAT(holders[0].rows, ElementsAre(RowRange{0, 300}));
  EXPECT_THAT(holders[1].rows, ElementsAre(RowRange{300, 1200}));
}

TEST(RowAssignmentTest, SpreadsLostRowsUnlessTheyAreQuarantined) {
  std::vector<RowHolder> spread{{1, kAllRows, {{0, 400}}}, {1, kAllRows, {{800, 1200}}}};
  std::vector<RowHolder> quarantined = spread;
  assign_rows(1200, spread, {});
  EXPECT_THAT(spread[0].rows, ElementsAre(RowRange{0, 400}, RowRange{400, 600}));
  EXPECT_THAT(spread[1].rows, ElementsAre(RowRange{800, 1200}, RowRange{600, 800}));
  assign_rows(1200, quarantined, {.may_spread_rows = false});
  EXPECT_THAT(quarantined[1].rows, ElementsAre(RowRange{800, 1200}));
}

TEST(RowAssignmentTest, MovesOnlyTheLastRowsToANewHolder) {
  std::vector<RowHolder> holders{
      {1, kAllRows, {{0, 400}, {400, 600}}}, {1, kAllRows, {{800, 1200}, {600, 800}}}, {1, kAllRows}};
  assign_rows(1200, holders, {.may_move_rows = true});
  EXPECT_THAT(holders[2].rows, ElementsAre(RowRange{400, 800}));
}

TEST(RowAssignmentTest, BalancesOverlappingReplicas) {
  std::vector<RowHolder> holders{{1, RangeSet({0, 600})}, {1, kAllRows}, {1, RangeSet({600, 1200})}};
  EXPECT_TRUE(assign_rows(1200, holders, {}).empty());
  EXPECT_NEAR(holders[0].rows.front().size(), 400, 1);
  EXPECT_NEAR(holders[2].rows.front().size(), 400, 1);
}

TEST(RowAssignmentTest, DividesFewerReplicatedFilesThanThereAreHolders) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::vector<RowHolder> holders(3 + seed % 10);
    const size_t file_count = 6 * holders.size();
    uint64_t row_count = 0;
    std::vector<RowRange> files;
    for (size_t index = 0; index < file_count; ++index) {
      const uint64_t random = mix_bits(seed * file_count + index);
      files.push_back({row_count, row_count + 100'000 + random % (1 + seed * 100)});
      row_count = files.back().end;
      for (const size_t distance : {uint64_t{0}, 1 + index % (holders.size() - 1), seed % 2 * (random >> 32)})
        holders[(index / 6 + distance) % holders.size()].readable_rows.insert(files.back());
    }
    ASSERT_TRUE(assign_rows(row_count, holders, {}).empty());
    RangeSet assigned_rows;
    size_t piece_count = 0;
    for (const RowHolder& holder : holders) {
      RangeSet rows;
      for (const RowRange range : holder.rows) rows.insert(range);
      EXPECT_TRUE(rows.compute_difference(holder.readable_rows).empty());
      EXPECT_TRUE(rows.compute_intersection(assigned_rows).empty());
      EXPECT_LE(rows.size(), row_count / holders.size() * 103 / 100);
      assigned_rows.insert(rows);
      for (const RowRange file : files) piece_count += rows.compute_intersection(RangeSet(file)).empty() ? 0 : 1;
    }
    EXPECT_EQ(assigned_rows.size(), row_count);
    EXPECT_LT(piece_count, file_count + (seed == 0 ? 1 : holders.size()));
  }
}

TEST(RowAssignmentTest, ReturnsRowsThatNoHolderCanRead) {
  std::vector<RowHolder> holders{{1, RangeSet({0, 500}), {{0, 1200}}}};
  EXPECT_EQ(assign_rows(1200, holders, {}), RangeSet({500, 1200}));
  EXPECT_EQ(assign_rows(1200, {}, {}), kAllRows);
}

TEST(RowAssignmentTest, GivesNewHolderAdjacentCachedRowsOfTwoOthers) {
  std::vector<RowHolder> holders{
      {1, kAllRows}, {1, kAllRows, {}, RangeSet({600, 1200})}, {1, kAllRows, {}, RangeSet({0, 600})}};
  EXPECT_TRUE(assign_first_rows(1200, holders).empty());
  EXPECT_THAT(holders[0].rows, ElementsAre(RowRange{400, 800}));
  EXPECT_THAT(holders[1].rows, ElementsAre(RowRange{800, 1200}));
  EXPECT_FALSE(has_cached_rows(holders[0]));
  EXPECT_TRUE(has_cached_rows(holders[1]));
}

TEST(RowAssignmentTest, MovesRowsOnlyToNewHoldersAtAnyClusterSize) {
  for (const uint64_t row_count : {3'000'000ULL, 4'000'000'000ULL}) {
    const RowHolder new_holder{1, RangeSet({0, row_count})};
    for (size_t old_count = 1; old_count <= 64; ++old_count) {
      for (const size_t new_count : {1, 2, 5}) {
        SCOPED_TRACE(testing::Message() << row_count << " rows, " << old_count << " + " << new_count << " holders");
        std::vector<RowHolder> holders(old_count, new_holder);
        assign_first_rows(row_count, holders);
        for (RowHolder& holder : holders) holder.cached_rows = RangeSet(std::exchange(holder.rows, {}).at(0));
        holders.resize(old_count + new_count, new_holder);
        assign_first_rows(row_count, holders);
        EXPECT_TRUE(std::ranges::all_of(std::span(holders).first(old_count), has_cached_rows));
      }
    }
  }
}

TEST(RowAssignmentTest, GivesRowsThatTwoHoldersHaveCachedToTheOneWithFewer) {
  std::vector<RowHolder> holders{{1, kAllRows, {}, kAllRows}, {1, kAllRows, {}, RangeSet({0, 600})}};
  assign_first_rows(1200, holders);
  EXPECT_THAT(holders[0].rows, ElementsAre(RowRange{600, 1200}));
}

TEST(RowAssignmentTest, FillsGapOfSlightlyLargerFileWithoutNewRanges) {
  RangeSet remaining_rows({0, 200});
  remaining_rows.insert({310, 605});
  std::vector<RowHolder> holders{{1, kAllRows, {}, RangeSet({605, 1200})}, {1, kAllRows, {}, remaining_rows}};
  assign_first_rows(1200, holders);
  EXPECT_THAT(holders[1].rows, ElementsAre(RowRange{0, 605}));
}

TEST(RowAssignmentTest, StaysBalancedAndInFewRangesWhileWorkersComeAndGo) {
  for (const auto& [row_count, worker_count] :
       {std::pair<uint64_t, size_t>{4'000'000'000, 600}, {2'000'000, 16}, {100'000, 3}}) {
    std::mt19937_64 random(worker_count);
    const RowHolder new_holder{1, RangeSet({0, row_count})};
    std::vector<RowHolder> holders(worker_count, new_holder);
    for (int job_index = 0; job_index < 20; ++job_index) {
      ASSERT_TRUE(assign_first_rows(row_count, holders).empty());
      const uint64_t share = row_count / holders.size();
      RangeSet assigned_rows;
      uint64_t assigned_count = 0;
      for (RowHolder& holder : holders) {
        EXPECT_LE(holder.rows.size(), 9 + (share >> 18));
        holder.cached_rows = {};
        for (const RowRange range : std::exchange(holder.rows, {})) holder.cached_rows.insert(range);
        EXPECT_LE(holder.cached_rows.size(), (share + 1) * 17 / 16);
        assigned_rows.insert(holder.cached_rows);
        assigned_count += holder.cached_rows.size();
      }
      EXPECT_EQ(assigned_rows, new_holder.readable_rows);
      EXPECT_EQ(assigned_count, row_count);
      holders.erase(holders.begin() + static_cast<ptrdiff_t>(random() % holders.size()));
      holders.resize(worker_count + random() % 3, new_holder);
    }
  }
}

}  // namespace
}  // namespace exactsplit
