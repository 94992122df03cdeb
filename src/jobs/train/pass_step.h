#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "jobs/train/fixed_tree.h"
#include "jobs/train/histogram_step.h"
#include "scoring/stratum.h"

namespace exactsplit {

// What stays the same in all passes over one tree. The referenced objects must outlive the steps.
struct SearchInput {
  const BinSource& source;
  const Settings& settings;
  StratumSpan strata;
  ColumnSpan features;                    // In the order in which they are read.
  const FixedTree* fixed_tree = nullptr;  // Null in a search that ignores the fixed splits.

  [[nodiscard]] const Settings& get_node_settings(const TreeNode& node) const {
    return *strata[node.stratum_index].settings;
  }

  // Returns the index in settings.features, which breaks ties, of features[index].
  [[nodiscard]] uint32_t find_name_index(uint32_t index) const {
    return std::ranges::lower_bound(settings.features, features[index]->name) - settings.features.begin();
  }
};

struct PassInput {
  SearchInput search;
  TreePointer tree;
  std::vector<SiblingSet> sibling_sets;  // At least one.
};

struct PassOptions {
  std::string phase;
  ProgressRange progress;
  bool is_first_pass = false;  // Of the job's tree.
  bool checks_confounding = false;
  uint32_t ranked_depth = 0;                // The decision has the gain of every feature in the nodes above this depth.
  uint32_t runner_up_count = 0;             // A split entry has this many further features, and then no minimum gain.
  bool expects_refutation = false;          // Of a guessed split, after which another pass reads the rows.
  const ColumnSums* column_sums = nullptr;  // As in HistogramStepInput.
};

enum class PassEntryKind : uint32_t {
  kSplit = 1,     // By node index: the split entry (split_entry.h).
  kConfounding,   // By node index of the root: the confounding entry (confounding.h).
  kFeatureGains,  // By feature index: the result of encode_feature_gains.
};

struct PassKey {
  PassEntryKind kind = PassEntryKind::kSplit;
  uint32_t index = 0;

  static PassKey decode_key(uint64_t key) {
    return {static_cast<PassEntryKind>(key >> 32), static_cast<uint32_t>(key)};
  }
  [[nodiscard]] uint64_t encode_key() const { return static_cast<uint64_t>(kind) << 32 | index; }
};

// Returns the step that reads each feature once, and finds the best split of every searched node.
std::unique_ptr<Step> create_pass_step(const PassInput& input, PassOptions options);

}  // namespace exactsplit
