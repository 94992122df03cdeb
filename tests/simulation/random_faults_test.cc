#include "simulation/random_faults.h"

#include <gtest/gtest.h>

namespace exactsplit {
namespace {

constexpr uint64_t kSeedsPerBatch = 250;

void expect_exact_completion(const SimulationOptions& options, bool loses_plans = false) {
  try {
    EXPECT_TRUE(run_with_random_faults(options, loses_plans)) << "no progress with seed=" << options.seed;
  } catch (const std::exception& exception) {
    ADD_FAILURE() << exception.what() << " with seed=" << options.seed;
  }
}

using SmallClusterTest = testing::TestWithParam<uint64_t>;

TEST_P(SmallClusterTest, FinishesExactlyUnderRandomFaults) {
  for (uint64_t index = 0; index < kSeedsPerBatch; ++index) {
    expect_exact_completion(create_random_options(GetParam() * kSeedsPerBatch + index));
  }
}

INSTANTIATE_TEST_SUITE_P(SeedBatches, SmallClusterTest, testing::Range<uint64_t>(0, 24));

using CachedPartsTest = testing::TestWithParam<uint64_t>;

TEST_P(CachedPartsTest, FinishesExactlyUnderRandomFaults) {
  for (uint64_t index = 0; index < kSeedsPerBatch; ++index) {
    SimulationOptions options = create_random_options(GetParam() * kSeedsPerBatch + index);
    options.job.cached_share = 0.1 * static_cast<double>(1 + index % 8) / static_cast<double>(options.machine_count);
    expect_exact_completion(options);
  }
}

INSTANTIATE_TEST_SUITE_P(SeedBatches, CachedPartsTest, testing::Range<uint64_t>(0, 4));

// The window has room for tasks in parts, and often for deferring those whose blocks a holder lacks.
using SplitTaskTest = testing::TestWithParam<uint64_t>;

TEST_P(SplitTaskTest, FinishesExactlyUnderRandomFaults) {
  for (uint64_t index = 0; index < kSeedsPerBatch; ++index) {
    SimulationOptions options = create_random_options(GetParam() * kSeedsPerBatch + index);
    options.job.row_group_width = 2 + index % 7;
    options.window_tile_count = options.job.row_group_width * (2 + index % 11);
    options.stored_block_cost = 0.25;
    options.ordering_cost = static_cast<double>(index % 5);
    expect_exact_completion(options);
  }
}

INSTANTIATE_TEST_SUITE_P(SeedBatches, SplitTaskTest, testing::Range<uint64_t>(0, 2));

using DivergentHistoryTest = testing::TestWithParam<uint64_t>;

TEST_P(DivergentHistoryTest, FinishesExactlyUnderRandomFaults) {
  for (uint64_t index = 0; index < kSeedsPerBatch; ++index) {
    SimulationOptions options = create_random_options(GetParam() * kSeedsPerBatch + index);
    options.job.has_divergent_decisions = true;
    expect_exact_completion(options, /*loses_plans=*/index % 4 == 0);
  }
}

TEST_P(DivergentHistoryTest, FinishesExactlyAfterConcurrentPlans) {
  size_t divergence_count = 0;
  for (uint64_t seed = GetParam() * kSeedsPerBatch; seed < (GetParam() + 1) * kSeedsPerBatch; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    DivergenceOutcome outcome;
    EXPECT_NO_THROW(outcome = run_with_divergent_histories(seed));
    EXPECT_TRUE(outcome.has_outcome);
    divergence_count += outcome.has_divergent_histories ? 1 : 0;
  }
  EXPECT_GT(divergence_count, kSeedsPerBatch / 4);
}

INSTANTIATE_TEST_SUITE_P(SeedBatches, DivergentHistoryTest, testing::Range<uint64_t>(0, 2));

TEST(LostPlanTest, FinishesExactlyUnderRandomFaults) {
  for (uint64_t seed = 0; seed < kSeedsPerBatch; ++seed) {
    expect_exact_completion(create_random_options(seed), /*loses_plans=*/true);
  }
}

using ThousandWorkerTest = testing::TestWithParam<uint64_t>;

TEST_P(ThousandWorkerTest, FinishesExactlyUnderRandomFaults) {
  expect_exact_completion(
      {.seed = GetParam(),
       .machine_count = 1000,
       .window_tile_count = 32,
       .job = {.row_count = 40'000'000'000, .step_count = 3, .max_tile_count = 200, .group_count = 100}});
}

INSTANTIATE_TEST_SUITE_P(Seeds, ThousandWorkerTest, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace exactsplit
