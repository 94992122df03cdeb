#pragma once

#include "common/range_set.h"
#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"

namespace exactsplit {

// Returns the rows of each file on a plain path that has some of `rows`, and whose pinned version this worker cannot
// reach. A file that has changed is not absent, because reading it refuses the job. Blocks.
RangeSet find_absent_rows(const InputStorage& storage, const Inventory& inventory, const RangeSet& rows);

// Returns the rows of some files on plain paths that begin in `absent_rows`, and were deleted or renamed, after which
// their pinned version cannot return. Another pinned file must show that their directory is the pinned one, because an
// absent volume looks the same otherwise. Blocks.
RangeSet find_deleted_rows(const Inventory& inventory, const RangeSet& absent_rows);

}  // namespace exactsplit
