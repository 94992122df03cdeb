#pragma once

#include <map>
#include <optional>
#include <string>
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

// Returns the counts that the policy records.
DecisionCounts get_training_counts(const Policy& policy, const PolicyRouter& router);

// Counts the training rows of a node or selection with `totals`. With a weight column, they are the share of the
// policy's row_count that the weights give it, so that they can be compared with rows that are not sampled.
class TrainingRowCounter {
 public:
  explicit TrainingRowCounter(const Policy& policy);
  [[nodiscard]] ClassCounts count_training_rows(TotalsView totals, const std::optional<std::string>& stratum) const;

 private:
  std::map<std::optional<std::string>, Rational> rows_per_weight_;  // By stratum. Empty without a weight column.
};

}  // namespace exactsplit
