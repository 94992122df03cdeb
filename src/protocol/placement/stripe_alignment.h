#pragma once

#include <span>

#include "protocol/placement/row_assignment.h"

// Blocks are cut at stripes, so a shard of whole stripes finds them whatever the plan that built them. `stripe_bounds`
// are the ascending first rows of the stripes, and may be empty.
namespace exactsplit {

// Moves each bound between the rows of two holders to the nearest stripe, if that is within `max_shift_rows` and the
// holder that gains the rows can read them.
void snap_to_stripes(std::span<RowHolder> holders, std::span<const uint64_t> stripe_bounds, uint64_t max_shift_rows);

// Cuts each range of more than `shard_rows` at stripes, so that Plan::list_shards cuts only inside larger stripes.
void cut_at_stripes(RowHolder& holder, std::span<const uint64_t> stripe_bounds, uint64_t shard_rows);

}  // namespace exactsplit
