#include "cli/init/category_check.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "cli/client/job_client.h"
#include "common/canonical_json.h"
#include "input/cells/value_text.h"
#include "model/category_spelling.h"
#include "model/cell_rules.h"
#include "model/job.h"
#include "model/manifest_encoding.h"
#include "model/null_tokens.h"

namespace exactsplit {
namespace {

bool has_fraction_and_text(std::span<const std::string> categories) {
  const auto is_fraction = [](const std::string& text) {
    return text.find('.') != std::string::npos && parse_spelled_number(text);
  };
  return std::ranges::any_of(categories, is_fraction) &&
         !std::ranges::all_of(categories, [](const std::string& text) { return parse_number(text).has_value(); });
}

Manifest freeze_features(ClusterClient& client, const nlohmann::json& job) {
  const nlohmann::json status = run_job(client, {.kind = "freeze", .job = job});
  return decode_manifest(fetch_encoded_manifest(client, status.at("details").at("manifest")));
}

// Returns whether the type text leaves the rows of `job` and the categories of its undeclared `column` as they are.
// That type compares by bytes, tells 2 from 2.0, and refuses a stored number.
bool is_unchanged_as_text(ClusterClient& client, nlohmann::json job, const Settings& settings,
                          const ManifestColumn& column) {
  const auto depends_on_type = [&](const FilterCondition& condition) {
    const bool is_equality = condition.comparison == Comparison::kEqual ||
                             condition.comparison == Comparison::kNotEqual || condition.comparison == Comparison::kIn;
    return condition.column == column.name && (condition.is_numeric || !is_equality);
  };
  if (std::ranges::any_of(settings.filter, depends_on_type)) return false;
  job["types"][column.name] = "text";
  try {
    const Manifest manifest = freeze_features(client, job);
    return std::ranges::find(manifest.columns, column.name, &ManifestColumn::name)->categories.size() ==
           column.categories.size();
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused || error.get_cause() == ErrorCause::kMemoryLimit) throw;
    return false;
  }
}

}  // namespace

void check_distinct_spellings(std::span<const std::string> values, std::string_view column_description,
                              std::string_view alternative, TypeKind type) {
  std::multimap<std::string, std::string_view> values_by_alias;  // Variants have the same alias.
  for (const std::string& value : values) {
    const CategorySpelling spelling(value, type);
    const auto [first, last] = values_by_alias.equal_range(spelling.alias);
    for (const auto& [alias, other_value] : std::ranges::subrange(first, last)) {
      if (!spelling.is_variant_of(CategorySpelling(other_value, type))) continue;
      throw_refused("{} has both {:?} and {:?}, which may be one value; correct the rows, or {} if they differ",
                    column_description, other_value, value, alternative);
    }
    values_by_alias.emplace(spelling.alias, value);
  }
}

CategoryFindings check_categories(ClusterClient& client, nlohmann::json job, bool checks_spellings) {
  const nlohmann::json::json_pointer strata("/treatment/strata");
  if (job.contains(strata)) job["categorical"].push_back(job.at(strata));
  if (!job.contains("categorical")) return {};
  job["features"] = job.at("categorical");
  const Manifest manifest = freeze_features(client, job);
  const Settings settings = parse_job(job).settings;
  CategoryFindings findings;
  for (ManifestColumn column : manifest.columns) {
    const TypeKind type = settings.get_type(column.name).kind;
    if (type == TypeKind::kUndeclared) {
      check_unambiguous_categories(column.name, column.categories);
      if (has_fraction_and_text(column.categories) && is_unchanged_as_text(client, job, settings, column))
        findings.text_columns.push_back(column.name);
    }
    if (!checks_spellings) continue;
    // A filter or a stratum may name the token.
    const auto is_on_column = [&](const nlohmann::json& condition) { return condition.at("column") == column.name; };
    if (job.value(strata, "") != column.name &&
        std::ranges::none_of(job.at("input").value("filter", nlohmann::json::array()), is_on_column)) {
      for (const std::string_view token : kNullTokens) {
        if (std::erase(column.categories, token) > 0) findings.null_tokens[column.name].emplace_back(token);
      }
    }
    check_distinct_spellings(column.categories, "column " + quote_text(column.name), "pass --distinct-spellings", type);
  }
  return findings;
}

}  // namespace exactsplit
