#include <gmock/gmock.h>

#include "model/policy.h"
#include "unit/jobs/simulated_cluster.h"

namespace exactsplit {
namespace {

using testing::HasSubstr;
using testing::Not;

class ValidationTest : public testing::Test {
 protected:
  // `rows` has the columns label, offer, x and region.
  JobOutput run_job(const std::string& rows) {
    job_["input"]["paths"] = {cluster_.write_input("rows.csv", "label,offer,x,region\n" + rows)};
    return cluster_.run_job(job_);
  }

  std::string get_refusal(const std::string& rows) {
    try {
      run_job(rows);
    } catch (const Error& error) {
      EXPECT_EQ(error.get_kind(), ErrorKind::kRefused);
      return error.what();
    }
    return "the job was not refused";
  }

  SimulatedCluster cluster_{{.driver = {.worker_count = 3, .shard_count = 7}}};
  nlohmann::json job_ = R"({
    "label": {"column": "label"},
    "treatment": {"column": "offer", "values": ["a", "b"]},
    "features": ["x"],
    "min_treatment_rows": 1,
    "tree": {"max_depth": 1, "min_leaf_rows": 1}
  })"_json;
};

TEST_F(ValidationTest, NamesUnknownValuesOfBothColumnsAndCountsEachRowOnce) {
  const std::string message = get_refusal("0,a,1,n\n2,a,1,n\n1.0,b,1,n\n2,c,1,n\n,b,1,n\n1,c,1,n\n");
  EXPECT_THAT(message, HasSubstr("in 4 of 6 rows"));
  EXPECT_THAT(message, testing::ContainsRegex("\"\": row_count=1, first in [^\n]*rows.csv at row_index=4\n"
                                              "  \"2\": row_count=2, first in [^\n]*rows.csv at row_index=1\n"
                                              "treatment column \"offer\"[^\n]*\n"
                                              "  \"c\": row_count=2, first in [^\n]*rows.csv at row_index=3"));
}

TEST_F(ValidationTest, ListsFirst100ValuesInByteOrderWithExactCounts) {
  std::string rows;
  for (int index = 0; index < 3000; ++index) rows += fmt::format("v{:03},a,1,n\n", index * 7 % 1000);
  const std::string message = get_refusal(rows);
  EXPECT_THAT(message, HasSubstr("in 3000 of 3000 rows"));
  for (int value = 0; value < 100; ++value)
    EXPECT_THAT(message, HasSubstr(fmt::format("v{:03}\": row_count=3,", value)));
  EXPECT_THAT(message, Not(HasSubstr("v100")));
}

TEST_F(ValidationTest, RefusesTreatmentWithTooFewRows) {
  job_["min_treatment_rows"] = 2;
  EXPECT_THAT(get_refusal("0,a,1,n\n1,a,2,n\n1,b,3,n\n"), HasSubstr("treatment \"b\" has 1 rows"));
}

TEST_F(ValidationTest, TreatsFilteredRowsAsAbsent) {
  const std::string kept_rows = "0,a,1,n\n1,b,1,n\n1,a,2,n\n0,b,2,n\n";
  const JobOutput expected = run_job(kept_rows);
  job_["input"]["filter"] = R"([{"column": "region", "op": "==", "value": "n"},
                                {"column": "x", "op": "<", "value": 5}])"_json;
  const JobOutput output = run_job("unknown,a,1.5,s\n" + kept_rows + "1,a,7,n\n1,a,,n\n1,a,0,\n");
  EXPECT_EQ(output.details["filtered_row_count"], 4);
  EXPECT_EQ(output.details["data_fingerprint"], expected.details["data_fingerprint"]);
  Policy policy = parse_policy(output.result);
  policy.settings.filter.clear();
  EXPECT_EQ(encode_policy(policy), expected.result);
  EXPECT_THAT(get_refusal("0,a,1,s\n1,b,1,s\n"), HasSubstr("input.filter removes all 2 rows"));
}

TEST_F(ValidationTest, RefusesSplitAndCutoffWhenTreatmentDependsOnColumn) {
  std::string rows;
  for (int index = 0; index < 2000; ++index) {
    const int x = index % 2;
    const bool is_treated = (index % 20 < 2) != (x == 1);
    rows += fmt::format("{:d},{},{},n\n", is_treated == (x == 1), is_treated ? "b" : "a", x);
  }
  EXPECT_THAT(get_refusal(rows), HasSubstr("check_balance"));
  job_.erase("tree");
  job_["cutoffs"] = R"([{"name": "mail", "score": "x", "select": "above", "objective": "uplift"}])"_json;
  EXPECT_THAT(get_refusal(rows), HasSubstr("check_balance"));
  job_["treatment"]["check_balance"] = false;
  EXPECT_EQ(parse_policy(run_job(rows).result).cutoffs.at(0).status, CutoffStatus::kSelected);
}

}  // namespace
}  // namespace exactsplit
