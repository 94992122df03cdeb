#include "model/policy.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "unit/error_matcher.h"

namespace exactsplit {
namespace {

nlohmann::json create_policy_document() {
  return nlohmann::json::parse(R"({"format": 1, "manifest": "ab", "row_count": 5000000009,
    "settings": {"label": {"column": "y", "negative": "no", "positive": "yes"}, "features": ["c", "x"],
      "treatment": {"check_balance": true, "column": null, "values": ["all"]}, "payoffs": [["-9/20", "300"]],
      "min_treatment_rows": 1, "tree": {"criterion": "gini", "max_depth": 2, "min_leaf_rows": 1, "min_z_score": "3/2"},
      "cutoffs": [{"name": "a", "score": "x", "select": "above", "objective": "profit", "scope": "leaf",
                   "treatment": null, "min_selected_rows": 1, "min_selected_fraction": "1/10",
                   "max_selected_fraction": "1", "min_positive_rate": "0", "max_positive_rate": "1/2"}]},
    "nodes": [
      {"id": 1, "counts": [[5000000004, 5]], "treatment": "all",
       "split": {"feature": "x", "threshold": "Infinity", "missing": "right", "gain": "1e-7"}},
      {"id": 2, "counts": [[5000000000, 1]], "treatment": "all", "split": null},
      {"id": 3, "counts": [[4, 4]], "treatment": "all",
       "split": {"feature": "c", "category": "web", "missing": "left", "gain": "0.125"}},
      {"id": 6, "counts": [[3, 1]], "treatment": "all", "split": null},
      {"id": 7, "counts": [[1, 3]], "treatment": "all", "split": null}],
    "cutoffs": [
      {"name": "a", "node": 2, "status": "empty", "threshold": null, "treatment": null, "counts": [[0, 0]],
       "value": "0"},
      {"name": "a", "node": 6, "status": "selected", "threshold": "unbounded", "treatment": null, "counts": [[3, 1]],
       "value": "298.65"},
      {"name": "a", "node": 7, "status": "infeasible", "threshold": null, "treatment": null, "counts": [[0, 0]],
       "value": null}]})");
}

TEST(PolicyTest, ParsesAnyLayoutAndEncodesCanonicalBytes) {
  const nlohmann::json document = create_policy_document();
  const Policy policy = parse_policy(document.dump(2));
  EXPECT_EQ(policy.find_node(1)->split->threshold, HUGE_VAL);
  EXPECT_TRUE(policy.find_node(3)->split->missing_goes_left);
  EXPECT_EQ(policy.find_node(4), nullptr);
  EXPECT_EQ(encode_policy(policy), document.dump() + "\n");
}

TEST(PolicyTest, RoundTripsFilter) {
  nlohmann::json document = create_policy_document();
  document["filtered_row_count"] = 7;
  document["settings"]["filter"] = nlohmann::json::parse(
      R"([{"column": "a", "op": "<", "number": "0.5"}, {"column": "b", "op": "==", "text": "0.5"}])");
  EXPECT_EQ(encode_policy(parse_policy(document.dump())), document.dump() + "\n");
}

TEST(PolicyTest, RoundTripsFormat2) {
  nlohmann::json document = create_policy_document();
  document.merge_patch(R"({"format": 2, "settings": {"missing_values": {"*": ["-999"], "c": []},
      "treatment": {"column": "t", "values": ["all", "b"]}, "payoffs": [["0", "1"], ["0", "1"]],
      "tree": {"criterion": "auto"}}})"_json);
  document["settings"]["cutoffs"][0].update({{"objective", "uplift"}, {"min_z_score", "3"}, {"rate_z_score", "1/2"}});
  for (const char* key : {"nodes", "cutoffs"}) {
    for (nlohmann::json& element : document[key]) element["counts"].push_back({0, 0});
  }
  document["nodes"][0]["split"]["criterion"] = "payoff";
  EXPECT_THAT([&] { parse_policy(document.dump()); }, throws_error(ErrorKind::kRefused, "$.nodes[2].split.criterion"));
  document["nodes"][2]["split"]["criterion"] = "interaction";
  EXPECT_EQ(encode_policy(parse_policy(document.dump())), document.dump() + "\n");
}

TEST(PolicyTest, RejectsInconsistentDocument) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"op": "replace", "path": "/format", "value": 4})", "$.format"},
      {R"({"op": "remove", "path": "/nodes/4"})", "node 7 is missing"},
      {R"({"op": "replace", "path": "/nodes/3/id", "value": 4})", "$.nodes[3].id"},
      {R"({"op": "replace", "path": "/nodes/2/split", "value": null})", "$.nodes[3]"},
      {R"({"op": "replace", "path": "/nodes/0/split/feature", "value": "z"})", "$.nodes[0].split.feature"},
      {R"({"op": "replace", "path": "/settings/tree/max_depth", "value": 1})", "$.nodes[2].split"},
      {R"({"op": "replace", "path": "/cutoffs/0/node", "value": 3})", "$.cutoffs[0]"},
      {R"({"op": "remove", "path": "/cutoffs/2"})", "of node 7 is missing"},
  };
  for (const auto& [operation, reason] : cases) {
    const nlohmann::json document = create_policy_document().patch(nlohmann::json::parse("[" + operation + "]"));
    EXPECT_THAT([&] { parse_policy(document.dump()); }, throws_error(ErrorKind::kRefused, reason));
  }
}

}  // namespace
}  // namespace exactsplit
