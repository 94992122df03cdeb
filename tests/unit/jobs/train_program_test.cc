#include <gtest/gtest.h>

#include <algorithm>

#include "common/file.h"
#include "model/job.h"
#include "model/manifest.h"
#include "model/policy.h"
#include "unit/error_matcher.h"
#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

DriverOptions create_faulty_options(uint64_t seed) {
  return {.worker_count = 4,
          .shard_count = 9,
          .thread_count = 3,
          .seed = seed,
          .reshard_probability = 0.3,
          .restart_probability = 0.2,
          .repeat_probability = 0.3};
}

class ReferenceJobTest : public testing::TestWithParam<std::string> {};

TEST_P(ReferenceJobTest, ReturnsExpectedBytesWithAndWithoutFaults) {
  const std::filesystem::path directory = std::filesystem::absolute("../shared/data");
  if (!std::filesystem::exists(directory)) GTEST_SKIP() << directory << " does not exist";
  const nlohmann::json job =
      resolve_input_paths(parse_job_document(*read_file(directory / (GetParam() + ".job.json"))), directory);
  const Bytes expected = *read_file(directory / (GetParam() + ".policy.json"));
  EXPECT_EQ(SimulatedCluster().run_job(job).result, expected);
  EXPECT_EQ(SimulatedCluster({.driver = create_faulty_options(1)}).run_job(job).result, expected);
}

INSTANTIATE_TEST_SUITE_P(PublicData, ReferenceJobTest, testing::Values("loan_offer_rct", "taiwan_credit_default"));

class TrainProgramTest : public testing::Test {
 protected:
  // Compares with one worker that has one shard and enough memory.
  void expect_single_worker_output(const JobOutput& output) const {
    const JobOutput expected = SimulatedCluster().run_job(job_);
    EXPECT_EQ(output.result, expected.result);
    EXPECT_EQ(output.details, expected.details);
  }

  void cite_frozen_manifest(SimulatedCluster& cluster) {
    job_["manifest"] = cluster.run_job(job_, "freeze").details["manifest"];
    job_.erase("max_bins");
  }

  nlohmann::json job_ = create_synthetic_job(30'000, 24);
};

TEST_F(TrainProgramTest, ReturnsIdenticalOutputAfterRestartsReshardingAndRepeatedTiles) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedCluster cluster({.driver = create_faulty_options(seed)});
    ProgramDriver& driver = cluster.start_job(job_);
    expect_single_worker_output(driver.run_to_completion());
    EXPECT_GT(driver.get_stateful_tile_count(), 0U);
  }
}

TEST_F(TrainProgramTest, CountsBothChildrenWhenCacheHoldsNothing) {
  job_.erase("cutoffs");
  SimulatedCluster cluster({.driver = {.worker_count = 2, .shard_count = 3}, .cache_bytes = 1});
  ProgramDriver& driver = cluster.start_job(job_);
  expect_single_worker_output(driver.run_to_completion());
  EXPECT_EQ(driver.get_stateful_tile_count(), 0U);
}

// Noise splits off tiny leaves, whose rows are subtracted from the parent's encoding at one level after the other.
TEST_F(TrainProgramTest, DerivesSiblingsOfSparseLeavesAtConsecutiveLevels) {
  job_ = create_synthetic_job(60'000, 8);
  job_["input"]["paths"] = {"synthetic://realistic?rows=60000&features=8&treatments=2"};
  job_["max_bins"] = 4096;
  job_["tree"] = {{"criterion", "euclidean"}, {"max_depth", 12}, {"min_leaf_rows", 20}};
  job_.erase("cutoffs");
  const JobOutput without_parents = SimulatedCluster({.cache_bytes = 1}).run_job(job_);
  expect_single_worker_output(without_parents);
  EXPECT_EQ(SimulatedCluster({.driver = create_faulty_options(1)}).run_job(job_).result, without_parents.result);
}

TEST_F(TrainProgramTest, DoesNotSpillBinsOfInputThatIsCheaperToReadAgain) {
  job_ = create_synthetic_job(30'000, 40);
  SimulatedCluster cluster({.driver = {.thread_count = 2}, .cache_bytes = 700'000, .disk_bytes = 1 << 26});
  cite_frozen_manifest(cluster);
  const JobOutput output = cluster.run_job(job_);
  job_ = create_synthetic_job(30'000, 40);
  expect_single_worker_output(output);
  EXPECT_EQ(cluster.get_cache_statistics().disk_bytes, 0);
}

TEST_F(TrainProgramTest, GrowsDepth20TreeInManyNodeBatches) {
  job_ = create_synthetic_job(8'000, 5);
  job_.erase("treatment");
  job_["cutoffs"][0]["objective"] = "f1";
  job_["tree"] = {{"max_depth", 20}, {"min_leaf_rows", 1}};
  const JobOutput output =
      SimulatedCluster({.driver = create_faulty_options(7), .credit_bytes = 1 << 16}).run_job(job_);
  expect_single_worker_output(output);
  EXPECT_GE(parse_policy(output.result).nodes.back().id, 1U << 20);
}

TEST_F(TrainProgramTest, ReusesCachedBinsInLaterJob) {
  SimulatedCluster cluster({.driver = {.shard_count = 2}});
  const JobOutput expected = cluster.run_job(job_);
  cite_frozen_manifest(cluster);
  cluster.run_job(job_);
  const uint64_t memory_bytes = cluster.get_cache_statistics().memory_bytes;
  EXPECT_EQ(cluster.run_job(job_).result, expected.result);
  EXPECT_EQ(cluster.get_cache_statistics().memory_bytes, memory_bytes);
}

TEST_F(TrainProgramTest, IgnoresCachedBinsOfAnotherRowOrderOrEdges) {
  SimulatedCluster cluster;
  cluster.run_job(job_);
  for (const nlohmann::json& patch : R"([
         {"label": {"negative": 1, "positive": 0}},
         {"treatment": {"values": ["offer_1", "control"]}},
         {"max_bins": 63},
         {"input": {"filter": [{"column": "risk_score", "op": ">", "value": 0.25}]}},
         {"input": {"filter": [{"column": "risk_score", "op": ">", "value": 0.5}]}}])"_json) {
    SCOPED_TRACE(patch.dump());
    job_.merge_patch(patch);
    expect_single_worker_output(cluster.run_job(job_));
  }
}

TEST_F(TrainProgramTest, ComputesFingerprintFromRowsAloneWithOrWithoutTree) {
  const auto compute_fingerprint = [](const nlohmann::json& job) {
    return SimulatedCluster().run_job(job).details.at("data_fingerprint").get<std::string>();
  };
  const std::string expected = compute_fingerprint(job_);
  job_.erase("tree");
  EXPECT_EQ(compute_fingerprint(job_), expected);
  EXPECT_NE(compute_fingerprint(create_synthetic_job(29'999, 24)), expected);
}

TEST_F(TrainProgramTest, ReturnsRootOnlyPolicyForJobWithoutColumns) {
  for (const char* key : {"tree", "cutoffs", "features"}) job_.erase(key);
  const Policy policy = parse_policy(SimulatedCluster({.driver = create_faulty_options(3)}).run_job(job_).result);
  EXPECT_EQ(policy.nodes.size(), 1U);
  EXPECT_EQ(policy.row_count, 30'000U);
}

TEST_F(TrainProgramTest, StoresFrozenManifestUnderItsDigest) {
  SimulatedCluster cluster;
  const JobOutput output = cluster.run_job(job_, "freeze");
  const std::string digest = output.details["manifest"];
  EXPECT_EQ(output.result, digest + "\n");
  EXPECT_TRUE(cluster.get_store().contains(get_manifest_key(digest)));
}

TEST_F(TrainProgramTest, RefusesInvalidRequests) {
  SimulatedCluster cluster;
  EXPECT_THAT([&] { cluster.start_job(job_, "predict"); }, throws_error(ErrorKind::kRefused, "unknown job kind"));
  EXPECT_THAT([&] { cluster.start_job(job_, "train", R"({"spill": true})"_json); },
              throws_error(ErrorKind::kRefused, "spill"));
  cite_frozen_manifest(cluster);
  EXPECT_THAT([&] { cluster.start_job(job_, "freeze"); }, throws_error(ErrorKind::kRefused, "already cites"));
  job_["categorical"] = {"f0003"};
  EXPECT_THAT([&] { cluster.run_job(job_); }, throws_error(ErrorKind::kRefused, "f0003"));
}

// Repeating every row 2^k times, with the row minimums scaled alike, multiplies the counts and changes no split.
TEST_F(TrainProgramTest, KeepsSplitsWhenMergedCountsExceed32Bits) {
  constexpr uint64_t kRowCount = 3'000;
  SimulatedCluster cluster({.driver = {.worker_count = 2, .shard_count = 4, .repeat_probability = 0.3}});
  const nlohmann::json manifest = cluster.run_job(create_synthetic_job(kRowCount, 6), "freeze").details["manifest"];
  const auto train_policy = [&](uint32_t doubling_count) {
    nlohmann::json job = create_synthetic_job(kRowCount << doubling_count, 6);
    const uint64_t min_rows = uint64_t{20} << doubling_count;
    job.merge_patch({{"format", 1},
                     {"max_bins", nullptr},
                     {"manifest", manifest},
                     {"min_treatment_rows", min_rows},
                     {"treatment", {{"check_balance", false}}},
                     {"tree", {{"min_leaf_rows", min_rows}, {"min_z_score", 0}}}});
    for (nlohmann::json& cutoff : job["cutoffs"]) cutoff["min_selected_rows"] = min_rows;
    cluster.set_doubling_count(doubling_count);
    return parse_policy(cluster.run_job(job).result);
  };

  // The root has between 2^31 and 2^32 rows; then its children straddle 2^32; then single bins exceed 2^32.
  for (const uint32_t doubling_count : {20, 21, 22, 30}) {
    const Policy policy = train_policy(doubling_count);
    Policy expected = train_policy(0);
    ASSERT_GT(expected.nodes.size(), 7U);
    const auto scale_count = [&](uint64_t& count) { count <<= doubling_count; };
    expected.settings = policy.settings;
    scale_count(expected.row_count);
    for (PolicyNode& node : expected.nodes) std::ranges::for_each(node.counts, scale_count);
    for (PolicyCutoff& cutoff : expected.cutoffs) {
      std::ranges::for_each(cutoff.counts, scale_count);
      if (cutoff.name == "mail") cutoff.value = std::ldexp(cutoff.value, doubling_count);
    }
    EXPECT_EQ(encode_policy(policy), encode_policy(expected)) << "doubling_count=" << doubling_count;
  }
}

}  // namespace
}  // namespace exactsplit
