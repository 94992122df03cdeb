#include "protocol/reduction/coverage.h"

namespace exactsplit {

bool is_from_plan(const wire::Message& message, const Plan& plan) {
  return message.epoch() == plan.get_epoch() && message.plan_digest() == plan.get_digest();
}

bool is_from_round(const wire::Message& message, uint32_t round) { return message.round() == round; }

bool is_first_partial(const RangeSet& merged_ids, uint32_t partial_id) { return !merged_ids.contains(partial_id); }

bool are_rows_disjoint(const RangeSet& merged_rows, const RangeSet& added_rows) {
  return added_rows.compute_intersection(merged_rows).empty();
}

bool covers_all_rows(const RangeSet& merged_rows, const Plan& plan) {
  return merged_rows == RangeSet({0, plan.get_content().job().row_count()});
}

bool covers_grid_row(const RangeSet& merged_rows, const RangeSet& grid_row_input) {
  return grid_row_input.compute_difference(merged_rows).empty();
}

bool is_new_request(uint32_t last_request_id, uint32_t request_id) { return request_id > last_request_id; }

bool is_awaited_reply(uint32_t awaited_request_id, uint32_t request_id) { return request_id == awaited_request_id; }

bool fits_in_link_budget(uint64_t size_bytes, uint64_t budget_bytes) { return size_bytes <= budget_bytes; }

bool fits_in_merger_budget(uint64_t size_bytes, uint64_t budget_bytes) { return size_bytes <= budget_bytes; }

bool is_from_step(const wire::Message& message, StepToken step) {
  return message.step_index() == step.step_index && message.history_checksum() == step.history_checksum;
}

bool covers_all_tiles(const RangeSet& finished_tiles, const RangeSet& required_tiles) {
  return required_tiles.compute_difference(finished_tiles).empty();
}

}  // namespace exactsplit
