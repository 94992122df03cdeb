#pragma once

#include <map>

#include "protocol/placement/grid_arrangement.h"
#include "protocol/placement/row_assignment.h"

// The rows of a plan whose row groups have several members.
namespace exactsplit {

using RowHoldersBySlot = std::map<Slot, RowHolder*>;

// Divides the rows among the row groups of `grid`, which keep their cached rows as far as possible, and then each
// group's among its `holders`. Returns the rows that no holder can read.
RangeSet assign_row_groups(uint64_t row_count, const Grid& grid, std::span<const uint64_t> stripe_bounds,
                           const RowHoldersBySlot& holders);

// Gives the shards of `previous` to `holders`, which have the rows of their slots unless they are new. A whole row
// group has the state and the blocks of each shard, so no shard is cut, and as few as possible change groups. Returns
// false and changes nothing if no holder can read a whole shard, or the shards are too large to balance the groups.
bool assign_whole_shards(const Plan& previous, const RowHoldersBySlot& holders);

}  // namespace exactsplit
