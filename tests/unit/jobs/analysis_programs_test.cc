#include <gtest/gtest.h>

#include "common/file.h"
#include "jobs/apply/output_directory.h"
#include "unit/error_matcher.h"
#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr DriverOptions kFaultyDriver = {.worker_count = 3,
                                         .shard_count = 7,
                                         .thread_count = 2,
                                         .reshard_probability = 1,
                                         .restart_probability = 0.5,
                                         .repeat_probability = 1};

class AnalysisProgramsTest : public testing::Test {
 protected:
  [[nodiscard]] Bytes compute_result(const std::string& kind, const nlohmann::json& parameters,
                                     DriverOptions driver = {}) const {
    return SimulatedCluster({.driver = driver}).start_job(job_, kind, parameters).run_to_completion().result;
  }

  nlohmann::json job_ = create_synthetic_job(300000, 6);
  nlohmann::json policy_ = nlohmann::json::parse(SimulatedCluster().run_job(create_synthetic_job(5000, 6)).result);
  TemporaryDirectory directory_;
};

TEST_F(AnalysisProgramsTest, ReturnIdenticalBytesUnderReshardingAndRestarts) {
  const nlohmann::json parameters_by_kind = {
      {"describe", {{"treatment_column", "offer"}}},
      {"profile", nlohmann::json::object()},
      {"diff", {{"policy", policy_}, {"old_policy", policy_}}},
      {"evaluate", {{"policy", policy_}, {"curves", true}, {"groups", {"offer"}}}}};
  for (const auto& [kind, parameters] : parameters_by_kind.items()) {
    EXPECT_EQ(compute_result(kind, parameters, kFaultyDriver), compute_result(kind, parameters)) << kind;
  }
}

TEST_F(AnalysisProgramsTest, DiffReturnsIdenticalValuesUnderReshardingAndRestarts) {
  nlohmann::json new_job = create_synthetic_job(40000, 6);
  new_job["payoffs"] =
      R"({"control": {"negative": 0, "positive": 9}, "offer_1": {"negative": -1, "positive": 8}})"_json;
  const auto new_policy = nlohmann::json::parse(SimulatedCluster().run_job(new_job).result);
  const nlohmann::json parameters = {{"old_policy", policy_}, {"policy", new_policy}, {"value", true}};
  const Bytes result = compute_result("diff", parameters);
  EXPECT_NE(nlohmann::json::parse(result).at("value_difference").at("estimate"), 0);
  EXPECT_EQ(compute_result("diff", parameters, kFaultyDriver), result);
}

TEST_F(AnalysisProgramsTest, ApplyWritesIdenticalFilesUnderReshardingAndRepeatedTiles) {
  const auto write_output = [this](const std::string& name, DriverOptions driver) {
    const fs::path output = directory_.get_path() / name;
    const Bytes result =
        compute_result("apply", {{"policy", policy_}, {"keys", {"f0000"}}, {"output", output}}, driver);
    EXPECT_EQ(read_file(output / "_SUCCESS"), result);
    std::map<fs::path, Bytes> files;
    for (const fs::path& path : fs::directory_iterator(output)) files[path.filename()] = read_file(path).value();
    files.erase("_JOB");
    return files;
  };
  // The size of a part follows the cluster's shard size, so both jobs have one shard count, with other bounds.
  EXPECT_TRUE(write_output("faulty", kFaultyDriver) ==
              write_output("expected", {.shard_count = kFaultyDriver.shard_count, .seed = 2}));
}

TEST(OutputDirectoryTest, RefusesLateWriteAfterAnotherClaimOfThePath) {
  for (const OutputIdentity& next_identity :
       {OutputIdentity{"other", 1, "a", 8}, {"job", 2, "a", 8}, {"job", 1, "b", 8}, {"job", 1, "a", 4}}) {
    const TemporaryDirectory directory;
    const OutputDirectory first({}, directory.get_path(), {"job", 1, "a", 8});
    EXPECT_EQ(first.claim_directory(), 8);
    fs::remove_all(directory.get_path());
    EXPECT_EQ(OutputDirectory({}, directory.get_path(), next_identity).claim_directory(), next_identity.part_row_count);
    EXPECT_THAT([&] { first.write_part(0, "1"); }, throws_error(ErrorKind::kRefused, "_JOB"));
    EXPECT_FALSE(fs::exists(directory.get_path() / "part-00000000.parquet"));
  }
}

TEST(OutputDirectoryTest, CommitsOnlyTheExpectedFilesWithTheirFirstContent) {
  const TemporaryDirectory directory;
  const OutputDirectory output({}, directory.get_path(), {"job", 1, "a", 8});
  EXPECT_EQ(output.claim_directory(), 8);
  EXPECT_EQ(OutputDirectory({}, directory.get_path(), {"job", 1, "a", 4}).claim_directory(), 8);
  output.write_part(0, "1");
  EXPECT_THAT([&] { output.write_part(0, "2"); }, throws_error(ErrorKind::kRefused, "other content"));
  EXPECT_THAT([&] { output.check_parts(2); }, throws_error(ErrorKind::kRefused, R"(1.parquet" is missing)"));
  EXPECT_THAT([&] { output.check_parts(0); }, throws_error(ErrorKind::kRefused, "not from this job"));
  EXPECT_FALSE(fs::exists(directory.get_path() / "_SUCCESS"));
  EXPECT_EQ(read_file(directory.get_path() / "part-00000000.parquet"), "1");
}

TEST(OutputDirectoryTest, AddsNoPartToCompleteOutputOfEarlierRelease) {
  const TemporaryDirectory directory;
  replace_file(directory.get_path() / "_JOB", R"({"format":1,"job_id":"job","request_digest":"0"})");
  const OutputDirectory output({}, directory.get_path(), {"job", 1, "a", 8});
  EXPECT_EQ(output.claim_directory(), 0);
  output.write_part(0, "1");
  output.write_summary("summary", [] {});
  output.write_part(0, "1");
  EXPECT_THAT([&] { output.write_part(1, "2"); }, throws_error(ErrorKind::kRefused, "already has _SUCCESS"));
  EXPECT_FALSE(fs::exists(directory.get_path() / "part-00000001.parquet"));
}

}  // namespace
}  // namespace exactsplit
