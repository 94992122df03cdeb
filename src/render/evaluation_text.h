#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "model/policy.h"
#include "render/text_table.h"

// An evaluation as plain text, and the parts of it that the HTML report shares. Thread-safe.
namespace exactsplit {

struct EvaluationView {
  const Policy& policy;
  const nlohmann::json& result;                // Of an "evaluate" job for `policy`.
  const std::vector<FilterCondition>& filter;  // Of the evaluated rows.

  [[nodiscard]] bool has_treatments() const { return policy.settings.get_treatment_count() > 1; }
  // Returns whether the rows have an outcome, weights or propensities, so that their counts give no rates.
  [[nodiscard]] bool has_sums() const;
  [[nodiscard]] bool has_qini_curves() const;
};

// These two take {"estimate", "lower", "upper"}, and return "-" for null.
std::string format_estimate(const nlohmann::json& interval);
std::string format_bounds(const nlohmann::json& interval);

// Returns text such as "5000 rows with holdout == 1 (20000 filtered out)".
std::string describe_evaluated_rows(const EvaluationView& evaluation);
// Returns a predicate of the rows, such as "match the training counts, so the estimates are optimistic".
std::string describe_training_overlap(const std::string& overlap);
bool has_default_payoffs(const Settings& settings);
// Returns "positive rate" for the default payoffs, and otherwise "mean payoff".
std::string describe_value_unit(const Settings& settings, const nlohmann::json& result);
// Returns the sentences that name the "roles" of a result.
std::string describe_roles(const nlohmann::json& roles);
// Returns "met", or the constraints that a cutoff or a point of its curve violates.
std::string describe_violations(const nlohmann::json& selection);

// Returns its name, followed by " where tested" if a stratum lacked it in training.
std::string describe_best_single_treatment(const EvaluationView& evaluation);
// Returns the value of the policy beside those of the control, the best single treatment and the uplift cutoffs.
TextTable build_value_table(const EvaluationView& evaluation);

TextTable build_cutoff_table(const EvaluationView& evaluation);
// Formats the "share" of a leaf or a cutoff of a result with sums, or a sum of them.
std::string format_share(double share);

// Returns the output of `evaluate`. Its only control characters are the line ends.
std::string render_evaluation_text(const EvaluationView& evaluation);

}  // namespace exactsplit
