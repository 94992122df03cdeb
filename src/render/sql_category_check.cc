#include "render/sql_category_check.h"

#include <fmt/ranges.h>

#include <map>
#include <vector>

#include "scoring/policy/training_rows.h"

namespace exactsplit {
namespace {

// The rows that have a split's category are those of its left child whose cell is not missing.
constexpr std::string_view kCategoryCheckFormat = R"((
  WITH leaves AS (
    SELECT {stratum} AS stratum, exactsplit_leaf AS id, count(*) AS row_count, {cell_counts} AS cell_counts
    FROM {rows} GROUP BY {leaf_keys}
  ), ancestors AS (
    SELECT stratum, {parent_id} AS id, ({child_id}) % 2 = 0 AS is_left, row_count, cell_counts
    FROM leaves, {shifts} AS shifts (shift)
  ), splits AS (
    SELECT s.*, sum(a.row_count) AS row_count, sum({left_count}) AS left_count,
      sum({match_count}) AS match_count
    FROM (VALUES
      {splits}
    ) AS s (stratum, id, feature_index, category_index, feature, category, training_left_count, training_count)
    JOIN ancestors AS a USING (stratum, id) GROUP BY {split_keys}
  )
  SELECT coalesce(bool_and(CASE
    WHEN category_index IN (SELECT category_index FROM splits WHERE match_count > 0)
      OR 2 * left_count * training_count >= training_left_count * row_count
      OR {pooled_likelihood}
        - {likelihood}
        - {training_likelihood} > {max_log_probability} THEN true
    ELSE {error} END), true)
  FROM splits))";
constexpr std::string_view kMessage =
    R"('column ', feature, ' has the category "', category, '" in none of the ', row_count,
      ' rows of node ', id, '; write the column as in training, or export with --allow-drift')";

std::string format_log_likelihood(std::string_view left_count, std::string_view row_count) {
  return fmt::format("({0} * ln(greatest({0}, 1) / {1}) + ({1} - {0}) * ln(greatest({1} - {0}, 1) / {1}))", left_count,
                     row_count);
}

}  // namespace

std::string format_sql_category_check(const SqlDialect& dialect, const Policy& policy, std::string_view rows,
                                      std::string_view stratum,
                                      const std::function<std::string(const std::string&)>& get_text_column) {
  const SqlSyntax& syntax = dialect.syntax;
  std::map<std::string, size_t> feature_indices;
  std::map<std::pair<std::string, std::string>, size_t> category_indices;
  std::vector<std::string> cell_counts;
  std::vector<std::string> splits;
  const TrainingRowCounter counter(policy);
  for (const PolicyNode& node : policy.nodes) {
    if (!node.split || !node.split->category) continue;
    const std::string& feature = node.split->feature;
    const auto [feature_index, is_new] = feature_indices.emplace(feature, feature_indices.size());
    if (is_new) cell_counts.push_back(fmt::format("count({})", get_text_column(feature)));
    const auto category_index =
        category_indices.emplace(std::pair(feature, *node.split->category), category_indices.size()).first;
    const auto [left_count, row_count] = counter.count_split_rows(node);
    splits.push_back(fmt::format(
        "({}, {}, {}, {}, {}, {}, {}::{}, {}::{})", dialect.format_text(node.stratum.value_or("")), node.id,
        feature_index->second, category_index->second, dialect.format_text(feature),
        dialect.format_text(*node.split->category), left_count, syntax.number_type, row_count, syntax.number_type));
  }
  if (splits.empty()) return "";
  const std::string cell_count =
      fmt::format(fmt::runtime(syntax.element_format), "a.cell_counts", "s.feature_index + 1");
  return fmt::format(
      kCategoryCheckFormat, fmt::arg("stratum", stratum),
      fmt::arg("cell_counts", fmt::format(fmt::runtime(syntax.array_format), fmt::join(cell_counts, ", "))),
      fmt::arg("leaf_keys", syntax.has_group_by_all ? "ALL" : "1, 2"),
      fmt::arg("split_keys", syntax.has_group_by_all ? "ALL" : "1, 2, 3, 4, 5, 6, 7, 8"),
      fmt::arg("left_count", dialect.format_if("a.is_left", "a.row_count", "0")),
      fmt::arg("match_count", dialect.format_if("a.is_left", cell_count, "0")),
      fmt::arg("error", dialect.format_error(kMessage, "BOOLEAN")), fmt::arg("rows", rows),
      fmt::arg("parent_id", fmt::format(fmt::runtime(syntax.shift_format), "id", "(shift + 1)")),
      fmt::arg("child_id", fmt::format(fmt::runtime(syntax.shift_format), "id", "shift")),
      fmt::arg("shifts", fmt::format(fmt::runtime(syntax.range_format), kMaxTreeDepth)),
      fmt::arg("splits", fmt::join(splits, ",\n      ")),
      fmt::arg("pooled_likelihood",
               format_log_likelihood("(left_count + training_left_count)", "(row_count + training_count)")),
      fmt::arg("likelihood", format_log_likelihood("left_count", "row_count")),
      fmt::arg("training_likelihood", format_log_likelihood("training_left_count", "training_count")),
      fmt::arg("max_log_probability", fmt::format("ln({} / {})", kMaxFalseRefusalProbability, splits.size())));
}

}  // namespace exactsplit
