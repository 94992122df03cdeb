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

// With few features each tile has one column, and one worker owns the tiles of both the guess and the pass.
TEST(GuessedPassTest, DerivesLeavesOfCandidatesFromHistogramsOfGuess) {
  const auto amount_patch = R"({"label": null, "payoffs": null, "cutoffs": null,
                                "outcome": {"column": "risk_score", "resolution": 1}})"_json;
  for (const nlohmann::json& patch : {nlohmann::json::object(), amount_patch}) {
    for (const uint32_t max_depth : {2, 3, 6}) {
      nlohmann::json job = create_synthetic_job(20'000, 12);
      job.merge_patch({{"format", 2}, {"tree", {{"criterion", "euclidean"}, {"max_depth", max_depth}}}});
      job.merge_patch(patch);
      const JobOutput expected =
          SimulatedCluster().start_job(job, "train", {{"speculation", false}}).run_to_completion();
      for (const bool reuses_histograms : {false, true}) {
        SCOPED_TRACE(fmt::format("max_depth={} reuses_histograms={} {}", max_depth, reuses_histograms, patch.dump()));
        SimulatedCluster cluster({.driver = {.shard_count = 3, .thread_count = 4, .repeat_probability = 0.5}});
        ProgramDriver& driver =
            cluster.start_job(job, "train", {{"speculation", true}, {"reuse_histograms", reuses_histograms}});
        uint64_t earlier_tile_count = 0;
        do {
          earlier_tile_count = driver.get_stateful_tile_count();
          ASSERT_TRUE(driver.run_step());
        } while (driver.get_layouts().back().phase != "level 0");
        EXPECT_GT(driver.get_stateful_tile_count(), earlier_tile_count);
        const JobOutput output = driver.run_to_completion();
        EXPECT_EQ(output.result, expected.result);
        EXPECT_EQ(output.details, expected.details);
      }
    }
  }
}

std::vector<RowRange> sample_equal_files(uint64_t file_count, uint64_t file_row_count, uint32_t worker_count) {
  std::vector<InputFile> files;
  std::vector<RowRange> file_rows;
  for (uint64_t index = 0; index < file_count; ++index) {
    files.push_back({.uri = fmt::format("/data/{}", index), .row_count = file_row_count});
    file_rows.push_back({index * file_row_count, (index + 1) * file_row_count});
  }
  return select_sample(file_rows, StripeMap(files), worker_count);
}

TEST(SampleTest, GivesEachOf600WorkersTheFirstStripeOfAFile) {
  constexpr uint64_t kFileRowCount = 800'000;
  const std::vector<RowRange> sample = sample_equal_files(5000, kFileRowCount, 600);
  EXPECT_EQ(sample.size(), 600);
  uint64_t previous_begin = 0;
  for (const RowRange range : sample) {
    EXPECT_EQ(range.begin % kFileRowCount, 0);
    EXPECT_LE(range.begin - std::exchange(previous_begin, range.begin), 4'000'000'000 / 600 + kFileRowCount);
    EXPECT_EQ(range.size(), kMaxStripeRows);
  }
}

TEST(SampleTest, RoundsOnlyRangesOfAtLeastHalfAStripe) {
  const auto has_size = [](uint64_t size) { return testing::Each(testing::Property(&RowRange::size, size)); };
  // A seventh of each file has 100,001, 600,001 and 700,001 rows.
  EXPECT_THAT(sample_equal_files(16, 700'000, 1), has_size(100'001));
  EXPECT_THAT(sample_equal_files(16, 4'200'000, 1), has_size(2 * kMaxStripeRows));
  EXPECT_THAT(sample_equal_files(16, 4'900'000, 1), has_size(3 * kMaxStripeRows));
}

}  // namespace
}  // namespace exactsplit
