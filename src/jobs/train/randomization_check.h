#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "scoring/stratum.h"
#include "shard/bin_source.h"
#include "shard/tree.h"

namespace exactsplit {

// Refuses a job whose counts show that its treatments were not assigned at random. The error is the same however many
// passes grow the tree. Not thread-safe.
class RandomizationCheck {
 public:
  // The arguments must outlive the check.
  RandomizationCheck(const BinSource& source, StratumSpan strata) : source_(source), strata_(strata) {}

  // Returns the step that checks `columns` for confounding at the roots, or null if there is nothing to check.
  [[nodiscard]] std::unique_ptr<Step> create_confounding_step(const TreePointer& tree,
                                                              std::vector<const ManifestColumn*> columns,
                                                              double progress) const;
  void apply_confounding_decision(const ResultEntries& decision);
  // Takes the confounding entries of a pass.
  void apply_pass_decision(const ResultEntries& decision);

  // Throws kRefused for the worst confounding column of the first stratum that has one, or else for the first split
  // above `complete_depth`, by depth, stratum and id, that fails the balance check.
  void check_tree(const Tree& tree, uint32_t complete_depth);

 private:
  void add_confounding_entry(uint32_t root_index, const Bytes& entry);

  const BinSource& source_;
  StratumSpan strata_;
  std::map<uint32_t, Bytes> confounding_entries_;  // By node index of the root.
  uint32_t checked_depth_ = 0;
};

}  // namespace exactsplit
