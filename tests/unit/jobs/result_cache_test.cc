#include "jobs/reuse/result_cache.h"

#include <gmock/gmock.h>

#include "input/inspection/file_inspection.h"
#include "jobs/reuse/counting_claim.h"
#include "jobs/reuse/node_digests.h"
#include "model/job.h"
#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

// One job on a worker with `cache`.
struct TestJob {
  TestJob(Cache& cache, std::string id, JobPriority priority = JobPriority::kNormal) : job_cache(cache) {
    const auto job = std::make_shared<Job>(parse_job(create_synthetic_job(100, 2)));
    dataset.emplace(std::make_shared<Inventory>(build_inventory(job->input, {}, task_runner)), *job, InputStorage(),
                    job_cache, task_runner);
    context.job_id = std::move(id);
    context.priority = priority;
    context.job = job;
    context.dataset = &*dataset;
    context.cache = &job_cache;
  }

  TaskRunner task_runner;
  JobCache job_cache;
  std::optional<Dataset> dataset;
  JobContext context;
};

class ResultCacheTest : public testing::Test {
 protected:
  static ResultKey insert_result(const ResultCache& results, const std::string& name, size_t size = 100) {
    const ResultKey key{results.compute_group_digest(name), compute_result_digest(name)};
    ResultBatch batch{.content = Bytes(size, 'x')};
    batch.end_result(key);
    results.insert_batch(batch);
    return key;
  }

  Cache cache_{{.memory_bytes = 8 << 20}};
  TestJob job_{cache_, "b"};
  ResultCache results_{job_.context};
};

TEST_F(ResultCacheTest, ForgetsACorruptResult) {
  const ResultKey key = insert_result(results_, "a");
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): as a memory error would.
  const_cast<char&>(results_.find_result(key, ResultOrigin::kAnyJob).value().content.front()) ^= 1;
  EXPECT_FALSE(results_.find_result(key, ResultOrigin::kAnyJob));
  EXPECT_FALSE(results_.contains_group(key.group, ResultOrigin::kAnyJob));
}

TEST_F(ResultCacheTest, ReportsGroupOfOtherJobsOnlyAfterOneHasInsertedIntoIt) {
  const ResultKey key = insert_result(results_, "a");
  const TestJob other_job(cache_, "c");
  const ResultCache other_results(other_job.context);
  EXPECT_FALSE(results_.contains_group(key.group, ResultOrigin::kOtherJobs));
  EXPECT_TRUE(other_results.contains_group(key.group, ResultOrigin::kOtherJobs));
  insert_result(other_results, "a");
  EXPECT_TRUE(results_.contains_group(key.group, ResultOrigin::kOtherJobs));
}

TEST_F(ResultCacheTest, EvictsTheLeastRecentlyUsedResultThatIsNotPinned) {
  const ResultKey pinned_key = insert_result(results_, "pinned", 1 << 20);
  const std::optional<CachedResult> pinned = results_.find_result(pinned_key, ResultOrigin::kAnyJob);
  const ResultKey unused_key = insert_result(results_, "unused", 1 << 20);
  const ResultKey used_key = insert_result(results_, "used", 1 << 20);
  for (int index = 0; index < 20; ++index) {
    insert_result(results_, std::to_string(index), 1 << 20);
    EXPECT_TRUE(results_.find_result(used_key, ResultOrigin::kAnyJob));
    EXPECT_LE(cache_.get_statistics().memory_bytes, 8 << 20);
  }
  EXPECT_TRUE(results_.find_result(pinned_key, ResultOrigin::kAnyJob));
  EXPECT_FALSE(results_.contains_group(unused_key.group, ResultOrigin::kAnyJob));
}

TEST_F(ResultCacheTest, KeepsAThirdOfTheCacheFromBuffersButNotFromReservations) {
  std::array<ResultKey, 7> keys{};
  for (size_t index = 0; index < keys.size(); ++index)
    keys[index] = insert_result(results_, std::to_string(index), 1 << 20);
  const auto count_results = [&] {
    return std::ranges::count_if(
        keys, [&](const ResultKey& key) { return results_.contains_group(key.group, ResultOrigin::kAnyJob); });
  };
  EXPECT_EQ(count_results(), 7);
  for (int index = 0; index < 20; ++index) {
    job_.job_cache.insert_buffer({std::to_string(index)}, job_.job_cache.allocate_buffer(1 << 19), SpillPolicy::kNever);
  }
  EXPECT_EQ(count_results(), 2);
  EXPECT_TRUE(job_.job_cache.try_reserve(15 << 19));
  EXPECT_EQ(count_results(), 0);
}

TEST_F(ResultCacheTest, IdentifiesANodeByTheBinsThatItsPathAllows) {
  const ManifestColumn first = create_numeric_column("f0000", {1, 2, 3});
  const ManifestColumn second = create_numeric_column("f0001", {1, 2, 3});
  const ManifestColumn other_edges = create_numeric_column("f0000", {1, 2, 4});
  // Each split divides the previous one's left child.
  const auto digest_left_leaf = [&](const std::vector<std::tuple<const ManifestColumn*, uint32_t, bool>>& path) {
    std::vector<LeafSplit> splits;
    splits.reserve(path.size());
    for (const auto& [column, bin, missing_goes_left] : path) {
      splits.push_back({static_cast<uint32_t>(splits.empty() ? 0 : 2 * splits.size() - 1),
                        create_node_split(*column, bin, missing_goes_left, Criterion::kGini)});
    }
    const TreePointer tree = Tree({ClassCounts{1, 1}}).extend_tree(splits);
    return NodeDigests(results_, *tree).compute_digest(tree->size() - 2);
  };
  const ResultDigest expected = digest_left_leaf({{&first, 1, false}, {&second, 0, true}});
  EXPECT_EQ(digest_left_leaf({{&second, 0, true}, {&first, 1, false}}), expected);
  EXPECT_EQ(digest_left_leaf({{&first, 2, true}, {&second, 0, true}, {&first, 1, false}}), expected);
  EXPECT_NE(digest_left_leaf({{&first, 1, true}, {&second, 0, true}}), expected);
  EXPECT_NE(digest_left_leaf({{&first, 0, false}, {&second, 0, true}}), expected);
  EXPECT_NE(digest_left_leaf({{&other_edges, 1, false}, {&second, 0, true}}), expected);
}

TEST_F(ResultCacheTest, WaitsForALaterJobThatHasLookedFirstUntilThatWaits) {
  const TestJob later_job(cache_, "c");
  CountingClaim claim(job_.context, {});
  CountingClaim later_claim(later_job.context, {});
  const auto now = CountingClaim::Clock::now();
  later_claim.begin_claim();
  EXPECT_THAT(later_claim.list_preceding_claims(now), testing::IsEmpty());
  claim.begin_claim();
  EXPECT_THAT(claim.list_preceding_claims(now), testing::SizeIs(1));
  later_claim.renew_claim(/*is_ready=*/false);
  later_claim.begin_claim();
  EXPECT_THAT(claim.list_preceding_claims(now), testing::IsEmpty());
}

TEST_F(ResultCacheTest, WaitsOnlyForActiveClaimsThatCannotWaitInTurn) {
  const auto now = CountingClaim::Clock::now();
  const CountingClaim claim(job_.context, {});
  const auto is_awaited = [&](const std::string& id, JobPriority priority, bool is_ready, auto age) {
    const TestJob other_job(cache_, id, priority);
    CountingClaim other_claim(other_job.context, {});
    EXPECT_THAT(claim.list_preceding_claims(now), testing::IsEmpty());
    other_claim.renew_claim(is_ready, now - age);
    return !claim.list_preceding_claims(now).empty();
  };
  constexpr std::chrono::seconds kRecent{1};
  EXPECT_TRUE(is_awaited("a", JobPriority::kNormal, false, kRecent));
  EXPECT_FALSE(is_awaited("c", JobPriority::kNormal, false, kRecent));
  EXPECT_TRUE(is_awaited("c", JobPriority::kNormal, true, kRecent));
  EXPECT_TRUE(is_awaited("c", JobPriority::kHigh, false, kRecent));
  EXPECT_FALSE(is_awaited("a", JobPriority::kLow, true, kRecent));
  EXPECT_FALSE(is_awaited("a", JobPriority::kNormal, true, CountingClaim::kTimeout));
}

}  // namespace
}  // namespace exactsplit
