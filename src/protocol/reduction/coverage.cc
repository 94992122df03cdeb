#include "protocol/reduction/coverage.h"

namespace exactsplit {

bool is_from_plan(const wire::Message& message, const Plan& plan) {
  return message.epoch() == plan.get_epoch() && message.plan_digest() == plan.get_digest();
}

bool is_first_partial(const RangeSet& merged_senders, Slot sender) { return !merged_senders.contains(sender); }

bool are_rows_disjoint(const RangeSet& merged_rows, const RangeSet& added_rows) {
  return added_rows.compute_intersection(merged_rows).empty();
}

bool covers_all_rows(const RangeSet& merged_rows, const Plan& plan) {
  return merged_rows == RangeSet({0, plan.get_content().job().row_count()});
}

bool is_task_pending(const RangeSet& pending_rows, RowRange shard) { return pending_rows.contains(shard.begin); }

bool covers_all_tiles(const RangeSet& finished_tiles, const RangeSet& required_tiles) {
  return required_tiles.compute_difference(finished_tiles).empty();
}

}  // namespace exactsplit
