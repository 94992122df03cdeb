#include "render/sql_drift_check.h"

#include <fmt/ranges.h>

namespace exactsplit {
namespace {

// Follows check_distribution, compute_psi and compute_psi_noise_limit. The strata are weighted as in the rows.
constexpr std::string_view kDriftCheckFormat = R"((
  WITH combinations AS (
    SELECT {cells}, count(*) AS row_count
    FROM {rows} GROUP BY {positions}
  ), cells AS (
    SELECT {cell} AS cell, CAST(sum(row_count) AS {number_type}) AS row_count
    FROM (SELECT {cell_array} AS cell_indices, row_count FROM combinations) AS c, {distributions} AS d (distribution) GROUP BY 1
  ), weighted_cells AS (
    SELECT t.*, coalesce(row_count, 0) AS row_count, sum(row_count) OVER s / greatest(sum(training_count) OVER s, 1) AS weight
    FROM (VALUES
      {training_rows}
    ) AS t (cell, distribution, first_cell, category, training_count) LEFT JOIN cells ON cells.cell = t.cell
    WINDOW s AS (PARTITION BY first_cell)
  ), categories AS (
    SELECT distribution, sum(row_count) AS row_count, sum(weight * training_count) AS expected_count,
      sum(weight * weight * training_count) AS squared_weight
    FROM weighted_cells WHERE weight > 0 GROUP BY distribution, category
  ), totals AS (
    SELECT *, count(*) OVER d AS k, sum(row_count) OVER d AS n, sum(expected_count) OVER d AS expected_total,
      sum(row_count) OVER d * sum(row_count) OVER d / nullif(sum(squared_weight) OVER d, 0) AS m
    FROM categories WINDOW d AS (PARTITION BY distribution)
  ), shares AS (
    SELECT *, (row_count + {pseudocount}) / (n + k * {pseudocount}) AS p,
      (expected_count * m / n + {pseudocount}) / (expected_total * m / n + k * {pseudocount}) AS q
    FROM totals
  ), indices AS (
    SELECT distribution, n, sum((p - q) * ln(p / q)) AS psi, max({min_severe_psi} + (2 * k + 10) * (1 / n + 1 / m)) AS max_psi
    FROM shares GROUP BY distribution, n
  )
  SELECT coalesce(bool_and(CASE WHEN NOT {earlier_check} THEN false WHEN psi <= max_psi THEN true
    ELSE {error} END), true)
  FROM indices))";
constexpr std::string_view kMessageFormat =
    R"('the rows have severe drift: the stability index of ', {}, ' is ', round(CAST(psi AS DECIMAL(18, 6)), 3),
      ', and the limit for ', CAST(n AS BIGINT), ' rows is ', round(CAST(max_psi AS DECIMAL(18, 6)), 3),
      '; check that the columns have the units and codes of training, or export with --allow-drift')";

}  // namespace

SqlDriftCheck::SqlDriftCheck(const SqlDialect& dialect, std::span<const DecisionDistribution> training_distributions)
    : dialect_(dialect), first_cells_(training_distributions.size()) {
  for (size_t index = 0; index < training_distributions.size(); ++index) {
    for (const auto& [stratum, counts] : training_distributions[index]) {
      const size_t first_cell = first_cells_[index][stratum] = training_rows_.size();
      for (size_t offset = 0; offset < counts.size(); ++offset) {
        // The strata's selections are added up, but not their leaves.
        training_rows_.push_back(fmt::format("({}, {}, {}, {}, {})", first_cell + offset, index, first_cell,
                                             index == 0 ? first_cell + offset : offset,
                                             dialect.format_number(counts[offset])));
      }
    }
  }
}

size_t SqlDriftCheck::get_first_cell(size_t distribution_index, const std::optional<std::string>& stratum) const {
  const auto& first_cells = first_cells_.at(distribution_index);
  return first_cells.at(first_cells.contains(stratum) ? stratum : std::nullopt);
}

void SqlDriftCheck::add_distribution(std::string cell, std::string_view description) {
  cell_expressions_.push_back(std::move(cell));
  descriptions_.push_back(dialect_.format_text(description));
}

std::string SqlDriftCheck::format_check(std::string_view rows, std::string_view earlier_check) const {
  const SqlSyntax& syntax = dialect_.syntax;
  std::vector<std::string> names;
  std::vector<std::string> cells;
  std::vector<size_t> positions;
  std::string description = "CASE distribution";
  for (size_t index = 0; index < cell_expressions_.size(); ++index) {
    names.push_back(fmt::format("exactsplit_cell_{}", index));
    cells.push_back(fmt::format("{} AS {}", cell_expressions_[index], names.back()));
    positions.push_back(index + 1);
    description += fmt::format(" WHEN {} THEN {}", index, descriptions_[index]);
  }
  return fmt::format(
      kDriftCheckFormat, fmt::arg("cells", fmt::join(cells, ",\n      ")), fmt::arg("rows", rows),
      fmt::arg("positions", fmt::join(positions, ", ")), fmt::arg("number_type", syntax.number_type),
      fmt::arg("cell", fmt::format(fmt::runtime(syntax.element_format), "cell_indices", "distribution + 1")),
      fmt::arg("cell_array", fmt::format(fmt::runtime(syntax.array_format), fmt::join(names, ", "))),
      fmt::arg("distributions", fmt::format(fmt::runtime(syntax.range_format), names.size())),
      fmt::arg("training_rows", fmt::join(training_rows_, ",\n      ")), fmt::arg("pseudocount", kPsiPseudocount),
      fmt::arg("min_severe_psi", kMinSeverePsi), fmt::arg("earlier_check", earlier_check),
      fmt::arg("error", dialect_.format_error(fmt::format(kMessageFormat, description + " END"), "BOOLEAN")));
}

}  // namespace exactsplit
