#include <gmock/gmock.h>

#include "jobs/train/sample_ranking.h"
#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

class SpeculationTest : public testing::TestWithParam<std::string> {};

TEST_P(SpeculationTest, ReturnsOutputOfLevelByLevelAfterRestartsReshardingAndRepeatedTiles) {
  nlohmann::json job = create_synthetic_job(20'000, 30);
  job["format"] = 2;
  job["max_bins"] = 100;
  job["tree"] = {{"criterion", GetParam()}, {"max_depth", 8}};
  const JobOutput expected = SimulatedCluster().start_job(job, "train", {{"speculation", false}}).run_to_completion();
  for (const uint64_t cache_bytes : {uint64_t{256} << 20, uint64_t{4} << 20}) {
    SimulatedCluster cluster({.driver = {.worker_count = 3,
                                         .shard_count = 4,
                                         .thread_count = 2,
                                         .seed = cache_bytes,
                                         .reshard_probability = 0.1,
                                         .restart_probability = 0.05,
                                         .repeat_probability = 0.3},
                              .cache_bytes = cache_bytes});
    ProgramDriver& driver = cluster.start_job(job, "train", {{"speculation", true}});
    const JobOutput output = driver.run_to_completion();
    EXPECT_EQ(output.result, expected.result);
    EXPECT_EQ(output.details, expected.details);
    EXPECT_THAT(driver.get_layouts(), testing::Contains(testing::Field(&StepLayout::phase, "guess")));
  }
}

INSTANTIATE_TEST_SUITE_P(, SpeculationTest,
                         testing::Values("euclidean", "chi_squared", "gini", "delta_delta_p", "auto"),
                         [](const auto& parameter) { return parameter.param; });

TEST(SampleTest, SpreadsThreePercentOfBillionsOfRowsOverBeginningsOfFiles) {
  constexpr uint64_t kFileRowCount = 700'000;
  std::vector<RowRange> files;
  for (uint64_t row = 0; row < 4'000'000'000; row += kFileRowCount) files.push_back({row, row + kFileRowCount});
  uint64_t row_count = 0;
  uint64_t previous_begin = 0;
  for (const RowRange range : select_sample(files, 600)) {
    EXPECT_EQ(range.begin % kFileRowCount, 0);
    EXPECT_LE(range.begin - std::exchange(previous_begin, range.begin), 4'000'000'000 / 600 + kFileRowCount);
    row_count += range.size();
  }
  EXPECT_NEAR(row_count, 125e6, 1e5);
}

}  // namespace
}  // namespace exactsplit
