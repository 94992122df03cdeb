#pragma once

#include <memory>
#include <span>

#include "jobs/freeze/column_freezer.h"

namespace exactsplit {

struct ActiveColumn {
  uint32_t column_index = 0;  // In storage order. It is the key of the column's entry in the decision.
  std::unique_ptr<ColumnFreezer> freezer;
};

// Returns the step that runs one round of each of `columns`, which must outlive it. It adds the tiles to `layout`.
std::unique_ptr<Step> create_freeze_step(const JobContext& context, std::span<const ActiveColumn> columns,
                                         uint32_t first_group_index, StepLayout layout);

}  // namespace exactsplit
