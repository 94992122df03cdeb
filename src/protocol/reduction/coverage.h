#pragma once

#include "common/range_set.h"
#include "protocol/membership/plan.h"

namespace exactsplit {

// The checks on which exactness rests. They have a translation unit of their own so that the simulator's mutation
// tests can link weakened versions, and show that each check is necessary.

// Plan check: `message` describes rows as `plan` assigns them.
bool is_from_plan(const wire::Message& message, const Plan& plan);

// Row coverage: no partial sum of the tile from `sender` was merged.
bool is_first_partial(const RangeSet& merged_senders, Slot sender);

// Row coverage: two partial sums share no row.
bool are_rows_disjoint(const RangeSet& merged_rows, const RangeSet& added_rows);

// Row coverage: a sum includes every row.
bool covers_all_rows(const RangeSet& merged_rows, const Plan& plan);

// Task check: the stolen task of `shard` has no result yet.
bool is_task_pending(const RangeSet& pending_rows, RowRange shard);

// Tile coverage: the results of `finished_tiles` include every one of `required_tiles`.
bool covers_all_tiles(const RangeSet& finished_tiles, const RangeSet& required_tiles);

}  // namespace exactsplit
