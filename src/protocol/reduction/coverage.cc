#include "protocol/reduction/coverage.h"

namespace exactsplit {

bool is_from_plan(const wire::Message& message, const Plan& plan) {
  return message.epoch() == plan.get_epoch() && message.plan_digest() == plan.get_digest();
}

bool are_rows_disjoint(const RangeSet& merged_slots, const RangeSet& added_slots) {
  return added_slots.compute_intersection(merged_slots).empty();
}

bool covers_all_rows(const RangeSet& merged_slots, const Plan& plan) {
  return merged_slots == plan.get_topology().get_member_set();
}

bool covers_all_tiles(const RangeSet& finished_tiles, const RangeSet& required_tiles) {
  return required_tiles.compute_difference(finished_tiles).empty();
}

}  // namespace exactsplit
