#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "histogram/row_order.h"
#include "histogram/row_partition.h"

namespace exactsplit {

// The positions of each (class, node) pair for a batch of nodes. Build it once and count every feature with it.
// "List order" is by class, then by index in `node_ids`, then by position. Immutable. Refers to none of its arguments.
class RowLists {
 public:
  // `node_ids` are distinct leaves of `partition`. Takes about 2 ns and at most 6 bytes for each listed position.
  RowLists(const RowOrder& order, const RowPartition& partition, std::span<const uint32_t> node_ids);

  [[nodiscard]] size_t get_position_count() const;
  // Returns the shard's input row of each listed position, in list order.
  [[nodiscard]] std::vector<uint32_t> list_input_rows(const RowOrder& order) const;
  [[nodiscard]] size_t get_memory_size() const;
};

}  // namespace exactsplit
