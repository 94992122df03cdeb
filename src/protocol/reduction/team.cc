#include "protocol/reduction/team.h"

#include <algorithm>

namespace exactsplit {

Team::Team(const Plan& plan, Slot slot, uint32_t team_size) {
  const auto slot_count = static_cast<uint32_t>(plan.get_content().slots_size());
  const uint32_t side_length = compute_side_length(plan.get_content().radix(), slot_count);
  const Slot first_slot = slot - slot % side_length;
  const uint32_t row_length = std::min(side_length, slot_count - first_slot);
  const uint32_t team_count = (row_length + team_size - 1) / team_size;
  const auto get_team_index = [=](Slot member) { return (member - first_slot) * team_count / row_length; };
  for (Slot other = first_slot; other < first_slot + row_length; ++other) {
    if (plan.get_member(other).incarnation() == 0) continue;
    RangeSet& rows = member_rows_[other];
    for (const RowRange& range : plan.list_rows(other)) rows.insert(range);
    grid_row_input_.insert(rows);
    const bool can_share = plan.get_member(slot).reads_all_rows() && plan.get_member(other).reads_all_rows();
    if (other == slot || (can_share && get_team_index(other) == get_team_index(slot))) members_.push_back(other);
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
