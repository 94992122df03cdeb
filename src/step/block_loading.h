#pragma once

#include <cstdint>

#include "input/cells/column_read.h"

namespace exactsplit {

// A second base class of a Step whose tiles count blocks, which may be built before the tiles run. Thread-safe.
class BlockLoading {
 public:
  virtual ~BlockLoading() = default;

  // Returns whether load_block may keep what the tile reads.
  [[nodiscard]] virtual bool can_load_blocks(uint32_t tile_index) const = 0;

  // Makes `read`, the part in one stripe of a result of Step::list_reads, and keeps its block for the tile. Returns
  // false instead if there is no room. Throws as Step::compute_partial does.
  [[nodiscard]] virtual bool load_block(uint32_t tile_index, RowRange shard, const ColumnRead& read) const = 0;
};

}  // namespace exactsplit
