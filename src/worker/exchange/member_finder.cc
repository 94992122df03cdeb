#include "worker/exchange/member_finder.h"

#include <vector>

namespace exactsplit {

MemberFinder create_member_finder(const PlanPointer& plan, Slot own_slot) {
  return [plan, own_slot](const RequestTarget& target) -> std::optional<WorkerIdentity> {
    std::vector<Slot> slots = target.column_group ? plan->list_holders(target.shard.begin, *target.column_group)
                                                  : std::vector{plan->find_row_member(target.shard.begin)};
    std::erase(slots, own_slot);
    if (target.holder_index >= slots.size()) return std::nullopt;
    return plan->get_identity(slots[target.holder_index]);
  };
}

}  // namespace exactsplit
