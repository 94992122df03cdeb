#pragma once

#include "common/range_set.h"
#include "protocol/core/actions.h"

namespace exactsplit {

// The checks on which exactness, progress and the memory bound rest. They have a translation unit of their own so that
// the simulator's mutation tests can link weakened versions, and show that each check is necessary.

// Plan check: `message` describes rows as `plan` assigns them.
bool is_from_plan(const wire::Message& message, const Plan& plan);

// Step check: `message` holds results of the step `step`, after the same decisions.
bool is_from_step(const wire::Message& message, StepToken step);

// Round check: `message` belongs to the round `round` of its step, whose partial sums and steal requests have ids of
// their own.
bool is_from_round(const wire::Message& message, uint32_t round);

// Row coverage: the sender's partial sum `partial_id` was not merged.
bool is_first_partial(const RangeSet& merged_ids, uint32_t partial_id);

// Row coverage: two partial sums share no row.
bool are_rows_disjoint(const RangeSet& merged_rows, const RangeSet& added_rows);

// Row coverage: a sum includes every row.
bool covers_all_rows(const RangeSet& merged_rows, const Plan& plan);

// Grid row coverage: a merger has the sums of all rows of its grid row, whichever members counted them.
bool covers_grid_row(const RangeSet& merged_rows, const RangeSet& grid_row_input);

// Request check: a victim has not answered the request, so that it gives no task in a reply that the thief ignores.
bool is_new_request(uint32_t last_request_id, uint32_t request_id);

// Reply check: a thief has not started the tasks of the reply.
bool is_awaited_reply(uint32_t awaited_request_id, uint32_t request_id);

// Memory checks: of the sums that a sender has sent to one merger without an offer, and of those a merger has accepted.
bool fits_in_link_budget(uint64_t size_bytes, uint64_t budget_bytes);
bool fits_in_merger_budget(uint64_t size_bytes, uint64_t budget_bytes);

// Tile coverage: the results of `finished_tiles` include every one of `required_tiles`.
bool covers_all_tiles(const RangeSet& finished_tiles, const RangeSet& required_tiles);

}  // namespace exactsplit
