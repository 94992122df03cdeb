#include "jobs/reuse/result_cache.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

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

TEST_F(ResultCacheTest, SeparatesTheContextsOfOneJobThatCountOtherRowsOrSums) {
  std::array<Job, 2> jobs{*job_.context.job, *job_.context.job};
  jobs[0].counting_digest += "other";
  jobs[1].settings.filter.push_back({.column = "risk_score"});
  for (const Job& job : jobs) {
    JobContext context = job_.context;
    context.job = std::make_shared<Job>(job);
    EXPECT_NE(ResultCache(context).compute_group_digest("a"), results_.compute_group_digest("a"));
  }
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

OtherJobWait begin_round(CountingClaim& claim, CountingClaim::Clock::time_point now = {}) {
  return claim.begin_lookup_round([](const ClaimList& /*claims*/) { return true; }, now);
}

TEST_F(ResultCacheTest, WaitsForALaterJobThatHasLookedFirstUntilThatRepeatsItsLookup) {
  const TestJob later_job(cache_, "c");
  CountingClaim claim(job_.context, {});
  CountingClaim later_claim(later_job.context, {});
  EXPECT_EQ(begin_round(later_claim), OtherJobWait::kNone);
  EXPECT_EQ(begin_round(claim), OtherJobWait::kIdle);
  // Only another member has made the later job wait.
  later_claim.begin_lookup_round([](const ClaimList& /*claims*/) { return false; }, {});
  EXPECT_EQ(begin_round(claim), OtherJobWait::kNone);
}

TEST_F(ResultCacheTest, WaitsOnlyForActiveClaimsThatCannotWaitInTurn) {
  const auto now = CountingClaim::Clock::now();
  CountingClaim claim(job_.context, {});
  const auto is_awaited = [&](const std::string& id, JobPriority priority, bool is_counting, auto age) {
    const TestJob other_job(cache_, id, priority);
    CountingClaim other_claim(other_job.context, {});
    EXPECT_EQ(begin_round(claim, now), OtherJobWait::kNone);
    for (int round = 0; round < 2; ++round) begin_round(other_claim, now - age);
    if (is_counting) other_claim.record_task(now - age);
    return begin_round(claim, now) != OtherJobWait::kNone;
  };
  constexpr std::chrono::seconds kRecent{1};
  EXPECT_TRUE(is_awaited("a", JobPriority::kNormal, false, kRecent));
  EXPECT_FALSE(is_awaited("c", JobPriority::kNormal, false, kRecent));
  EXPECT_TRUE(is_awaited("c", JobPriority::kNormal, true, kRecent));
  EXPECT_TRUE(is_awaited("c", JobPriority::kHigh, false, kRecent));
  EXPECT_FALSE(is_awaited("a", JobPriority::kLow, true, kRecent));
  EXPECT_FALSE(is_awaited("a", JobPriority::kNormal, true, CountingClaim::kTimeout));
}

TEST_F(ResultCacheTest, ReportsProgressOfAWaitOnlyAfterATaskOfTheAwaitedJob) {
  const TestJob counting_job(cache_, "a");
  const TestJob last_job(cache_, "c");
  CountingClaim counting_claim(counting_job.context, {});
  CountingClaim claim(job_.context, {});
  CountingClaim last_claim(last_job.context, {});
  for (int task_index = 0; task_index < 2; ++task_index) {
    counting_claim.record_task({});
    for (const OtherJobWait expected : {OtherJobWait::kAdvancing, OtherJobWait::kIdle, OtherJobWait::kIdle}) {
      EXPECT_EQ(begin_round(claim), expected);
      EXPECT_EQ(begin_round(last_claim), expected);
    }
  }
}

// Each member of a job accepts or declines the preceding claims at random, and the job waits if any member does.
TEST_F(ResultCacheTest, NeverLetsAllJobsWaitWhicheverWorkersRunThem) {
  constexpr uint32_t kJobCount = 5;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::deque<Cache> workers;
    for (int index = 0; index < 3; ++index) workers.emplace_back(CacheOptions{.memory_bytes = 8 << 20});
    std::deque<TestJob> members;
    std::array<std::deque<CountingClaim>, kJobCount> claims;
    for (uint32_t job_index = 0; job_index < kJobCount; ++job_index) {
      const auto priority = random() % 4 == 0 ? JobPriority::kHigh : JobPriority::kNormal;
      for (Cache& worker : workers) {
        if (&worker != &workers[job_index % workers.size()] && random() % 2 == 0) continue;
        const TestJob& member = members.emplace_back(worker, std::to_string(job_index), priority);
        claims[job_index].emplace_back(member.context, ClaimedHistograms());
      }
    }
    const auto repeats_lookup = [&](std::deque<CountingClaim>& member_claims) {
      const auto is_waiting = [&](CountingClaim& claim) {
        return claim.begin_lookup_round([&](const ClaimList&) { return random() % 2 == 0; }, {}) != OtherJobWait::kNone;
      };
      return std::ranges::count_if(member_claims, is_waiting) > 0;
    };
    for (auto& member_claims : claims) repeats_lookup(member_claims);
    for (auto& member_claims : claims) repeats_lookup(member_claims);
    const auto may_wait = [](auto& member_claims) {
      return std::ranges::any_of(member_claims, [](auto& claim) { return begin_round(claim) != OtherJobWait::kNone; });
    };
    EXPECT_TRUE(std::ranges::any_of(claims, [&](auto& job) { return !may_wait(job); })) << seed;
  }
}

}  // namespace
}  // namespace exactsplit
