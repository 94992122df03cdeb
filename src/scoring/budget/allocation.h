#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/policy.h"
#include "scoring/stratum.h"

// The options and the result of `constraints` (docs/budgets.md). Thread-safe.
namespace exactsplit {

// Bounds the number of leaves times their selections times the declared treatments.
inline constexpr size_t kMaxBudgetOptionCount = 16384;

// Rows of a leaf. The totals are over the treatments of its stratum.
struct BudgetSelection {
  std::optional<double> threshold;
  Totals totals;
  Totals events;  // Of its rows with an event. Used only with a rate column.
};

struct BudgetLeaf {
  const Stratum* stratum = nullptr;
  size_t node_index = 0;                    // In the policy's nodes.
  std::vector<BudgetSelection> selections;  // By ascending row count. The last is the whole leaf.
};

// Returns the events of a leaf if its selection gets a treatment whose rate exceeds the control's there by
// `rate_change`, rounded up. Training and evaluation share this estimator, so that they agree on the same rows.
double estimate_event_count(const Rational& leaf_size, const Rational& control_rate, const Rational& selection_size,
                            const Rational& rate_change);

// Returns G. Throws kRefused if the tree has too many leaves.
uint32_t compute_selection_group_count(const Settings& settings, size_t leaf_count);

// `leaves` are in the order of `nodes`. Throws kRefused if no assignment is found that meets the limits, or if a
// selection fails the balance check.
Allocation compute_allocation(const Settings& settings, std::span<const PolicyNode> nodes,
                              std::span<const BudgetLeaf> leaves);

// Returns whether the counts of policy.allocation give its values, usages and slacks, and meet the limits. The policy
// has passed the checks of its nodes, and `strata` are those of its roots.
bool is_allocation_consistent(const Policy& policy, StratumSpan strata);

}  // namespace exactsplit
