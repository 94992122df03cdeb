#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

namespace exactsplit {

struct ColumnStatistics;

// What the user says about the columns.
struct FeatureOptions {
  std::vector<std::string> excluded_columns;
  std::vector<std::string> after_columns;  // Recorded after the treatment.
  std::vector<std::string> included_columns;
  std::vector<std::string> categorical_columns;
  std::vector<std::string> missing_values;  // Normalized texts.
  std::string strata_column;
  std::string subject_column;
  bool has_independent_rows = false;
};

// Decides which columns become the features of a drafted job. Not thread-safe.
class FeatureSelection {
 public:
  // `description` is the result of a "describe" job. `reserved` are the label and treatment columns. Throws kRefused if
  // the input lacks a column that `options` names, or if the strata have an unusable type.
  FeatureSelection(const nlohmann::json& description, const std::set<std::string>& reserved, FeatureOptions options);

  // Returns the columns to profile: those of a usable or a date type, even if excluded, and the strata. It omits
  // after_columns.
  [[nodiscard]] const std::vector<std::string>& get_candidates() const { return candidates_; }

  // Adds "features", "categorical" and treatment.check_columns to `job`. Those are the skipped columns, so whether a
  // column is checked does not depend on its name. `profile` is the result of a "profile" job
  // over the candidates. Throws kRefused if a numeric feature has values that the job could not read, for row weights,
  // for dates as strata, and if the rows are not independent.
  void add_features(const nlohmann::json& profile, nlohmann::ordered_json& job);

  // Returns one line for each column that is no feature, with the reason.
  [[nodiscard]] std::string describe_skipped_columns() const;

 private:
  // Returns the empty string for a feature.
  [[nodiscard]] std::string find_skip_reason(const ColumnStatistics& column, uint64_t row_count) const;

  FeatureOptions options_;
  std::vector<std::string> candidates_;
  std::set<std::string> zero_padded_columns_;
  std::set<std::string> date_typed_columns_;
  std::set<std::string> check_columns_;
  std::map<std::string, std::string> skip_reasons_;
};

}  // namespace exactsplit
