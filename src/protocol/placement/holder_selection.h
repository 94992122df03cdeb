#pragma once

#include "protocol/placement/grid_arrangement.h"

namespace exactsplit {

// Begins the description of a task's failure on the local files of another member, which sends heartbeats.
inline constexpr std::string_view kTransferFailurePrefix = "cannot count another member's rows: ";

// Writes the row groups of `grid` to `plan`, whose slots have their rows. A row group has no holders, so that each
// member counts its own rows, after a reader has crashed, or if too few members can get all of its blocks.
void write_row_groups(const PlanRequest& request, const Grid& grid, wire::Plan& plan);

// In a plan by rows, exempts the members from merging that need much longer for their rows than most others.
void select_merging_members(const PlanRequest& request, const Grid& grid, wire::Plan& plan);

}  // namespace exactsplit
