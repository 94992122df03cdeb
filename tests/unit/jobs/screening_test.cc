#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

constexpr int kFeatureCount = 30;

class ScreeningTest : public testing::TestWithParam<std::string> {
 protected:
  // Writes rows whose uplift depends on two latent values below 10,000. `derive_feature` computes a feature from one.
  void write_rows(const std::function<std::string(int feature_index, uint64_t latent_value)>& derive_feature) {
    for (int index = 0; index < kFeatureCount; ++index) features_.push_back(fmt::format("x{:02}", index));
    std::string content = fmt::format("offer,accepted,{}\n", fmt::join(features_, ","));
    for (int row = 0; row < 6000; ++row) {
      const std::array latent_values = {random_() % 10'000, random_() % 10'000};
      const uint64_t offer = random_() % 3;
      uint64_t threshold = 2000;
      for (const uint64_t value : latent_values) threshold += value / 1700 % 3 == offer ? 3000 : 0;
      content += fmt::format("{},{:d}", offer, random_() % 10'000 < threshold);
      for (int index = 0; index < kFeatureCount; ++index)
        content += "," + derive_feature(index, latent_values[index % 2]);
      content += "\n";
    }
    job_ = {{"input", {{"paths", {cluster_.write_input("rows.csv", content)}}}},
            {"label", {{"column", "accepted"}}},
            {"treatment", {{"column", "offer"}, {"values", {"0", "1", "2"}}}},
            {"tree", {{"criterion", GetParam()}, {"max_depth", 3}, {"min_leaf_rows", 300}}}};
  }

  nlohmann::json grow_tree(const nlohmann::json& features) {
    job_["features"] = features;
    ProgramDriver& driver = cluster_.start_job(job_);
    const JobOutput output = driver.run_to_completion();
    step_counts_.clear();
    for (const StepLayout& layout : driver.get_layouts()) ++step_counts_[layout.phase];
    return nlohmann::json::parse(output.result).at("nodes");
  }

  // Jobs with few features are not screened. `nodes` are right if no other feature displaces one of their winners.
  void expect_unscreened_tree(const nlohmann::json& nodes) {
    constexpr int kSubsetSize = kFeatureCount / 2;
    for (const int begin : {0, kSubsetSize}) {
      std::set<std::string> features(features_.begin() + begin, features_.begin() + begin + kSubsetSize);
      for (const nlohmann::json& node : nodes) {
        if (!node.at("split").is_null()) features.insert(node.at("split").at("feature"));
      }
      EXPECT_EQ(grow_tree(features), nodes);
      EXPECT_EQ(step_counts_["level 1"], 1);
    }
  }

  std::mt19937_64 random_{1};
  SimulatedCluster cluster_{{.driver = {.worker_count = 3,
                                        .shard_count = 4,
                                        .thread_count = 2,
                                        .reshard_probability = 0.2,
                                        .restart_probability = 0.15,
                                        .repeat_probability = 0.3}}};
  std::vector<std::string> features_;
  nlohmann::json job_;
  std::map<std::string, int> step_counts_;  // By phase, of the last job.
};

TEST_P(ScreeningTest, FindsWinnersAmongCorrelatedFeaturesWithMissingAndFrequentValues) {
  write_rows([&](int index, uint64_t value) -> std::string {
    if (index % 3 == 0 && random_() % 50'000 < value) return "";
    if (index % 5 == 0 && random_() % 3 == 0) return std::to_string(5000 + random_() % (1 + index / 4));
    return std::to_string(value + random_() % (500 + 200 * index));
  });
  const nlohmann::json nodes = grow_tree(features_);
  EXPECT_EQ(step_counts_["level 1"], 2);
  expect_unscreened_tree(nodes);
}

TEST_P(ScreeningTest, StopsScreeningAfterAllFeaturesTie) {
  uint64_t first_value = 0;
  write_rows([&](int index, uint64_t value) {
    if (index == 0) first_value = value;
    return std::to_string(first_value);
  });
  const nlohmann::json nodes = grow_tree(features_);
  EXPECT_EQ(step_counts_["level 1"], 2);
  EXPECT_EQ(step_counts_["level 2"], 1);
  expect_unscreened_tree(nodes);
}

INSTANTIATE_TEST_SUITE_P(, ScreeningTest,
                         testing::Values("euclidean", "chi_squared", "kl", "payoff", "gini", "delta_delta_p"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace exactsplit
