#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "model/class_layout.h"
#include "model/settings.h"
#include "model/sums.h"

namespace exactsplit {

struct PolicySplit : SplitRule {
  double gain = 0;                     // round_to_double of the exact gain.
  std::optional<Criterion> criterion;  // Only under `auto`: the criterion that `gain` belongs to.
  bool is_fixed = false;
};

struct PolicyNode {
  uint32_t id = 1;  // The children are 2 * id (left) and 2 * id + 1.
  ClassCounts counts;
  uint32_t treatment = 0;  // Index in settings.treatment.values.
  std::optional<PolicySplit> split;
  std::optional<std::string> stratum;   // Present exactly if the job has strata. Ids start at 1 in each stratum.
  std::vector<PolicySplit> runner_ups;  // Printed only if lists_runner_ups.
  SumVector sums;

  [[nodiscard]] TotalsView get_totals() const { return {counts, sums}; }
};

enum class CutoffStatus { kSelected, kEmpty, kInfeasible };

std::string_view get_name(CutoffStatus status);

struct PolicyCutoff {
  std::string name;
  uint32_t node = 1;
  CutoffStatus status = CutoffStatus::kInfeasible;
  std::optional<double> threshold;     // Absent: "unbounded" if kSelected, else null.
  std::optional<uint32_t> treatment;   // Only in a selected uplift cutoff.
  ClassCounts counts;                  // Of the selected rows; zeros unless kSelected.
  double value = 0;                    // round_to_double of the exact value; printed as null if kInfeasible.
  std::optional<std::string> stratum;  // Absent if the cutoff was searched over all rows.
  SumVector sums;                      // Like `counts`.

  [[nodiscard]] TotalsView get_totals() const { return {counts, sums}; }
};

// The decision of one leaf under constraints. Its selected rows get `treatment`, and its other rows the control.
struct LeafAllocation {
  uint32_t treatment = 0;           // The control selects no rows.
  std::optional<double> threshold;  // On the score. Absent: all rows are selected.
  Totals selection;
  double value = 0;        // The selection's total payoff above the control's.
  double event_count = 0;  // The leaf's estimate for the rate column, if there is one.
};

struct LimitResult {
  double usage = 0;
  double slack = 0;
  double shadow_price = 0;
};

// The result of settings.constraints. It replaces the treatments of the leaves.
struct Allocation {
  std::vector<LeafAllocation> leaves;  // By index in Policy::nodes. The element of a node with a split is unused.
  std::vector<LimitResult> limits;     // In job order.
  double value = 0;
  double bound = 0;
  double gap = 0;
};

struct Policy {
  std::string manifest;  // Manifest::compute_digest(job.columns).
  uint64_t row_count = 0;
  uint64_t filtered_row_count = 0;  // Printed only if settings.filter is not empty.
  Settings settings;
  std::vector<PolicyNode> nodes;         // By stratum and id.
  std::vector<PolicyCutoff> cutoffs;     // In job order, then by stratum and node.
  std::optional<Allocation> allocation;  // Present exactly if settings.constraints is.

  // Returns null if there is no such node. Takes O(log nodes) time.
  [[nodiscard]] const PolicyNode* find_node(uint32_t id,
                                            const std::optional<std::string>& stratum = std::nullopt) const;
  // Returns the root of each stratum, or the only root.
  [[nodiscard]] std::vector<const PolicyNode*> list_roots() const;
};

inline bool lists_runner_ups(const Settings& settings, uint32_t node_id) {
  return settings.tree && settings.tree->runner_up_count > 0 && node_id >> settings.tree->max_depth == 0;
}

// Returns whether `cutoff` has its own results in each stratum, if the job has strata.
inline bool is_searched_by_stratum(const CutoffSettings& cutoff) {
  return cutoff.scope == Scope::kLeaf || cutoff.objective == Objective::kUplift;
}

// Returns ` of stratum "TEXT"` for a message, or the empty string without a stratum.
std::string format_stratum_suffix(const std::optional<std::string>& stratum);

// Returns one pair [negative count, positive count] for each treatment.
nlohmann::json convert_counts_to_pairs(CountSpan counts);

// Returns the policy bytes: canonical JSON and one newline. Their SHA-256 is the policy's digest.
Bytes encode_policy(const Policy& policy);

// The inverse of encode_policy; any JSON layout is accepted. Checks that the nodes form a tree and that the cutoffs
// match the settings. Throws kRefused with the JSON path.
Policy parse_policy(ByteView bytes);

}  // namespace exactsplit
