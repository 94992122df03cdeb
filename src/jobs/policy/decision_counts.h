#pragma once

#include <span>
#include <vector>

#include "jobs/policy/policy_router.h"
#include "scoring/class_counts.h"

namespace exactsplit {

// Adds `counts` to `sums`, which may be empty.
void accumulate_counts(CountSpan counts, ClassCounts& sums);

// The rows that get each decision of a policy, by class. Rows without labels have one class.
struct DecisionCounts {
  // Computes `scopes` and `total`. `router` is that of `policy`.
  DecisionCounts(const Policy& policy, const PolicyRouter& router, std::vector<ClassCounts> leaf_counts,
                 std::vector<ClassCounts> selection_counts);

  std::vector<ClassCounts> leaves;      // By index in policy.nodes. A node with a split has zeros.
  std::vector<ClassCounts> selections;  // By index in policy.cutoffs.
  std::vector<ClassCounts> scopes;      // By index in policy.cutoffs.
  ClassCounts total;

  bool operator==(const DecisionCounts&) const = default;
};

// Returns counts of one class for fractional row counts. `sizes` are those of policy.nodes, and then those of the
// selections of policy.cutoffs. A selection keeps its share of its rounded scope, and so never exceeds it.
DecisionCounts round_decision_sizes(const Policy& policy, const PolicyRouter& router, std::span<const Rational> sizes);

// Returns the counts that the policy records, or with a weight column those of TrainingRowCounter.
DecisionCounts get_training_counts(const Policy& policy, const PolicyRouter& router);

}  // namespace exactsplit
