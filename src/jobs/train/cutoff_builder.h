#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "scoring/stratum.h"
#include "shard/bin_source.h"
#include "shard/tree.h"

namespace exactsplit {

// The rows of one cutoff result. Without strata, kRoot replaces kAllRows.
enum class SearchScope { kAllRows, kRoot, kLeaf };

// Searches the job's cutoffs in a finished tree, in one step for each scope. Not thread-safe.
class CutoffBuilder {
 public:
  // `source`, `manifest` and `strata` must outlive the builder.
  CutoffBuilder(const BinSource& source, const Manifest& manifest, StratumSpan strata, TreePointer tree);

  // This step precedes that of create_step. Returns null unless a cutoff of `scope` needs sampling weights.
  [[nodiscard]] std::unique_ptr<Step> create_fraction_step(SearchScope scope, double progress) const;
  void apply_fraction_decision(const ResultEntries& decision);

  // Returns null if the job has no cutoff of `scope`.
  [[nodiscard]] std::unique_ptr<Step> create_step(SearchScope scope, double progress) const;

  // Throws kRefused if a cutoff fails the balance check.
  void apply_decision(const ResultEntries& decision);

  [[nodiscard]] std::vector<PolicyCutoff> list_cutoffs() const;

 private:
  // The rows of one cutoff result, and the histogram of its score.
  struct CutoffInput;
  // Returns the step that stores evaluate(input) for each result of the cutoffs in `scope` that `is_included` accepts.
  [[nodiscard]] std::unique_ptr<Step> create_score_step(const BinSource& source, SearchScope scope, double progress,
                                                        const std::function<bool(const CutoffSettings&)>& is_included,
                                                        std::function<Bytes(const CutoffInput&)> evaluate) const;
  [[nodiscard]] SearchScope get_search_scope(const CutoffSettings& cutoff) const;
  [[nodiscard]] const Stratum& get_stratum(SearchScope scope, const TreeNode& node) const;

  const BinSource& source_;
  const Settings& settings_;
  const Manifest& manifest_;
  StratumSpan strata_;
  TreePointer tree_;
  TreePointer pooled_tree_;  // One root with the rows of all strata.
  Stratum pooled_stratum_;
  std::vector<uint32_t> policy_order_;        // Of the node indices.
  std::vector<uint32_t> policy_indices_;      // The inverse of policy_order_.
  std::map<uint64_t, PolicyCutoff> cutoffs_;  // By cutoff index in the high half, then the node's policy index.
  JobContext sampling_context_;
  std::optional<BinSource> sampling_source_;    // Its histograms sum k. Absent unless a cutoff needs them.
  std::map<uint64_t, Range> row_count_ranges_;  // From find_fraction_range, with the keys of cutoffs_.
};

}  // namespace exactsplit
