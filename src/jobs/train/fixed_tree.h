#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "scoring/stratum.h"
#include "shard/bin_source.h"
#include "shard/tree.h"
#include "step/summary_step.h"

namespace exactsplit {

class ShardRouter;

// The nodes of tree.fixed_splits. One step counts them all, and reads only the features of their splits. Const methods
// are thread-safe.
class FixedTree {
 public:
  // `source`, `manifest` and `strata` must outlive the tree. Throws kRefused for an unknown stratum or edge.
  FixedTree(const BinSource& source, const Manifest& manifest, StratumSpan strata, TreePointer roots);

  // Returns null if no split is fixed.
  [[nodiscard]] std::unique_ptr<Step> create_step(double progress) const;
  // Throws kRefused for the first invalid split.
  void apply_decision(const ResultEntries& decision);

  // Returns the tree whose leaves are searched first: that of the fixed splits or, if they need runner-ups, the roots.
  [[nodiscard]] const TreePointer& get_initial_tree() const;

  // These take a node of any tree that has the fixed splits above it.
  [[nodiscard]] bool contains_node(const TreeNode& node) const;
  // Returns nothing for a free node or a fixed leaf.
  [[nodiscard]] std::optional<LeafSplit> find_split(const TreeNode& node, uint32_t node_index) const;

 private:
  // Returns the class counts of each node of tree_, which are 0 except in leaves, and then any sums.
  [[nodiscard]] std::vector<uint64_t> count_leaves(ShardRouter& router, RowRange shard) const;
  void check_split(const TreeNode& node) const;

  const BinSource& source_;
  const Settings& settings_;
  StratumSpan strata_;
  TreePointer roots_;
  std::vector<LeafSplit> splits_;  // As Tree::extend_tree takes them.
  TreePointer tree_;               // Below the roots, its counts are empty until apply_decision.
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> node_indices_;  // By stratum index and id.
};

}  // namespace exactsplit
