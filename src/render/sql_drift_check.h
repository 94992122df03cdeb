#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "render/sql_dialect.h"

// The limit on the population stability index that `apply` and exported SQL share. Thread-safe.
namespace exactsplit {

inline constexpr double kMinSeverePsi = 0.25;   // The customary limit in credit scoring.
inline constexpr double kPsiPseudocount = 0.5;  // Keeps the logarithm of an empty category finite.

// By stratum: the rows of each of its leaves, in the order of the policy's nodes, or its selected and other rows.
using DecisionDistribution = std::map<std::optional<std::string>, std::vector<double>>;

// Numbers the counts of a policy's distributions, which are called cells, and compares them with a query's rows.
class SqlDriftCheck {
 public:
  // The first of `training_distributions` is that of the leaves. `dialect` must outlive the check.
  SqlDriftCheck(const SqlDialect& dialect, std::span<const DecisionDistribution> training_distributions);

  // Returns the index of the first cell of a distribution for the rows of `stratum`, which must have one.
  [[nodiscard]] size_t get_first_cell(size_t distribution_index, const std::optional<std::string>& stratum) const;

  // Adds the next distribution. `cell` is an expression for the index of a row's cell, or NULL.
  void add_distribution(std::string cell, std::string_view description);

  // Returns a scalar subquery over the relation `rows` that is true, or fails as check_severe_drift
  // (jobs/apply/drift_check.h) does. It evaluates `earlier_check` first. All distributions must have been added.
  [[nodiscard]] std::string format_check(std::string_view rows, std::string_view earlier_check) const;

 private:
  const SqlDialect& dialect_;
  std::vector<std::map<std::optional<std::string>, size_t>> first_cells_;
  std::vector<std::string> training_rows_;
  std::vector<std::string> cell_expressions_;
  std::vector<std::string> descriptions_;
};

}  // namespace exactsplit
