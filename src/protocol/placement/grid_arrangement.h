#pragma once

#include <vector>

#include "protocol/placement/plan_request.h"

namespace exactsplit {

// The members of a new plan in their slots.
struct Grid {
  std::vector<const PlanCandidate*> slots;  // Null is a vacancy.
  uint32_t width = 1;                       // Of a row group.
  uint32_t row_length = 0;                  // 0 at width 1.
  bool keeps_slots = false;                 // It has the shape of the previous plan, whose members have not moved.
  std::vector<RangeSet> cached_rows;        // By row group: those of which its members have blocks. Empty at width 1.
};

// Survivors keep their slots and new members fill vacancies, unless the grid would overflow or be half empty. In a new
// grid, workers with blocks of the same rows form a row group, whatever their addresses, if that shape is the fastest.
Grid arrange_grid(const PlanRequest& request, std::vector<const PlanCandidate*> members, uint32_t radix);

// Returns the column groups of which `candidate` has reported blocks, if they are mostly those of `rows`.
ColumnGroupSet find_reported_column_groups(const PlanCandidate& candidate, const RangeSet& rows);

}  // namespace exactsplit
