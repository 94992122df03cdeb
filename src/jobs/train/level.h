#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "jobs/train/tile_plan.h"
#include "model/policy.h"
#include "shard/node_counter.h"

// What the steps of one tree level share: their input, and the keys of their results.
namespace exactsplit {

struct LevelNode {
  const PolicyNode* node = nullptr;
  uint64_t row_count = 0;
  bool is_searched = false;  // False if the node has no valid split, and is only counted to derive its sibling.
  bool is_retained = false;  // Owners keep its histograms for the next level.
};

// One or two children of the same parent, or the root.
struct SiblingSet {
  LevelNode first;
  std::optional<LevelNode> second;  // Is searched, and has at least as many rows as `first`.
  bool is_parent_retained = false;  // Then an owner with state derives `second` as the parent minus `first`.

  [[nodiscard]] bool is_second_derived(bool has_parents) const { return second && is_parent_retained && has_parents; }
  [[nodiscard]] bool is_first_counted(bool has_parents) const {
    return first.is_searched || is_second_derived(has_parents);
  }
  [[nodiscard]] NodeSetSize get_size() const {
    return second ? NodeSetSize{2, first.row_count + second->row_count} : NodeSetSize{1, first.row_count};
  }
};

// The referenced objects must outlive a step that uses it.
struct LevelInput {
  const JobContext& context;
  const NodeCounter& counter;
  ColumnSpan features;
  uint32_t depth = 0;

  [[nodiscard]] std::string get_phase() const { return fmt::format("level {}", depth); }
};

enum class LevelEntryKind : uint32_t {
  kSplit,          // By node id: the encoded best split of the features that were counted in all their bins.
  kFeatureBounds,  // By node id: the encoded FeatureBounds of the features that were counted in coarse bins.
  kFrequentBins,   // By feature index, at the root: the result of encode_frequent_bins, unless that is empty.
  kConfounding,    // Index 0, at the root: the result of create_confounding_entry for the worst column, if any.
};

struct LevelKey {
  LevelEntryKind kind = LevelEntryKind::kSplit;
  uint32_t index = 0;

  static LevelKey decode_key(uint64_t key) {
    return {static_cast<LevelEntryKind>(key >> 32), static_cast<uint32_t>(key)};
  }
  [[nodiscard]] uint64_t encode_key() const { return static_cast<uint64_t>(kind) << 32 | index; }
};

}  // namespace exactsplit
