#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "scoring/budget/allocation.h"
#include "shard/bin_source.h"
#include "shard/tree.h"

namespace exactsplit {

// Counts what `constraints` need in a finished tree, in up to two steps (docs/budgets.md). The first counts the score
// and the rate column by leaf. The second splits each leaf on the rate column, and counts the score in the child with
// the events. Not thread-safe.
class BudgetBuilder {
 public:
  // `source`, `manifest` and `strata` must outlive the builder. Throws kRefused if the tree has too many leaves, or if
  // the edges of the rate column are not those of 0 and 1.
  BudgetBuilder(const BinSource& source, const Manifest& manifest, StratumSpan strata, TreePointer tree);

  // These return null if the job does not need the step.
  [[nodiscard]] std::unique_ptr<Step> create_selection_step(double progress) const;
  [[nodiscard]] std::unique_ptr<Step> create_event_step(double progress) const;

  // Throws kRefused if a cell of the rate column is missing.
  void apply_selection_decision(const ResultEntries& decision);
  void apply_event_decision(const ResultEntries& decision);

  // `nodes` are those of the tree. Throws as compute_allocation does.
  [[nodiscard]] Allocation build_allocation(std::span<const PolicyNode> nodes) const;

 private:
  const BinSource& source_;
  const Settings& settings_;
  TreePointer tree_;
  const ManifestColumn* score_ = nullptr;
  const ManifestColumn* rate_column_ = nullptr;
  uint32_t group_count_ = 0;
  std::vector<BudgetLeaf> leaves_;                 // In policy order.
  std::vector<uint32_t> node_indices_;             // In tree_, by leaf.
  std::vector<std::vector<uint32_t>> bin_counts_;  // By leaf: the selected bins of each selection with a threshold.
};

}  // namespace exactsplit
