#pragma once

#include <cmath>
#include <span>

#include "protocol/core/row_groups.h"

namespace exactsplit {

// One slot of a row group.
struct ColumnHolder {
  double speed = 0;                           // In any unit. 0 if the slot is vacant, or its member must hold nothing.
  ColumnGroupSet previous_groups;             // Those that it holds in the previous plan.
  ColumnGroupSet stored_groups;               // It has their blocks of the row group's rows.
  double max_column_count = 0;                // Up to which it takes second copies.
  double max_stored_column_count = HUGE_VAL;  // Beyond which it would fetch blocks that it cannot keep.
  bool takes_cold_groups = true;              // It may hold groups whose blocks it lacks.
  bool keeps_warm_groups = false;             // They move only to another holder that has their blocks.
};

// Deals column groups out to `holders`, of which at least one has a speed, so that the last one finishes early. Byte i
// of `group_sizes` is the column count of group i. A group stays with its blocks unless moving it saves time although
// they must be built again, and else has the same offset in all row groups. The last groups, whose tiles run last, get
// a second holder as far as there is room. A group that nobody may hold has no holder, and is counted by rows.
// `aligned_holders` is empty, or has the holders of another row group, which are preferred among those with the blocks.
// With `deals_runs`, a holder's new groups are adjacent, so that it reads them from S3 in one range.
wire::RowGroup assign_column_groups(std::string_view group_sizes, std::span<const ColumnHolder> holders,
                                    std::string_view aligned_holders, bool deals_runs = false);

}  // namespace exactsplit
