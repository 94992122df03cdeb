#include <gtest/gtest.h>

#include "protocol/membership/plan_builder.h"
#include "protocol/placement/block_summary.h"
#include "protocol/placement/holder_selection.h"

namespace exactsplit {
namespace {

constexpr uint64_t kStripeRows = uint64_t{1} << 18;
constexpr uint64_t kShardRows = uint64_t{1} << 21;

PlanRequest create_request(size_t worker_count, uint64_t row_count, size_t column_count) {
  PlanRequest request;
  request.job.set_row_count(row_count);
  request.job.set_table_bytes(570'000 * column_count);
  request.job.set_keeps_blocks(true);
  for (size_t index = 0; index < column_count; index += 8) {
    *request.job.mutable_column_groups() += static_cast<char>(std::min<size_t>(8, column_count - index));
  }
  std::vector<uint64_t> bounds;
  for (uint64_t row = 0; row < row_count; row += kStripeRows) bounds.push_back(row);
  request.stripe_bounds = std::make_shared<const std::vector<uint64_t>>(std::move(bounds));
  wire::PollReply reply;
  *reply.mutable_readable_rows() = encode_range_set(RangeSet({0, row_count}));
  reply.mutable_capacity()->set_thread_count(2);
  reply.mutable_capacity()->set_cache_bytes(uint64_t{6} << 30);
  reply.mutable_capacity()->set_shard_rows(kShardRows);
  reply.mutable_speed()->set_average(1);
  for (Incarnation incarnation = 1; incarnation <= worker_count; ++incarnation) {
    request.candidates.push_back({{incarnation, fmt::format("m{:04}:1", incarnation), "m:2"}, reply});
  }
  return request;
}

uint32_t choose_width(size_t worker_count, uint64_t row_count, size_t column_count) {
  return build_plan(create_request(worker_count, row_count, column_count)).plan->get_row_groups().get_width();
}

size_t count_held_groups(const Plan& plan, Incarnation worker, bool is_second_copy = false) {
  const Slot slot = *plan.find_slot(worker);
  const RowGroups& row_groups = plan.get_row_groups();
  size_t count = 0;
  for (uint32_t group = 0; group < plan.get_content().job().column_groups().size(); ++group) {
    const auto holder =
        is_second_copy ? row_groups.find_second_holder(slot, group) : row_groups.find_holder(slot, group);
    count += holder == slot ? 1 : 0;
  }
  return count;
}

// Each of 10 workers can read only its own rows.
PlanRequest create_local_request(bool moves_blocks) {
  PlanRequest request = create_request(10, 100 * kStripeRows, 2000);
  request.job.set_has_local_input(true);
  request.job.set_moves_blocks(moves_blocks);
  for (uint64_t index = 0; index < 10; ++index) {
    *request.candidates[index].reply.mutable_readable_rows() =
        encode_range_set(RangeSet({index * 10 * kStripeRows, (index + 1) * 10 * kStripeRows}));
  }
  return request;
}

// 42 workers with `disk_bytes` each share two cores. The job has 10^10 cells.
PlanRequest create_shared_host_request(uint64_t disk_bytes) {
  PlanRequest request = create_request(42, 100'000'000, 98);
  request.job.set_column_count(98);
  for (auto& [identity, reply] : request.candidates) {
    identity.api_address = fmt::format("m:{}", identity.incarnation);
    reply.mutable_speed()->set_core_count(2);
    reply.mutable_capacity()->set_cache_bytes(500'000'000);
    reply.mutable_blocks()->set_capacity_bytes(disk_bytes);
  }
  return request;
}

size_t count_shared_host_members(const PlanRequest& request) { return build_plan(request).plan->get_member_count(); }

TEST(PlacementTest, AddsMembersToHostIfJobNeedsTheirDisks) {
  PlanRequest request = create_shared_host_request(/*disk_bytes=*/2'000'000'000);
  EXPECT_EQ(count_shared_host_members(request), 4);  // A search of generated rows.
  request.job.set_moves_blocks(true);
  EXPECT_EQ(count_shared_host_members(request), 10);
  request.job.set_moves_blocks(false);
  request.job.set_reads_files(true);
  EXPECT_EQ(count_shared_host_members(request), 10);

  request = create_shared_host_request(/*disk_bytes=*/10'000'000'000);
  request.job.set_reads_files(true);
  EXPECT_EQ(count_shared_host_members(request), 4);
  request.job.clear_column_groups();  // CSV input.
  EXPECT_EQ(count_shared_host_members(request), 20);
}

TEST(PlacementTest, KeepsWorkersWithBlocksBeyondLimitOfTheirHost) {
  for (const size_t holder_count : {3, 8}) {
    PlanRequest request = create_shared_host_request(/*disk_bytes=*/10'000'000'000);
    for (size_t index = 0; index < holder_count; ++index) {
      wire::BlockSummary& blocks = *request.candidates[index].reply.mutable_blocks();
      *blocks.mutable_rows() = encode_range_set(RangeSet({index * 10'000'000, (index + 1) * 10'000'000}));
      blocks.set_column_groups(encode_column_groups(ColumnGroupSet(0x1fff)));
    }
    const PlanPointer plan = build_plan(request).plan;
    EXPECT_EQ(plan->get_member_count(), std::max<size_t>(4, holder_count));
    for (Incarnation worker = 1; worker <= holder_count; ++worker) EXPECT_TRUE(plan->find_slot(worker)) << worker;
  }
}

TEST(PlacementTest, PutsHoldersOfTheSameFilesInOneGridRow) {
  constexpr uint64_t kWorkerCount = 100;
  constexpr uint64_t kSetCount = 10;
  PlanRequest request = create_request(kWorkerCount, kWorkerCount * kStripeRows, 2000);
  request.job.set_has_local_input(true);
  for (uint64_t index = 0; index < kWorkerCount; ++index) {
    RangeSet rows;
    for (const uint64_t file : {index, (index + kSetCount) % kWorkerCount})
      rows.insert(Range{file * kStripeRows, (file + 1) * kStripeRows});
    *request.candidates[index].reply.mutable_readable_rows() = encode_range_set(rows);
  }
  request.candidates.erase(request.candidates.begin());  // Its set must not displace the complete ones.
  const PlanPointer plan = build_plan(request).plan;
  ASSERT_EQ(plan->get_member_count(), kWorkerCount - 1);
  for (const Slot slot : plan->get_topology().get_members()) {
    for (const Slot other : plan->get_topology().list_grid_row(slot))
      EXPECT_EQ(plan->get_identity(other).incarnation % kSetCount, plan->get_identity(slot).incarnation % kSetCount);
  }
}

// Gives worker i the blocks of the column groups i, i + 10, ... below `group_count`.
void report_blocks(PlanRequest& request, size_t group_count) {
  for (size_t index = 0; index < 10; ++index) {
    ColumnGroupSet groups;
    for (size_t group = index; group < group_count; group += 10) groups.set(group);
    *request.candidates[index].reply.mutable_blocks() = summarize_blocks({{{{0, request.job.row_count()}, groups}}});
  }
}

TEST(PlacementTest, CountsLocalColumnGroupsWithoutBlocksByRows) {
  PlanRequest request = create_local_request(/*moves_blocks=*/false);
  report_blocks(request, 160);
  request.candidates[3].reply.mutable_speed()->set_average(0.5);
  const PlanPointer plan = build_plan(request).plan;
  for (Incarnation worker = 1; worker <= 10; ++worker) EXPECT_EQ(count_held_groups(*plan, worker), 16);
  for (uint32_t group = 160; group < 250; ++group) EXPECT_FALSE(plan->get_row_groups().find_holder(0, group));
}

TEST(PlacementTest, FetchesTheBlocksOfNewLocalRowsOnlyWithRoom) {
  for (const bool has_room : {false, true}) {
    PlanRequest request = create_local_request(/*moves_blocks=*/false);
    report_blocks(request, 250);
    for (PlanCandidate& candidate : request.candidates) {
      wire::BlockSummary& blocks = *candidate.reply.mutable_blocks();
      *blocks.mutable_rows() = encode_range_set(RangeSet({0, 80 * kStripeRows}));
      blocks.set_capacity_bytes(request.job.row_count() * (has_room ? 300 : 230));
    }
    EXPECT_EQ(count_held_groups(*build_plan(request).plan, 1), has_room ? 25 : 0);
  }
}

TEST(PlacementTest, KeepsLocalColumnGroupsAtASlowMemberOnlyInAPreparation) {
  for (const bool is_prepared : {false, true}) {
    PlanRequest request = create_local_request(/*moves_blocks=*/!is_prepared);
    if (is_prepared) report_blocks(request, 250);
    request.previous = build_plan(request).plan;
    for (PlanCandidate& candidate : request.candidates) {
      const double speed = candidate.identity.incarnation == 4 ? 0.1 : 1;
      candidate.reply.mutable_speed()->set_average(speed);
      candidate.reply.mutable_speed()->set_latest(speed);
      candidate.reply.mutable_speed()->set_recent_peak(speed);
    }
    request.candidates[3].reply.set_is_lagging(true);
    const PlanPointer plan = build_plan(request).plan;
    ASSERT_TRUE(plan->get_member(*plan->find_slot(4)).is_slow());
    EXPECT_EQ(count_held_groups(*plan, 4), is_prepared ? 0 : 25);
    std::string expected_holders = request.previous->get_content().row_groups(0).holders();
    if (is_prepared) std::ranges::replace(expected_holders, static_cast<char>(*plan->find_slot(4) + 1), '\0');
    EXPECT_EQ(plan->get_content().row_groups(0).holders(), expected_holders);
  }
}

TEST(PlacementTest, ShufflesNoMoreToAFastMemberThanItCanKeep) {
  PlanRequest request = create_local_request(/*moves_blocks=*/true);
  for (PlanCandidate& candidate : request.candidates)
    candidate.reply.mutable_blocks()->set_capacity_bytes(request.job.row_count() * 230 * 14 / 10);
  request.candidates[0].reply.mutable_speed()->set_average(2);
  EXPECT_EQ(count_held_groups(*build_plan(request).plan, 1), 28);
}

TEST(PlacementTest, ChoosesWideRowGroupsOnlyWhereTablesDominate) {
  EXPECT_GE(choose_width(600, 4'000'000'000, 2000), 10);
  EXPECT_GE(choose_width(100, 250'000'000, 2000), 10);
  EXPECT_EQ(choose_width(600, 40'000'000'000, 6), 1);
  EXPECT_EQ(choose_width(4, 200'000, 10), 1);
}

TEST(PlacementTest, KeepsTheStateOfARowGroupWithinMemory) {
  PlanRequest request = create_request(600, 4'000'000'000, 2000);
  request.candidates[7].reply.mutable_capacity()->set_cache_bytes(uint64_t{1} << 30);
  EXPECT_EQ(build_plan(request).plan->get_row_groups().get_width(), 4);
}

TEST(PlacementTest, CutsEveryShardAtStripes) {
  for (const uint32_t width : {1, 0}) {
    PlanRequest request = create_request(100, 700'000'001, 2000);
    request.job.set_requested_row_group_width(width);
    const PlanPointer plan = build_plan(request).plan;
    for (const Slot slot : plan->get_topology().get_members()) {
      for (const RowRange shard : plan->list_shards(slot, kShardRows)) {
        EXPECT_EQ(shard.begin % kStripeRows, 0) << "width=" << width;
        EXPECT_LE(shard.size(), kShardRows);
      }
    }
  }
}

TEST(PlacementTest, DealsColumnGroupsBySpeedButIgnoresNoise) {
  PlanRequest request = create_request(10, 25'000'000, 2000);
  request.candidates[0].reply.mutable_speed()->set_average(0.5);
  request.candidates[1].reply.mutable_speed()->set_average(0.9);
  const PlanPointer plan = build_plan(request).plan;
  EXPECT_LE(count_held_groups(*plan, 1), 14);
  EXPECT_GE(count_held_groups(*plan, 2), 25);
}

TEST(PlacementTest, GivesTheLastColumnGroupsSecondHoldersAsFarAsThereIsRoom) {
  PlanRequest request = create_request(10, 25'000'000, 2000);
  constexpr uint64_t kFirstCopyBytes = uint64_t{25'000'000} * 200 * 14 / 10;
  for (PlanCandidate& candidate : request.candidates)
    candidate.reply.mutable_blocks()->set_capacity_bytes(kFirstCopyBytes * 15 / 10);
  const PlanPointer plan = build_plan(request).plan;
  for (Incarnation worker = 1; worker <= 10; ++worker) EXPECT_NEAR(count_held_groups(*plan, worker, true), 10, 1);
  EXPECT_EQ(plan->list_holders(0, 0).size(), 1);
  const std::vector<Slot> holders = plan->list_holders(0, 249);
  ASSERT_EQ(holders.size(), 2);
  EXPECT_NE(holders[0], holders[1]);
}

TEST(PlacementTest, DealsAdjacentColumnGroupsOfRemoteInput) {
  PlanRequest request = create_request(8, 25'000'000, 2000);
  request.job.set_requested_row_group_width(8);
  request.job.set_request_seconds(0.001);
  const PlanPointer plan = build_plan(request).plan;
  size_t boundary_count = 0;
  for (uint32_t group = 1; group < 250; ++group)
    boundary_count += plan->list_holders(0, group).front() != plan->list_holders(0, group - 1).front() ? 1 : 0;
  EXPECT_EQ(boundary_count, 7);
  for (Incarnation worker = 1; worker <= 8; ++worker) EXPECT_NEAR(count_held_groups(*plan, worker), 31.5, 0.5);
}

TEST(PlacementTest, BuildsNoBlocksOfSmallS3ObjectsAgainForSpeed) {
  for (const double object_row_count : {1000, 100'000}) {
    PlanRequest request = create_request(10, 25'000'000, 2000);
    request.job.set_request_seconds(25'000'000 / object_row_count / 5000);
    report_blocks(request, 250);
    request.candidates[3].reply.mutable_speed()->set_average(0.5);
    EXPECT_EQ(count_held_groups(*build_plan(request).plan, 4) == 25, object_row_count == 1000);
  }
}

TEST(PlacementTest, ExemptsASlowMemberFromMergingWhereRowsCannotMove) {
  PlanRequest request = create_request(8, 8'000'000, 2000);
  request.job.set_has_local_input(true);
  for (uint64_t index = 0; index < 8; ++index) {
    *request.candidates[index].reply.mutable_readable_rows() =
        encode_range_set(RangeSet({index * 1'000'000, (index + 1) * 1'000'000}));
  }
  request.candidates[3].reply.mutable_speed()->set_average(0.5);
  const PlanPointer plan = build_plan(request).plan;
  EXPECT_EQ(plan->count_rows(3), 1'000'000);
  for (uint32_t index = 0; index < 100; ++index)
    EXPECT_NE(plan->get_row_groups().find_owner({.group_index = index}), 3);
}

TEST(PlacementTest, HasNoHolderThatCannotReadTheRows) {
  PlanRequest request = create_request(10, 25'000'000, 2000);
  *request.candidates[4].reply.mutable_readable_rows() = encode_range_set(RangeSet({1, 25'000'000}));
  EXPECT_EQ(count_held_groups(*build_plan(request).plan, 5), 0);
}

TEST(PlacementTest, DoesNotMistakeMembersThatShareAStripeForARowGroup) {
  PlanRequest request = create_request(2, 200'000, 2000);
  request.job.set_has_local_input(true);
  for (PlanCandidate& candidate : request.candidates) {
    *candidate.reply.mutable_blocks() = summarize_blocks({{{{0, 200'000}, ~ColumnGroupSet()}}});
  }
  EXPECT_EQ(build_plan(request).plan->get_row_groups().get_width(), 1);
}

// An earlier release keeps the fields that it does not know, and rewrites the slots.
TEST(PlacementTest, IgnoresRowGroupsThatAnEarlierReleaseHasCopied) {
  PlanRequest request = create_request(10, 25'000'000, 2000);
  wire::Plan content = build_plan(request).plan->get_content();
  content.set_epoch(2);
  content.mutable_slots()->DeleteSubrange(1, 9);
  content.mutable_slots(0)->clear_rows();
  *content.mutable_slots(0)->add_rows() = encode_range({0, 25'000'000});
  request.previous = std::make_shared<const Plan>(content.SerializeAsString());
  EXPECT_EQ(request.previous->get_row_groups().get_width(), 1);
  EXPECT_EQ(build_plan(request).plan->get_member_count(), 10);
}

TEST(BlockSummaryTest, ReportsARowGroupInsteadOfEarlierOwnRows) {
  const ColumnGroupSet held_groups(0b1010);
  const wire::BlockSummary summary = summarize_blocks(
      {{{{0, 10}, held_groups}, {{10, 20}, ColumnGroupSet(0xff)}, {{20, 40}, held_groups}, {{40, 80}, {}}}});
  EXPECT_EQ(decode_range_set(summary.rows()), RangeSet({0, 40}));
  EXPECT_EQ(decode_column_groups(summary.column_groups()), held_groups);
}

TEST(BlockSummaryTest, OmitsTheBlocksOfStolenTasks) {
  const wire::BlockSummary summary =
      summarize_blocks({{{{0, 10}, ColumnGroupSet(0xff)}, {{10, 20}, ColumnGroupSet(0x80)}}});
  EXPECT_EQ(decode_range_set(summary.rows()), RangeSet({0, 10}));
  EXPECT_EQ(decode_column_groups(summary.column_groups()), ColumnGroupSet(0xff));
}

TEST(BlockSummaryTest, ReportsFewHeldGroupsBesideManyOfOwnLocalRows) {
  const wire::BlockSummary summary =
      summarize_blocks({{{{0, 10}, ColumnGroupSet(0xffff)}, {{10, 40}, ColumnGroupSet(1)}}},
                       /*fetches_blocks=*/true, /*own_row_count=*/10);
  EXPECT_EQ(decode_range_set(summary.rows()), RangeSet({0, 40}));
  EXPECT_EQ(decode_column_groups(summary.column_groups()), ColumnGroupSet(1));
}

TEST(PlacementTest, EndsTransfersOnlyAfterAFailureOnAnotherMembersRows) {
  for (const std::string_view prefix : {std::string_view(), kTransferFailurePrefix}) {
    PlanRequest request = create_local_request(/*moves_blocks=*/true);
    request.previous = build_plan(request).plan;
    request.candidates[3].reply.add_failures()->set_description(fmt::format("{}cannot read", prefix));
    EXPECT_EQ(count_held_groups(*build_plan(request).plan, 1), prefix.empty() ? 25 : 0);
  }
}

TEST(BlockSummaryTest, StaysSmallForScatteredStripes) {
  std::vector<StoredStripe> stripes;
  stripes.reserve(20'000);
  for (uint64_t index = 0; index < 20'000; ++index) {
    stripes.push_back({{index * kStripeRows, (index + 1) * kStripeRows}, ColumnGroupSet(index % 2)});
  }
  EXPECT_LT(summarize_blocks(stripes).ByteSizeLong(), 4096);
}

}  // namespace
}  // namespace exactsplit
