#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "jobs/train/level_step.h"
#include "scoring/split.h"

namespace exactsplit {

// Grows the tree by a level step and, if screening leaves features that may win, a refinement step for each level. Its
// nodes are a pure function of the decisions. Not thread-safe.
class TreeBuilder {
 public:
  // The referenced arguments must outlive the builder. `counter` receives the splits of each level.
  TreeBuilder(const JobContext& context, const Manifest& manifest, NodeCounter& counter,
              const ShardFingerprints& fingerprints, const ClassCounts& root_counts);

  // Returns the step that checks for confounding those columns that the root level does not count, or null. It must
  // precede all other steps.
  std::unique_ptr<Step> create_confounding_step(ColumnSpan columns, ProgressRange progress) const;
  // Throws kRefused for a confounding column, unless the root level has further columns to check.
  void apply_confounding_decision(const ResultEntries& decision);

  // Returns the next step, or null if no leaf can be split.
  std::unique_ptr<Step> create_step(ProgressRange progress);

  // Returns whether `decision` completes a level, whose nodes are then split. Throws kRefused for a confounding
  // column, or if a split fails the balance check.
  bool apply_decision(const ResultEntries& decision);

  // Returns a copy of the nodes with the gain of each split, which takes exact arithmetic.
  [[nodiscard]] std::vector<PolicyNode> build_policy_nodes() const;

  // Returns the nodes by id, without gains.
  [[nodiscard]] const std::vector<PolicyNode>& get_nodes() const { return nodes_; }
  // Throws kInternal if there is no such node.
  [[nodiscard]] const PolicyNode& get_node(uint64_t node_id) const { return nodes_[find_node_index(node_id)]; }
  // Returns the number of complete levels.
  [[nodiscard]] uint32_t get_level_count() const { return depth_; }

 private:
  [[nodiscard]] uint64_t compute_min_retained_rows() const;
  [[nodiscard]] bool is_retained(const PolicyNode& node) const;
  [[nodiscard]] size_t find_node_index(uint64_t node_id) const;
  [[nodiscard]] LevelNode describe_node(const PolicyNode& node) const;
  [[nodiscard]] std::vector<SiblingSet> list_sibling_sets() const;
  [[nodiscard]] bool has_root_level() const;
  void check_confounding() const;
  void split_level();
  NodeSplit split_node(uint32_t node_id, Split split);

  const JobContext& context_;
  const Settings& settings_;
  NodeCounter& counter_;
  const ShardFingerprints& fingerprints_;
  std::vector<const ManifestColumn*> features_;
  FeatureScreening screening_;
  RefinementPlan refinement_plan_;  // Not empty if the next step is a refinement step.
  ResultEntries winners_;           // The best kSplit and kConfounding entries of the current level so far.
  uint32_t level_step_count_ = 1;   // Of the latest level.
  uint64_t min_retained_rows_ = 0;  // For the nodes at depth_.
  uint64_t parent_min_retained_rows_ = 0;
  std::vector<PolicyNode> nodes_;
  size_t level_begin_ = 0;  // Index in nodes_ of the first node at depth_.
  uint32_t depth_ = 0;
  std::unique_ptr<ParentHistograms> parents_;   // Of the nodes at depth_ - 1.
  std::unique_ptr<ParentHistograms> retained_;  // Of the nodes at depth_.
};

}  // namespace exactsplit
