#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "jobs/train/pass_step.h"
#include "scoring/split/split.h"

namespace exactsplit {

// Grows the exact tree of some features over some rows, one pass at a time. A pass searches the frontier, and the
// nodes that a guess puts below it. It accepts a node's winner if every guessed split above the node has won too. Its
// state is a pure function of the guesses and decisions. Not thread-safe.
class TreeGrower {
 public:
  // Grows below `leaves` of `tree`, down to `max_depth`.
  TreeGrower(const SearchInput& search, uint32_t max_depth, TreePointer tree, std::span<const uint32_t> leaves);

  // Returns the splits so far.
  [[nodiscard]] const TreePointer& get_tree() const { return tree_; }
  // Returns the runner-ups so far. Those of one node are in their order.
  [[nodiscard]] const std::vector<LeafSplit>& get_runner_ups() const { return runner_ups_; }
  // Returns the ascending indices of the leaves that may still be split.
  [[nodiscard]] const std::vector<uint32_t>& get_frontier() const { return frontier_; }

  // Returns the least depth of the frontier, or else max_depth. All nodes above it are final.
  [[nodiscard]] uint32_t get_complete_depth() const;

  // Returns the next pass. The frontier is not empty, and `guess` is get_tree() or extends it below the frontier.
  std::unique_ptr<Step> create_pass(TreePointer guess, PassOptions options);
  // Returns the indices of the nodes that it has split.
  std::vector<uint32_t> apply_decision(const ResultEntries& decision);

  // Returns the rows that the latest pass counts if owners have cached only the leaves of the previous one.
  [[nodiscard]] uint64_t get_counted_row_count() const { return counted_row_count_; }

 private:
  [[nodiscard]] bool is_searched(const TreeNode& node) const;
  [[nodiscard]] bool is_fixed(const TreeNode& node) const;
  [[nodiscard]] uint64_t count_pass_rows(const Tree& guess, std::span<const SiblingSet> sibling_sets) const;
  [[nodiscard]] std::vector<SiblingSet> list_sibling_sets(const Tree& guess) const;
  void add_subtree(const Tree& guess, uint32_t node_index, SiblingSet& siblings) const;
  // A stratum that cannot be split still needs the confounding check.
  void add_unsearched_roots(std::vector<SiblingSet>& sibling_sets) const;
  [[nodiscard]] LeafSplit convert_split(uint32_t node_index, Split split) const;
  // Records the runner-ups in the node's split entry, and returns its fixed or winning split.
  std::optional<LeafSplit> decide_node(const TreeNode& node, uint32_t node_index, ByteView entry);

  SearchInput search_;
  std::vector<const ManifestColumn*> features_by_name_;  // Null for a feature that is not searched.
  uint32_t max_depth_;
  TreePointer tree_;
  std::vector<uint32_t> frontier_;
  std::vector<LeafSplit> runner_ups_;
  TreePointer guess_;
  uint32_t runner_up_count_ = 0;  // Of the current pass.
  uint64_t counted_row_count_ = 0;
};

}  // namespace exactsplit
