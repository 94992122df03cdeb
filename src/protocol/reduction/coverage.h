#pragma once

#include "common/range_set.h"
#include "protocol/membership/plan.h"

namespace exactsplit {

// The checks on which exactness rests. They have a translation unit of their own so that the simulator's mutation
// tests can link weakened versions, and show that each check is necessary.

// Plan check: `message` describes rows as `plan` assigns them.
bool is_from_plan(const wire::Message& message, const Plan& plan);

// Row coverage: partial sums over the two sets of slots share no row.
bool are_rows_disjoint(const RangeSet& merged_slots, const RangeSet& added_slots);

// Row coverage: a sum over `merged_slots` includes every row.
bool covers_all_rows(const RangeSet& merged_slots, const Plan& plan);

// Tile coverage: the results of `finished_tiles` include every one of `required_tiles`.
bool covers_all_tiles(const RangeSet& finished_tiles, const RangeSet& required_tiles);

}  // namespace exactsplit
