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
    const bool can_share = !plan.get_content().has_crashed_reader() && plan.get_member(slot).reads_all_rows() &&
                           plan.get_member(other).reads_all_rows();
    if (other == slot || (can_share && topology.find_first_team_slot(other, team_size) == first_slot))
      members_.push_back(other);
  }
}

bool Team::contains(Slot slot) const { return std::ranges::binary_search(members_, slot); }

// Groups rotate among the members. In a regular grid, a member gets the groups that it merges, whose sums are not sent.
Slot Team::find_counting_member(uint32_t group_index) const {
  const uint32_t stride = members_.size() > 1 ? members_[1] - members_[0] : 1;
  const uint64_t position = uint64_t{group_index} + (members_.size() * stride - members_[0] % stride);
  return members_[(position / stride + position % stride) % members_.size()];
}

std::optional<Slot> Team::find_assigned_member(uint64_t row) const {
  for (const auto& [slot, rows] : member_rows_) {
    if (rows.contains(row)) return slot;
  }
  return std::nullopt;
}

}  // namespace exactsplit
