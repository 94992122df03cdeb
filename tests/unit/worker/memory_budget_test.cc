#include "worker/admission/memory_budget.h"

#include <gtest/gtest.h>

#include "jobs/memory/memory_demand.h"

namespace exactsplit {
namespace {

wire::JobSummary create_job(uint64_t row_count, uint32_t column_count) {
  wire::JobSummary job;
  job.set_row_count(row_count);
  job.set_column_count(column_count);
  return job;
}

TEST(MemoryBudgetTest, LargestJobLeavesAnEighthToSmallJobsAndRequests) {
  MemoryBudget budget(uint64_t{1} << 30, 2);
  Cache cache({.memory_bytes = budget.get_cache_bytes()});
  JobCache job_cache(cache);
  wire::JobSummary job = create_job(1'000'000'000, 2000);
  job.set_expected_state_bytes(UINT64_MAX);
  auto commitment = budget.try_commit_demand(budget.estimate_demand(job, 1, JobRole::kFirstLarge), job_cache, false);
  ASSERT_TRUE(commitment);
  EXPECT_FALSE(budget.try_reserve_memory(UINT64_MAX, cache));
  EXPECT_TRUE(budget.try_reserve_memory(budget.get_cache_bytes() / 8, cache));
  commitment.reset();
  EXPECT_TRUE(budget.try_reserve_memory(UINT64_MAX, cache));
}

TEST(MemoryBudgetTest, ExpectsNeitherADeepTreeNorManyCategories) {
  Job job{.columns = std::vector<JobColumn>(40, {.kind = ColumnKind::kCategorical}), .max_bins = 256};
  job.settings.tree.emplace().max_depth = 20;
  job.settings.treatment.values.resize(8);
  constexpr uint64_t kRowCount = 1'000'000'000;
  EXPECT_GT(estimate_max_state_bytes("train", {}, job, kRowCount), 1024 * kMebibyte);
  EXPECT_LT(estimate_expected_state_bytes("train", {}, job, kRowCount, /*manifest_bytes=*/0), 32 * kMebibyte);
}

TEST(MemoryBudgetTest, ChargesASmallJobOnlyForOneMembersRows) {
  const MemoryBudget budget(uint64_t{6} << 30, 2);
  const auto estimate_data_bytes = [&](size_t worker_count) {
    return budget.estimate_demand(create_job(10'000'000, 50), worker_count, JobRole::kSmall).data_bytes;
  };
  EXPECT_GE(estimate_data_bytes(1), 10 * estimate_data_bytes(25));
}

TEST(MemoryBudgetTest, HoldsTheLargestStateOfTheFullJobOn600WorkersAtItsDocumentedLimit) {
  Job job{.columns = std::vector<JobColumn>(2000), .max_bins = 4096};
  job.settings.tree.emplace();
  job.settings.treatment.values.resize(8);
  wire::JobSummary summary = create_job(4'000'000'000, job.columns.size());
  summary.set_class_count(job.settings.get_class_count());
  summary.set_min_state_bytes(estimate_min_state_bytes("train", {}, job, summary.row_count()));
  summary.set_max_state_bytes(estimate_max_state_bytes("train", {}, job, summary.row_count()));
  summary.set_expected_state_bytes(estimate_expected_state_bytes("train", {}, job, summary.row_count(), 0));
  for (const uint32_t thread_count : {1, 2, 3, 4, 64}) {
    SCOPED_TRACE(thread_count);
    MemoryBudget budget(330 * kMebibyte, thread_count);
    Cache cache({.memory_bytes = budget.get_cache_bytes()});
    JobCache job_cache(cache);
    EXPECT_FALSE(budget.find_refusal(summary));
    const auto admission =
        budget.try_commit_demand(budget.estimate_demand(summary, 600, JobRole::kFirstLarge), job_cache, false);
    EXPECT_TRUE(admission);
    job_cache.set_state_overhead(budget.compute_state_overhead(summary));
    EXPECT_NO_THROW(job_cache.reserve_state(summary.max_state_bytes(), summary.max_state_bytes()));
  }
}

TEST(MemoryBudgetTest, GivesMoreCreditForMoreClasses) {
  const MemoryBudget budget(uint64_t{16} << 30, 2);
  wire::JobSummary job;
  job.set_row_count(10'000'000);
  job.set_column_count(100);
  const auto get_credit_bytes = [&](uint32_t class_count) {
    job.set_class_count(class_count);
    return budget.estimate_demand(job, 1, JobRole::kFirstLarge).capacity.credit_bytes();
  };
  EXPECT_EQ(get_credit_bytes(2), get_credit_bytes(16));
  EXPECT_GT(get_credit_bytes(128), 7 * get_credit_bytes(16));
}

TEST(MemoryBudgetTest, UsesFewerThreadsAndSmallerShardsUnderALowLimit) {
  const MemoryBudget budget(uint64_t{256} << 20, 64);
  EXPECT_EQ(budget.get_thread_count(), 3);
  EXPECT_EQ(budget.get_shard_rows(), 262'144);
  EXPECT_THROW(MemoryBudget(1 << 20, 1), Error);
}

}  // namespace
}  // namespace exactsplit
