#include <gmock/gmock.h>

#include <random>

#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

constexpr uint32_t kWorkerCount = 3;

SimulatedClusterOptions create_cluster_options(uint64_t seed = 1) {
  return {.driver = {.worker_count = kWorkerCount, .shard_count = 4, .thread_count = 2, .seed = seed}};
}

// The outcome of a job, and its decisions, which other members and checkpoints rely on.
struct JobTrace {
  std::string outcome;
  std::vector<ResultEntries> decisions;
  uint64_t missing_part_count = 0;
  uint64_t stateful_tile_count = 0;
};

JobTrace trace_job(SimulatedCluster& cluster, const nlohmann::json& job,
                   const nlohmann::json& parameters = nlohmann::json::object()) {
  try {
    ProgramDriver& driver = cluster.start_job(job, "train", parameters);
    const JobOutput output = driver.run_to_completion();
    return {output.result + output.details.dump(), driver.get_decisions(), driver.get_missing_part_count(),
            driver.get_stateful_tile_count()};
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return {error.what()};
  }
}

class HistogramReuseTest : public testing::TestWithParam<bool> {
 protected:
  HistogramReuseTest() {
    job_["format"] = 2;
    job_["tree"]["criterion"] = "euclidean";
  }

  // Runs job_ on cluster_, and compares it with a new cluster.
  JobTrace run_checked_job() {
    const nlohmann::json parameters = {{"speculation", GetParam()}};
    JobTrace trace = trace_job(cluster_, job_, parameters);
    SimulatedCluster new_cluster(create_cluster_options());
    const JobTrace expected = trace_job(new_cluster, job_, parameters);
    EXPECT_EQ(trace.outcome, expected.outcome);
    EXPECT_TRUE(trace.decisions == expected.decisions);
    return trace;
  }

  nlohmann::json job_ = create_synthetic_job(20'000, 12);
  SimulatedCluster cluster_{create_cluster_options()};
};

TEST_P(HistogramReuseTest, CountsNothingForOtherPayoffs) {
  EXPECT_GT(run_checked_job().missing_part_count, 0);
  job_["payoffs"] = R"({"control": {"negative": 0, "positive": 3}, "offer_1": {"negative": -1, "positive": 5}})"_json;
  const JobTrace trace = run_checked_job();
  EXPECT_THAT(trace.outcome, testing::HasSubstr("data_fingerprint"));
  EXPECT_EQ(trace.missing_part_count, 0);
}

TEST_P(HistogramReuseTest, CountsAgainWhatALostWorkerHadCached) {
  const uint64_t part_count = run_checked_job().missing_part_count;
  cluster_.clear_cache(1);
  EXPECT_THAT(run_checked_job().missing_part_count, testing::AllOf(testing::Gt(0), testing::Lt(part_count)));
  EXPECT_EQ(run_checked_job().missing_part_count, 0);
}

TEST_P(HistogramReuseTest, NeitherKeepsNorFindsHistogramsIfTurnedOff) {
  const nlohmann::json parameters = {{"speculation", GetParam()}, {"reuse_histograms", false}};
  const JobTrace first = trace_job(cluster_, job_, parameters);
  EXPECT_GT(first.stateful_tile_count, 0);
  SimulatedCluster new_cluster(create_cluster_options());
  EXPECT_EQ(run_checked_job().missing_part_count,
            trace_job(new_cluster, job_, {{"speculation", GetParam()}}).missing_part_count);
  const JobTrace last = trace_job(cluster_, job_, parameters);
  EXPECT_EQ(last.missing_part_count, first.missing_part_count);
  EXPECT_EQ(last.outcome, first.outcome);
}

INSTANTIATE_TEST_SUITE_P(Speculation, HistogramReuseTest, testing::Bool());

// Each element changes one aspect of a job.
const char* const kJobPatches = R"([
  [{"payoffs": null}, {"payoffs": {"control": {"negative": 0, "positive": 9}, "offer_1": {"negative": -1, "positive": 9}}}],
  [{"tree": {"max_depth": 2}}, {"tree": {"max_depth": 4}}, {"tree": {"max_depth": 7}}],
  [{"tree": {"min_leaf_rows": 20}}, {"tree": {"min_leaf_rows": 900}}],
  [{"tree": {"criterion": "euclidean"}}, {"tree": {"criterion": "payoff"}}, {"tree": {"criterion": "auto"}}],
  [{"tree": {"runner_up_count": 0}}, {"tree": {"runner_up_count": 2}}],
  [{"features": ["a", "b", "c", "d", "kind"]}, {"features": ["a", "c", "d", "kind"]}, {"features": ["b", "c", "kind"]},
   {"features": ["a", "b", "c", "d", "dirty", "kind"]}],
  [{"tree": {"fixed_splits": null}},
   {"tree": {"fixed_splits": [{"node": 1, "feature": "kind", "category": "x", "missing": "right"}]}},
   {"tree": {"fixed_splits": [{"node": 1, "feature": "kind", "category": "y", "missing": "left"},
                              {"node": 3, "feature": "kind", "category": "x", "missing": "right"}]}}],
  [{"cutoffs": null},
   {"cutoffs": [{"name": "mail", "score": "score", "select": "above", "objective": "uplift", "scope": "leaf"}]},
   {"cutoffs": [{"name": "mail", "score": "a", "select": "above", "objective": "uplift"}]}],
  [{"max_bins": 16}, {"max_bins": 600}],
  [{"input": {"filter": null}}, {"input": {"filter": [{"column": "d", "op": "<", "value": 700}]}},
   {"input": {"filter": [{"column": "d", "op": "<", "value": 990}]}}],
  [{"label": {"column": "y"}, "outcome": null}, {"label": {"column": "z"}, "outcome": null},
   {"label": null, "payoffs": null, "outcome": {"column": "amount", "resolution": 1}}],
  [{"weight_column": null}, {"weight_column": "weight"}],
  [{"treatment": {"strata": null}}, {"treatment": {"strata": "region"}}],
  [{"missing_values": null}, {"missing_values": {"*": ["3"]}}, {"missing_values": {"a": ["3"]}}],
  [{"treatment": {"check_columns": null}}, {"treatment": {"check_columns": ["echo"]}},
   {"treatment": {"check_columns": ["noise"]}}],
  [{"fingerprint_version": null}, {"fingerprint_version": 1}]
])";

// The column "dirty" has an invalid cell in a row that one of the filters removes, and "echo" is confounded.
std::string create_rows(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::string text = "a,b,c,d,dirty,kind,region,score,arm,y,z,amount,weight,echo,noise\n";
  for (int row = 0; row < 4000; ++row) {
    const uint64_t a = random() % 1000;
    const uint64_t b = random() % 10;
    const uint64_t c = random() % 1000;
    const uint64_t d = row == 77 ? 800 : random() % 1000;
    const bool is_treated = random() % 2 == 0;
    const bool y = random() % 2000 < 200 + (is_treated ? a + 50 * b : 0);
    const bool z = random() % 2000 < 200 + (is_treated ? c : 500);
    const std::array<uint64_t, 6> draws{random(), random(), random(), random(), random(), random()};
    text += fmt::format("{},{},{},{},{},{},r{},{},{},{:d},{:d},{},{},{:d},{}\n", a, b, c, d,
                        row == 77 ? "abc" : std::to_string(draws[0] % 5), "xyz"[draws[1] % 3], draws[2] % 2,
                        draws[3] % 100, is_treated ? "offer_1" : "control", y, z, y ? 1 + draws[4] % 50 : 0,
                        1 + draws[5] % 3, is_treated, draws[5] % 7);
  }
  return text;
}

TEST(PartialReuseTest, CountsOnlyANewFeatureAndANewLevel) {
  SimulatedCluster cluster(create_cluster_options());
  // The fingerprint's anchors are the four features with the most edges.
  nlohmann::json job = R"({"label": {"column": "y"}, "treatment": {"column": "arm", "values": ["control", "offer_1"]},
                           "features": ["a", "c", "d", "score"], "tree": {"criterion": "euclidean", "max_depth": 1}})"_json;
  job["input"]["paths"] = {cluster.write_input("rows.csv", create_rows(1))};
  const nlohmann::json narrow_job = job;
  trace_job(cluster, narrow_job);
  job["features"].push_back("b");
  EXPECT_EQ(trace_job(cluster, job).missing_part_count, 2);  // The root's histogram, and the fingerprint's term.
  EXPECT_EQ(trace_job(cluster, narrow_job).missing_part_count, 0);
  job["tree"]["max_depth"] = 2;
  const JobTrace deeper = trace_job(cluster, job);
  EXPECT_EQ(deeper.missing_part_count, 2 * job["features"].size());
  EXPECT_GT(deeper.stateful_tile_count, 0);
}

using RandomSequenceTest = testing::TestWithParam<uint64_t>;

TEST_P(RandomSequenceTest, ReturnsTheOutcomeAndDecisionsOfANewCluster) {
  const uint64_t seed = GetParam();
  std::mt19937_64 random(seed);
  SimulatedClusterOptions options = create_cluster_options(seed);
  if (seed % 3 == 0) options.cache_bytes = 1 << 20;
  if (seed % 4 == 0) options.credit_bytes = 1 << 14;
  SimulatedClusterOptions faulty_options = options;
  faulty_options.driver.restart_probability = 0.05;
  faulty_options.driver.repeat_probability = 0.05;
  SimulatedCluster cluster(faulty_options);
  const nlohmann::json patches = nlohmann::json::parse(kJobPatches);
  std::vector<size_t> choices(patches.size());
  const std::string path = cluster.write_input("rows.csv", create_rows(seed));
  uint32_t success_count = 0;
  uint32_t reuse_count = 0;
  for (uint32_t job_index = 0; job_index < 30; ++job_index) {
    // Most changes keep the rows, and half of them restore a default.
    const size_t aspect = random() % (random() % 2 == 0 ? 8 : patches.size());
    choices[aspect] = random() % patches[aspect].size();
    choices[8 + random() % (patches.size() - 8)] *= random() % 2;
    if (random() % 12 == 0) cluster.write_input("rows.csv", create_rows(random()));
    if (random() % 8 == 0) cluster.clear_cache(random() % kWorkerCount);
    nlohmann::json job = R"({"format": 2, "treatment": {"column": "arm", "values": ["control", "offer_1"]},
                             "categorical": ["kind"]})"_json;
    job["input"]["paths"] = {path};
    for (size_t index = 0; index < patches.size(); ++index) job.merge_patch(patches[index][choices[index]]);
    if (job.contains("outcome") || job.contains("weight_column")) job.erase("fingerprint_version");
    if (job["treatment"].contains("strata") && job["tree"].contains("fixed_splits")) {
      for (nlohmann::json& split : job["tree"]["fixed_splits"]) split["stratum"] = "r1";
    }
    const nlohmann::json parameters = {{"speculation", random() % 3 == 0}};
    SCOPED_TRACE(fmt::format("job_index={}, job={}, parameters={}", job_index, job.dump(), parameters.dump()));

    const JobTrace trace = trace_job(cluster, job, parameters);
    SimulatedCluster new_cluster(options);
    const JobTrace expected = trace_job(new_cluster, job, parameters);
    ASSERT_EQ(trace.outcome, expected.outcome);
    ASSERT_TRUE(trace.decisions == expected.decisions);
    success_count += trace.decisions.empty() ? 0 : 1;
    reuse_count += trace.missing_part_count < expected.missing_part_count ? 1 : 0;
  }
  EXPECT_GT(success_count, 5);
  EXPECT_GT(reuse_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSequenceTest, testing::Range<uint64_t>(0, 12));

}  // namespace
}  // namespace exactsplit
