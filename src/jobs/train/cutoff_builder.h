#pragma once

#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "shard/bin_source.h"
#include "shard/tree.h"

namespace exactsplit {

// Searches the job's cutoffs in a finished tree, in one step for each scope. Not thread-safe.
class CutoffBuilder {
 public:
  // `source` and `manifest` must outlive the builder.
  CutoffBuilder(const BinSource& source, const Manifest& manifest, TreePointer tree);

  // Returns null if the job has no cutoff of `scope`.
  [[nodiscard]] std::unique_ptr<Step> create_step(Scope scope, double progress) const;

  // Throws kRefused if a cutoff fails the balance check.
  void apply_decision(const ResultEntries& decision);

  [[nodiscard]] std::vector<PolicyCutoff> list_cutoffs() const;

 private:
  const BinSource& source_;
  const Settings& settings_;
  const Manifest& manifest_;
  TreePointer tree_;
  std::vector<uint32_t> policy_order_;        // Of the node indices.
  std::vector<uint32_t> policy_indices_;      // The inverse of policy_order_.
  std::map<uint64_t, PolicyCutoff> cutoffs_;  // By cutoff index in the high half, then the node's policy index.
};

}  // namespace exactsplit
