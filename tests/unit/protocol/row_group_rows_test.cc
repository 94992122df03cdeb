#include "protocol/placement/row_group_rows.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/membership/plan_builder.h"

namespace exactsplit {
namespace {

constexpr uint64_t kRowCount = 24'000'000;
constexpr uint64_t kShardRows = 300'000;

std::set<RowRange> list_all_shards(const Plan& plan) {
  std::set<RowRange> shards;
  for (const Slot slot : plan.get_topology().get_members()) {
    std::ranges::copy(plan.list_shards(slot, kShardRows), std::inserter(shards, shards.end()));
  }
  return shards;
}

TEST(RowGroupRowsTest, CutsNoShardAndKeepsMembersBalancedWhileTheyDrainAndJoin) {
  PlanRequest request;
  request.job.set_column_groups(std::string(60, 8));
  request.job.set_requested_row_group_width(6);
  request.job.set_row_count(kRowCount);
  wire::PollReply reply;
  reply.mutable_capacity()->set_shard_rows(kShardRows);
  *reply.mutable_readable_rows() = encode_range_set(RangeSet({0, kRowCount}));
  Incarnation incarnation = 0;
  const auto add_workers_until = [&](size_t worker_count) {
    while (request.candidates.size() < worker_count) {
      ++incarnation;
      request.candidates.push_back({{incarnation, fmt::format("m{}:1", incarnation), "m:2"}, reply});
    }
  };
  add_workers_until(24);
  request.previous = build_plan(request).plan;
  const std::set<RowRange> shards = list_all_shards(*request.previous);
  std::mt19937_64 random(0);
  for (int round = 0; round < 200; ++round) {
    std::ranges::shuffle(request.candidates, random);
    for (size_t count = 1 + random() % 5; count > 0; --count) {
      request.draining_workers.insert(request.candidates.back().identity.incarnation);
      request.candidates.pop_back();
    }
    add_workers_until(18 + random() % 7);
    request.previous = build_plan(request).plan;
    ASSERT_EQ(list_all_shards(*request.previous), shards) << "round=" << round;
    for (const Slot slot : request.previous->get_topology().get_members()) {
      ASSERT_LE(request.previous->count_rows(slot), kRowCount / request.candidates.size() + 2 * kShardRows);
    }
  }
}

}  // namespace
}  // namespace exactsplit
