#include "cli/init/feature_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/cells/formatted_number.h"
#include "jobs/inspect/column_statistics.h"
#include "jobs/inspect/repeated_rows.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

bool contains_name(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

[[noreturn]] void throw_unreadable_numbers(const std::vector<ColumnStatistics>& columns) {
  constexpr size_t kMaxListedValueCount = 4;
  std::string message = "cannot draft a job: numeric columns have values that are not numbers";
  std::vector<std::string> formatted_numbers;
  std::set<std::string> units;
  for (const ColumnStatistics& column : columns) {
    message += fmt::format(
        "\n  {}: {} of {} values, such as {}", format_name(column.name), column.text_count,
        column.text_count + column.number_count,
        fmt::join(column.text_examples | std::views::take(kMaxListedValueCount) | std::views::transform(quote_text),
                  ", "));
    if (const std::string unit = column.find_unit(); !unit.empty() && column.list_formatted_numbers().empty()) {
      units.insert(unit);
      for (std::string text : column.text_examples)
        formatted_numbers.push_back(text.erase(text.find(unit), unit.size()));
    }
    std::ranges::copy(column.list_formatted_numbers(), std::back_inserter(formatted_numbers));
  }
  if (auto format = suggest_number_format(formatted_numbers); format && !formatted_numbers.empty()) {
    format->symbols.insert(format->symbols.end(), units.begin(), units.end());
    message += fmt::format("\nif that is the number format of the CSV files, pass --csv '{}'",
                           encode_csv_syntax({*format}).dump());
  }
  throw_refused(
      "{}\npass --missing VALUE for a text that means a missing value, or else --categorical COLUMN or "
      "--exclude COLUMN",
      message);
}

// Returns whether the rows are about one for each combination of the label, the treatment and the other columns, as
// after a GROUP BY. `combination_count` includes the values of `column`.
bool resembles_group_size(const ColumnStatistics& column, double combination_count, uint64_t row_count) {
  constexpr double kMinFilledShare = 0.9;
  const double filled_share =
      static_cast<double>(row_count) * static_cast<double>(column.distinct_count) / combination_count;
  return column.may_count_rows(row_count) && filled_share >= kMinFilledShare && filled_share <= 1;
}

[[noreturn]] void throw_unusable_strata(const std::string& name, std::string_view content) {
  throw_refused(
      "cannot use --strata {}: it holds {}. A policy refuses rows of a new stratum, such as a later date; select a "
      "period of constant allocation with --filter instead",
      quote_text(name), content);
}

}  // namespace

FeatureSelection::FeatureSelection(const nlohmann::json& description, const std::set<std::string>& reserved,
                                   FeatureOptions options)
    : options_(std::move(options)) {
  std::set<std::string> absent_names;
  for (const auto* names :
       {&options_.excluded_columns, &options_.after_columns, &options_.included_columns, &options_.categorical_columns})
    absent_names.insert(names->begin(), names->end());
  for (const nlohmann::json& column : description.at("columns")) {
    const std::string name = column.at("name");
    absent_names.erase(name);
    if (reserved.contains(name)) continue;
    if (contains_name(options_.after_columns, name)) {
      skip_reasons_[name] = "--after names it";
    } else if (name.empty()) {
      skip_reasons_[name] = "it has no name";
    } else if (column.at("type") == "unsupported") {
      if (name == options_.strata_column) throw_unusable_strata(name, "dates or another unsupported type");
      const bool has_dates = column.at("has_dates");
      skip_reasons_[name] = has_dates ? "it holds dates" : "its type is unsupported";
      if (has_dates && column.at("file_count") == description.at("file_count")) {
        candidates_.push_back(name);
        date_typed_columns_.insert(name);
      }
    } else if (column.at("file_count") != description.at("file_count")) {
      skip_reasons_[name] = "a file lacks it or has it twice";
    } else {
      candidates_.push_back(name);
      if (column.at("has_leading_zeros")) zero_padded_columns_.insert(name);
    }
    if (contains_name(options_.excluded_columns, name))
      skip_reasons_[name] = "--exclude or an equality in the filter names it";
  }
  if (!absent_names.empty())
    throw_refused("the input has no column {}; names are case-sensitive", quote_text(*absent_names.begin()));
}

void FeatureSelection::add_features(const nlohmann::json& profile, nlohmann::ordered_json& job) {
  std::vector<ColumnStatistics> unreadable_columns;
  std::vector<ColumnStatistics> possible_identifiers;
  double stratum_agreement = 0;
  std::vector<ColumnStatistics> columns = parse_column_statistics(profile);
  const bool has_height = std::ranges::any_of(columns, &ColumnStatistics::has_height_name);
  double combination_count = kLabelCount * (job.contains("treatment") ? job["treatment"]["values"].size() : 1);
  for (const ColumnStatistics& column : columns) combination_count *= std::max<double>(1, column.distinct_count);
  for (ColumnStatistics& column : columns) {
    column.has_leading_zeros |= zero_padded_columns_.contains(column.name);
    column.has_date_type = date_typed_columns_.contains(column.name);
    column.remove_missing_values(options_.missing_values);
    if (column.name == options_.strata_column) {
      if (column.has_dates()) throw_unusable_strata(column.name, "dates");
      stratum_agreement = column.repetition.treatment_agreement;
      continue;
    }
    const bool is_excluded = contains_name(options_.excluded_columns, column.name);
    // Excluding an identifier does not make its rows independent. An excluded quantity may record the treatment.
    if (!is_excluded || !column.is_quantity()) possible_identifiers.push_back(column);
    if (is_excluded) continue;
    const uint64_t row_count = profile.at("row_count");
    const bool has_defect = !column.find_defect(row_count).empty();
    const bool may_be_weight = column.resembles_row_weight(row_count, has_height) ||
                               resembles_group_size(column, combination_count, row_count);
    if (!has_defect && may_be_weight && !contains_name(options_.included_columns, column.name) &&
        !contains_name(options_.categorical_columns, column.name)) {
      throw_refused(
          "cannot draft a job: column {} resembles a sampling weight or a count of rows, but a job counts every row "
          "once, so its rates "
          "would be those of the sample; pass --weight if it is one, --exclude to accept that, "
          "--after if the column records an outcome, or --include if it is a feature",
          quote_text(column.name));
    }
    if (std::string reason = find_skip_reason(column, row_count); !reason.empty()) {
      skip_reasons_[column.name] = std::move(reason);
      // A job would be refused for a record of the outcome. An evaluation asks for its declaration instead.
      if (!has_defect && !column.nearly_determines_label()) check_columns_.insert(column.name);
      continue;
    }
    if (column.invalid_text_count > 0) {
      throw_refused(R"(cannot draft a job: column {} is not UTF-8; pass --exclude, or )"
                    R"(--csv '{{"encoding":NAME}}' with a name such as "windows-1252")",
                    quote_text(column.name));
    }
    job["features"].push_back(column.name);
    if (contains_name(options_.categorical_columns, column.name) || column.is_categorical()) {
      job["categorical"].push_back(column.name);
    } else if (column.text_count > 0) {
      unreadable_columns.push_back(column);
    }
  }
  if (!unreadable_columns.empty()) throw_unreadable_numbers(unreadable_columns);
  // Training would refuse these columns.
  for (const ColumnStatistics& column : possible_identifiers) {
    if (options_.has_independent_rows && shows_dependent_rows(column, stratum_agreement))
      check_columns_.erase(column.name);
  }
  if (job.contains("treatment") && !check_columns_.empty()) job["treatment"]["check_columns"] = check_columns_;
  if (!options_.has_independent_rows && options_.subject_column.empty())
    check_independent_rows(possible_identifiers, stratum_agreement);
}

std::string FeatureSelection::find_skip_reason(const ColumnStatistics& column, uint64_t row_count) const {
  if (column.has_date_type) return skip_reasons_.at(column.name);
  if (column.name == options_.subject_column) return "--subject names it";
  if (contains_name(options_.categorical_columns, column.name)) return "";
  std::string defect = column.find_defect(row_count);
  if (!defect.empty() || contains_name(options_.included_columns, column.name)) return defect;
  const std::string reason = column.find_exclusion_reason(row_count);
  return reason.empty() ? "" : reason + "; --include keeps it";
}

std::string FeatureSelection::describe_skipped_columns() const {
  std::string text;
  for (const auto& [name, reason] : skip_reasons_) text += fmt::format("skipped {}: {}\n", format_name(name), reason);
  return text;
}

}  // namespace exactsplit
