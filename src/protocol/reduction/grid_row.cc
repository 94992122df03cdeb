#include "protocol/reduction/grid_row.h"

#include <algorithm>

namespace exactsplit {

GridRow::GridRow(const Plan& plan, Slot slot, const StepLayout& layout, const RowSlice& slice) : row_group_{slot} {
  for (const Slot other : plan.get_topology().list_grid_row(slot)) {
    const RangeSet& rows = member_rows_[other] = slice.select_rows(plan, other);
    input_.insert(rows);
  }
  const RowGroups& row_groups = plan.get_row_groups();
  if (std::ranges::any_of(layout.tiles, [&](const TileLayout& tile) {
        return row_groups.find_counting_member(slot, tile).has_value();
      })) {
    row_group_ = row_groups.list_members(slot);
  }
  for (const Slot member : row_group_) row_group_input_.insert(member_rows_.at(member));
}

bool GridRow::is_in_row_group(Slot slot) const { return std::ranges::binary_search(row_group_, slot); }

}  // namespace exactsplit
