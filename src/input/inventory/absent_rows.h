#pragma once

#include "common/range_set.h"
#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// Returns the rows of each file on a plain path that has some of `rows`, and whose pinned version this worker cannot
// reach. A file that has changed is not absent, because reading it refuses the job. Blocks.
RangeSet find_absent_rows(const InputStorage& storage, const Inventory& inventory, const RangeSet& rows);

}  // namespace exactsplit
