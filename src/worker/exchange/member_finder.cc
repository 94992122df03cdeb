#include "worker/exchange/member_finder.h"

#include <map>
#include <utility>

namespace exactsplit {

MemberFinder create_member_finder(const PlanPointer& plan, Slot own_slot) {
  std::map<uint64_t, Slot> slots_by_end_row;
  for (Slot slot = 0; std::cmp_less(slot, plan->get_content().slots_size()); ++slot) {
    for (const RowRange rows : plan->list_rows(slot)) slots_by_end_row[rows.end] = slot;
  }
  return [plan, own_slot, slots_by_end_row = std::move(slots_by_end_row)](
             const RequestTarget& target) -> std::optional<WorkerIdentity> {
    const auto entry = slots_by_end_row.upper_bound(target.shard.begin);
    if (entry == slots_by_end_row.end() || target.column_group || entry->second == own_slot) return std::nullopt;
    return plan->get_identity(entry->second);
  };
}

}  // namespace exactsplit
