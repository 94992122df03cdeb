#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>
#include <string>
#include <vector>

namespace exactsplit {

// Decides which columns become the features of a drafted job. Not thread-safe.
class FeatureSelection {
 public:
  // `description` is the result of a "describe" job. `reserved` are the label and treatment columns. Throws kRefused if
  // the input lacks one of the `excluded` or `categorical` columns.
  FeatureSelection(const nlohmann::json& description, const std::set<std::string>& reserved,
                   const std::vector<std::string>& excluded, const std::vector<std::string>& categorical);

  // Returns the columns whose type is usable.
  [[nodiscard]] const std::vector<std::string>& get_candidates() const { return candidates_; }

  // Adds "features" and "categorical" to `job`. `profile` is the result of a "profile" job over the candidates.
  void add_features(const nlohmann::json& profile, nlohmann::ordered_json& job);

  // Returns one line for each column that is no feature, with the reason.
  [[nodiscard]] std::string describe_skipped_columns() const;

 private:
  std::vector<std::string> candidates_;
  std::set<std::string> text_columns_;
  std::set<std::string> requested_categorical_;
  std::map<std::string, std::string> skip_reasons_;
};

}  // namespace exactsplit
