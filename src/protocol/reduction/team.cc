#include "protocol/reduction/team.h"

#include <algorithm>

namespace exactsplit {

Team::Team(const Plan& plan, Slot slot, uint32_t team_size) {
  const Topology& topology = plan.get_topology();
  const Slot first_slot = topology.find_first_team_slot(slot, team_size);
  for (const Slot other : topology.list_grid_row(slot)) {
    RangeSet& rows = member_rows_[other];
    for (const RowRange& range : plan.list_rows(other)) rows.insert(range);
    grid_row_input_.insert(rows);
    const bool can_share = plan.get_member(slot).reads_all_rows() && plan.get_member(other).reads_all_rows();
    if (other == slot || (can_share && topology.find_first_team_slot(other, team_size) == first_slot))
      members_.push_back(other);
  }
}

bool Team::contains(Slot slot) const { return std::ranges::binary_search(members_, slot); }

Slot Team::find_counting_member(uint32_t group_index) const { return members_[group_index % members_.size()]; }

std::optional<Slot> Team::find_assigned_member(uint64_t row) const {
  for (const auto& [slot, rows] : member_rows_) {
    if (rows.contains(row)) return slot;
  }
  return std::nullopt;
}

}  // namespace exactsplit
