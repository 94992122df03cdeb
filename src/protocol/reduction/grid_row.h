#pragma once

#include <map>
#include <vector>

#include "protocol/reduction/row_slice.h"

namespace exactsplit {

// One member's grid row, and the members in it that share their rows with that member in a step. All of its
// rows are within one round's slice. Immutable.
class GridRow {
 public:
  GridRow(const Plan& plan, Slot slot, const StepLayout& layout, const RowSlice& slice);

  // Returns the member's row group, or only the member if no tile of the step has a holder there. Ascending.
  [[nodiscard]] const std::vector<Slot>& get_row_group() const { return row_group_; }
  [[nodiscard]] bool is_in_row_group(Slot slot) const;
  [[nodiscard]] const RangeSet& get_row_group_input() const { return row_group_input_; }

  [[nodiscard]] bool contains(Slot slot) const { return member_rows_.contains(slot); }
  // Returns the input rows of the grid row's members.
  [[nodiscard]] const RangeSet& get_input() const { return input_; }
  // Requires contains.
  [[nodiscard]] const RangeSet& get_member_rows(Slot slot) const { return member_rows_.at(slot); }

 private:
  std::vector<Slot> row_group_;
  RangeSet row_group_input_;
  std::map<Slot, RangeSet> member_rows_;  // For each member of the grid row.
  RangeSet input_;
};

}  // namespace exactsplit
