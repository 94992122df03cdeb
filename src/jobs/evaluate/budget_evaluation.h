#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "jobs/evaluate/moment_evaluation.h"

namespace exactsplit {

// Evaluates the decisions of a policy with constraints (docs/budgets.md#evaluation). Const methods are thread-safe.
class BudgetEvaluation {
 public:
  // `settings` are those of `policy` with the roles of the rows. Both must outlive this object. Unless
  // `reads_rate_column`, a rate limit gets no usage.
  BudgetEvaluation(const Policy& policy, const Settings& settings, bool reads_rate_column);

  // Returns counters that may be summed over shards. Call it after the validation step.
  [[nodiscard]] Counters count_shard(const JobContext& context, const PolicyRouter& router, RowRange shard) const;

  // Takes the sums of those counters. Throws kRefused if rows lack the rate column's value, or, with propensities, if
  // a leaf or a pool has no row that got its treatment.
  void set_counters(const Counters& counters, const VarianceFactors& factors);

  // Throws kRefused if the treatment is confounded with the selections of a stratum's leaves.
  void check_balance() const;

  // Replaces the member "value" of the evaluation of the policy's tree, and adds the limits and each leaf's decision.
  void extend_evaluation(nlohmann::json& evaluation) const;

 private:
  [[nodiscard]] size_t get_group_count() const { return 2 * policy_.nodes.size(); }
  [[nodiscard]] size_t get_counter_count() const;
  [[nodiscard]] nlohmann::json describe_values(const Settings& settings, std::span<const AssignedRows> groups,
                                               const GroupMoments& total) const;
  [[nodiscard]] nlohmann::json describe_leaf(size_t node_index) const;
  void check_decision_support() const;
  // Sets limit["interval"], and returns the estimate, if there is one.
  std::optional<Rational> estimate_event_rate(nlohmann::json& limit) const;
  void add_stability(nlohmann::json& evaluation) const;
  void add_limits(nlohmann::json& evaluation) const;

  const Policy& policy_;
  const Settings& settings_;
  std::optional<std::string> rate_column_;
  // For each of policy.nodes: the rows that get the control, and those that get another treatment.
  std::vector<AssignedRows> groups_;
  GroupMoments total_;                      // Of groups_.
  std::vector<AssignedRows> event_groups_;  // The same, with the rate column in place of the label or the amount.
};

}  // namespace exactsplit
