#include "model/job.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "model/settings_json.h"
#include "model/text.h"
#include "unit/error_matcher.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;

constexpr std::string_view kJobText = R"({
  "format": 1, "input": {"paths": ["data"]}, "label": {"column": "y"}, "features": ["x", "c"], "categorical": ["c"], "tree": {},
  "treatment": {"column": "t", "values": ["TRUE", 1.0]}})";

// Parses kJobText with an RFC 7396 merge patch, in which null removes a key.
Job parse_patched_job(std::string_view patch) {
  nlohmann::json document = parse_job_document(kJobText);
  document.merge_patch(parse_job_document(patch));
  return parse_job(document);
}

std::string create_cutoff_patch(std::string_view cutoff_patch, std::string_view other_members = "") {
  nlohmann::json cutoff = {{"name", "a"}, {"score", "s"}, {"select", "above"}, {"objective", "uplift"}};
  cutoff.merge_patch(nlohmann::json::parse(cutoff_patch));
  return fmt::format(R"({{{}"cutoffs": [{}]}})", other_members, cutoff.dump());
}

TEST(JobTest, FillsInDefaults) {
  const Job job = parse_patched_job(create_cutoff_patch("{}"));
  EXPECT_EQ(convert_settings_to_json(job.settings), nlohmann::json::parse(R"({
    "label": {"column": "y", "negative": "0", "positive": "1"}, "features": ["c", "x"], "min_treatment_rows": 10,
    "treatment": {"column": "t", "values": ["true", "1"], "check_balance": true}, "payoffs": [["0", "1"], ["0", "1"]],
    "tree": {"criterion": "euclidean", "max_depth": 6, "min_leaf_rows": 100, "min_z_score": "6"},
    "cutoffs": [{"name": "a", "score": "s", "select": "above", "objective": "uplift", "scope": "global",
                 "treatment": null, "min_selected_rows": 100, "min_selected_fraction": "0",
                 "max_selected_fraction": "1", "min_positive_rate": "0", "max_positive_rate": "1"}]})"));
  EXPECT_EQ(job.max_bins, 4096);
  EXPECT_THAT(job.columns, ElementsAre(JobColumn{"c", ColumnKind::kCategorical, true}, JobColumn{"s"},
                                       JobColumn{"x", ColumnKind::kNumeric, true}));
}

TEST(JobTest, DefaultsToFormat2) {
  const Settings settings = parse_patched_job(create_cutoff_patch("{}", R"("format": null,)")).settings;
  EXPECT_EQ(settings.format, 2);
  EXPECT_EQ(settings.tree->criterion, Criterion::kAuto);
  EXPECT_EQ(settings.tree->min_z_score, 2);
  EXPECT_EQ(settings.cutoffs[0].min_z_score, 4);
  EXPECT_EQ(parse_patched_job(R"({"format": 2, "tree": {"criterion": "kl"}})").settings.tree->min_z_score, 6);
}

TEST(JobTest, NormalizesMissingValuesAndResolvesWildcard) {
  const Job job = parse_patched_job(R"({"format": 2, "missing_values": {"*": ["TRUE", -999.0, " -999.00"], "c": []}})");
  EXPECT_THAT(job.settings.get_missing_values("x"), ElementsAre("-999", "true"));
  EXPECT_THAT(job.settings.get_missing_values("c"), ElementsAre());
  EXPECT_THAT(job.settings.get_missing_values("y"), ElementsAre());
}

TEST(JobTest, DefaultsToGiniWithoutTreatment) {
  EXPECT_EQ(parse_patched_job(R"({"treatment": null})").settings.tree->criterion, Criterion::kGini);
}

TEST(JobTest, ReadsPayoffsExactly) {
  const Job job = parse_patched_job(R"({"payoffs": {"True": {"negative": -0.45, "positive": "3/100"},
      "1.00": {"negative": 1e-7, "positive": 100000000000000000000001}}})");
  EXPECT_EQ(convert_settings_to_json(job.settings)["payoffs"].dump(),
            R"([["-9/20","3/100"],["1/10000000","100000000000000000000001"]])");
  EXPECT_EQ(job.settings.tree->criterion, Criterion::kPayoff);
}

TEST(JobTest, NamesJsonPathOfInvalidSetting) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"trees": {}})", "$.trees"},
      {R"({"format": 4})", "$.format"},
      {R"({"missing_values": {}})", "$.missing_values"},
      {R"({"tree": {"criterion": "auto"}})", "$.tree.criterion"},
      {R"({"tree": {"criterion": "interaction"}})", "$.tree.criterion"},
      {R"({"treatment": {"strata": "c"}})", "$.treatment.strata"},
      {create_cutoff_patch(R"({"min_z_score": 0})"), "$.cutoffs[0].min_z_score"},
      {create_cutoff_patch(R"({"rate_z_score": 0})"), "$.cutoffs[0].rate_z_score"},
      {R"({"format": 2, "missing_values": {"z": [1]}})", "$.missing_values.z"},
      {R"({"format": 2, "missing_values": {"x": [null]}})", "$.missing_values.x[0]"},
      {create_cutoff_patch(R"({"rate_z_score": -1})", R"("format": 2,)"), "$.cutoffs[0].rate_z_score"},
      {create_cutoff_patch(R"({"min_z_score": 1, "objective": "ks"})", R"("format": 2,)"), "$.cutoffs[0].min_z_score"},
      {R"({"label": null})", "$.label"},
      {R"({"label": {"negative": "1.0"}})", "$.label.negative"},
      {R"({"label": {"positive": " "}})", "$.label.positive"},
      {R"({"input": {"paths": []}})", "$.input.paths"},
      {R"({"input": {"paths": ["a", "a"]}})", "$.input.paths[1]"},
      {R"({"input": {"expected_row_count": -1}})", "$.input.expected_row_count"},
      {R"({"input": {"inventory": "../x"}})", "$.input.inventory"},
      {R"({"input": {"csv": {"delimiter": "ab"}}})", "$.input.csv.delimiter"},
      {R"({"input": {"filter": [{"column": "x", "op": "=", "value": 1}]}})", "$.input.filter[0].op"},
      {R"({"input": {"filter": [{"column": "x", "op": "<", "value": "700"}]}})", "$.input.filter[0].value"},
      {R"({"treatment": {"values": ["a"]}})", "$.treatment.values"},
      {R"({"treatment": {"values": [1, "1.0"]}})", "$.treatment.values[1]"},
      {R"({"treatment": {"column": "y"}})", "$.treatment.column"},
      {R"({"treatment": {"check_balance": 0}})", "$.treatment.check_balance"},
      {R"({"features": ["c", "y"]})", "$.features[1]"},
      {R"({"features": ["t"]})", "$.features[0]"},
      {R"({"features": ["c", "c"]})", "$.features[1]"},
      {R"({"features": []})", "$.tree"},
      {R"({"categorical": ["z"]})", "$.categorical[0]"},
      {R"({"max_bins": 1})", "$.max_bins"},
      {R"({"max_bins": 65536})", "$.max_bins"},
      {R"({"max_bins": 16, "manifest": "0"})", "$.max_bins"},
      {R"({"manifest": "0"})", "$.manifest"},
      {R"({"min_treatment_rows": 0})", "$.min_treatment_rows"},
      {R"({"payoffs": {"true": {"negative": 0, "positive": 1}}})", "$.payoffs.1"},
      {R"({"payoffs": {"no offer": {}}})", R"($.payoffs["no offer"])"},
      {R"({"payoffs": {"1": {}, "1.0": {}}})", R"($.payoffs["1.0"])"},
      {R"({"payoffs": {"true": {"negative": 1e31, "positive": 1}}})", "$.payoffs.true.negative"},
      {R"({"tree": {"max_depth": 21}})", "$.tree.max_depth"},
      {R"({"tree": {"min_leaf_rows": 1.5}})", "$.tree.min_leaf_rows"},
      {R"({"tree": {"min_z_score": -1}})", "$.tree.min_z_score"},
      {R"({"tree": {"min_z_score": 1e-31}})", "$.tree.min_z_score"},
      {R"({"tree": {"criterion": "kl"}, "treatment": null})", "$.tree.criterion"},
      {create_cutoff_patch(R"({"select": null})"), "$.cutoffs[0].select"},
      {create_cutoff_patch(R"({"score": "c"})"), "$.cutoffs[0].score"},
      {create_cutoff_patch(R"({"max_positive_rate": 1.5})"), "$.cutoffs[0].max_positive_rate"},
      {create_cutoff_patch(R"({"treatment": true})"), "$.cutoffs[0].treatment"},
      {create_cutoff_patch(R"({"treatment": 2})"), "$.cutoffs[0].treatment"},
      {create_cutoff_patch(R"({"treatment": 1, "objective": "ks"})"), "$.cutoffs[0].treatment"},
      {create_cutoff_patch(R"({"objective": "profit"})"), "$.cutoffs[0].objective"},
      {create_cutoff_patch(R"({"objective": "profit"})", R"("treatment": null,)"), "$.cutoffs[0].objective"},
      {create_cutoff_patch("{}", R"("treatment": null,)"), "$.cutoffs[0].objective"},
  };
  for (const auto& [patch, path] : cases)
    EXPECT_THAT([&] { parse_patched_job(patch); }, throws_error(ErrorKind::kRefused, " at " + path + ": ")) << patch;
}

TEST(JobTest, RejectsMalformedDocument) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"a": [0, {"b": 1, "b": 1}]})", "$.a[1].b: duplicate key"},
      {"{\n\"a\": }", "line 2"},
      {"\"\xff\"", "UTF-8"},
      {std::string("{}\0x", 4), "NUL"},
      {std::string(100000, '['), "levels of nesting"},
      {std::string(kMaxJobBytes + 1, ' '), "exceeds the limit"},
  };
  for (const auto& [text, reason] : cases)
    EXPECT_THAT([&] { parse_job_document(text); }, throws_error(ErrorKind::kRefused, reason));
}

TEST(JobTest, SkipsByteOrderMark) { EXPECT_EQ(parse_job_document("\xEF\xBB\xBF[1]").dump(), "[1]"); }

TEST(JobTest, ResolvesOnlyRelativePaths) {
  nlohmann::json document = parse_job_document(kJobText);
  document["input"]["paths"] = {"../a", "/b", "s3://c/d"};
  EXPECT_THAT(parse_job(resolve_input_paths(document, "/jobs")).input.paths,
              ElementsAre("/jobs/../a", "/b", "s3://c/d"));
}

TEST(JobTest, NormalizesOnlyBooleansAndIntegers) {
  EXPECT_EQ(normalize_class_text(" \tFaLSe "), "false");
  EXPECT_EQ(normalize_class_text("-01.00"), "-01");
  for (const char* text : {"1.", ".0", "+1.0", "1.50", "1.0.0", "-.0", "Yes", "a.0"})
    EXPECT_EQ(normalize_class_text(text), text);
}

TEST(FilterTest, ComparesPresentValuesAndRejectsMissingValues) {
  // Whether a smaller, equal, greater and missing value passes.
  const std::map<std::string, std::vector<bool>> cases = {
      {"==", {false, true, false, false}}, {"!=", {true, false, true, false}}, {"<", {true, false, false, false}},
      {"<=", {true, true, false, false}},  {">", {false, false, true, false}}, {">=", {false, true, true, false}}};
  for (const auto& [name, expected] : cases) {
    const Job job = parse_patched_job(fmt::format(R"({{"input": {{"filter": [
        {{"column": "a", "op": "{0}", "value": true}}, {{"column": "b", "op": "{0}", "value": " m "}}]}}}})",
                                                  name));
    std::vector<bool> numeric_results;
    std::vector<bool> text_results;
    for (const double value : {0.0F, 1.0F, HUGE_VALF, NAN})
      numeric_results.push_back(job.settings.filter[0].accepts_number(value));
    for (const char* value : {"Z", "m", "é", ""}) text_results.push_back(job.settings.filter[1].accepts_text(value));
    EXPECT_EQ(numeric_results, expected) << name;
    EXPECT_EQ(text_results, expected) << name;
  }
}

}  // namespace
}  // namespace exactsplit
