#include "worker/tasks/scan_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace exactsplit {
namespace {

using std::chrono::seconds;

constexpr uint32_t kColumnCount = 100;
constexpr seconds kMaxWait{9};

ScanTask create_task(uint32_t column_index, uint32_t column_count = kColumnCount, bool is_spread = false) {
  return {{column_count, is_spread, static_cast<float>(column_index) / static_cast<float>(column_count), column_index}};
}

class ScanOrderTest : public testing::Test {
 protected:
  ScanCandidate create_candidate(size_t job_index, const ScanTask& task) {
    while (jobs_.size() <= job_index) jobs_.emplace_back(std::make_shared<ScanParticipant>())->scan_id = 1;
    return {jobs_[job_index].get(), task};
  }

  // `tasks` is by job index.
  size_t select_job(const std::vector<ScanTask>& tasks, seconds time = {}) {
    std::vector<ScanCandidate> candidates;
    candidates.reserve(tasks.size());
    for (const ScanTask& task : tasks) candidates.push_back(create_candidate(candidates.size(), task));
    return order_.select_candidate(candidates, ScanOrder::Clock::time_point(time));
  }

  ScanOrder order_{kMaxWait};
  std::vector<std::shared_ptr<ScanParticipant>> jobs_;
};

TEST_F(ScanOrderTest, SelectsJobAfterLargestGap) {
  EXPECT_EQ(select_job({create_task(30), create_task(5), create_task(31)}), 1);
  EXPECT_EQ(select_job({create_task(1), create_task(98), create_task(90)}), 2);
  EXPECT_EQ(select_job({create_task(10), create_task(11)}), 0);
}

TEST_F(ScanOrderTest, SelectsSmallStepsAndFirstPassesFirstAndNeverDelaysThem) {
  for (const ScanTask& earlier : {ScanTask(), create_task(15, 20, /*is_spread=*/true), create_task(40)}) {
    const ScanTask later = create_task(30, kColumnCount, /*is_spread=*/true);
    EXPECT_EQ(select_job({later, earlier}), 1);
    EXPECT_EQ(select_job({earlier, later}), 0);
  }
}

TEST_F(ScanOrderTest, SelectsHelperOnlyWithoutReader) {
  const ScanTask helper{create_task(0).position, /*is_helper=*/true};
  EXPECT_EQ(select_job({helper, create_task(20)}), 1);
  EXPECT_EQ(select_job({helper, helper}), 0);
}

TEST_F(ScanOrderTest, BoundsWaitForJobsThatAreBehindUntilTheyArrive) {
  EXPECT_EQ(select_job({create_task(30), create_task(0)}), 1);
  EXPECT_EQ(select_job({create_task(30), create_task(0)}, kMaxWait), 1);
  EXPECT_EQ(select_job({create_task(30), create_task(0)}, 2 * kMaxWait), 0);
  EXPECT_EQ(select_job({create_task(31), {}}, 2 * kMaxWait), 0);
  EXPECT_EQ(select_job({create_task(32), create_task(32)}, 2 * kMaxWait), 0);
  EXPECT_EQ(select_job({create_task(33), create_task(32)}, 2 * kMaxWait), 1);
}

TEST_F(ScanOrderTest, LeaderLoadsNextColumnsWhileItsLoadRuns) {
  const ScanCandidate load = create_candidate(1, create_task(7));
  EXPECT_FALSE(order_.start_task(load));
  EXPECT_EQ(select_job({create_task(7), create_task(8)}), 1);
  EXPECT_EQ(select_job({create_task(7)}), 0);
  order_.finish_task(load);
  EXPECT_EQ(select_job({create_task(7), create_task(8)}), 0);
  EXPECT_TRUE(order_.start_task(create_candidate(0, create_task(7))));
  EXPECT_EQ(select_job({create_task(8), create_task(8)}), 1);
}

TEST_F(ScanOrderTest, IgnoresLoadOfEndedJobAndOfOtherScan) {
  EXPECT_FALSE(order_.start_task(create_candidate(1, create_task(7))));
  jobs_.pop_back();
  EXPECT_FALSE(order_.start_task(create_candidate(0, create_task(7))));
  const ScanCandidate other = create_candidate(1, create_task(7));
  other.participant->scan_id = 2;
  EXPECT_FALSE(order_.start_task(other));
}

TEST_F(ScanOrderTest, JobsAtRandomPositionsShareEachLoadAfterOnePass) {
  constexpr size_t kJobCount = 8;
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    std::vector<uint32_t> positions(kJobCount);
    std::ranges::generate(positions, [&] { return random() % kColumnCount; });
    const auto count_loads_of_pass = [&] {
      size_t load_count = 0;
      uint32_t loaded_position = UINT32_MAX;
      for (size_t task_index = 0; task_index < kJobCount * kColumnCount; ++task_index) {
        std::vector<ScanTask> tasks(kJobCount);
        std::ranges::transform(positions, tasks.begin(), [](uint32_t position) { return create_task(position); });
        uint32_t& position = positions[select_job(tasks)];
        load_count += std::exchange(loaded_position, position) != position ? 1 : 0;
        position = (position + 1) % kColumnCount;
      }
      return load_count;
    };
    EXPECT_LE(count_loads_of_pass(), 2 * kColumnCount) << "seed=" << seed;
    EXPECT_LE(count_loads_of_pass(), kColumnCount + 1) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace exactsplit
