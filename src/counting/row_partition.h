#pragma once

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <unordered_map>
#include <vector>

#include "common/range_set.h"
#include "counting/bin_column.h"

namespace exactsplit {

// The bins that go to the left child. Numeric splits have first_bin = 0, categorical ones first_bin = last_bin.
struct BinSplit {
  uint16_t first_bin = 0;
  uint16_t last_bin = 0;  // Inclusive, and below the missing bin.
  bool is_missing_left = false;
};

// The positions of a shard in each leaf of a tree. The root has the id 1, and node i the children 2i and 2i + 1.
// Thread-safe, except that a node must not be read or copied while it is being split.
class RowPartition {
 public:
  // Puts all positions in the root.
  explicit RowPartition(size_t position_count);
  RowPartition(const RowPartition& other);

  // Moves the positions of the leaf `node_id` to its children, in time linear in their number.
  // `node_bins` has the bin of each element of get_positions(node_id).
  void split_node(uint32_t node_id, const BinSplit& split, std::span<const uint16_t> node_bins, uint32_t bin_count);

  // Returns the ascending positions of `node_id`, or none if it is not a leaf. Valid until the node is split.
  [[nodiscard]] std::span<const uint32_t> get_positions(uint32_t node_id) const;
  [[nodiscard]] size_t get_memory_size() const;

 private:
  [[nodiscard]] Range get_leaf_range(uint32_t node_id) const;

  std::vector<uint32_t> positions_;
  mutable std::mutex mutex_;
  std::unordered_map<uint32_t, Range> leaf_ranges_;  // Indices of positions_, for non-empty leaves. Guarded by mutex_.
};

}  // namespace exactsplit
