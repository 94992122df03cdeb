#pragma once

#include "common/error.h"
#include "common/range_set.h"
#include "input/inventory/inventory.h"

namespace exactsplit {

// The rows of pinned files on shared paths that this worker does not find.
struct AbsentRows {
  RangeSet all_rows;
  // Those of the first file whose file system is evidently mounted: the file's directory has another pinned file, or a
  // newer file with the same extension. For a file in an absent partition directory, that applies to the directory's
  // parent.
  RangeSet deleted_rows;
  // The rows of the checked files that exist, or whose absence is unconfirmed: see may_have_file.
  RangeSet unconfirmed_rows;
};

// Returns whether `path` exists, or its lookup fails with an I/O error. A worker that is denied access lacks the file,
// because that may be its permanent configuration. Blocks.
bool may_have_file(const std::string& path);

// Checks each file that has any of `rows`. Blocks.
AbsentRows find_absent_rows(const Inventory& inventory, const RangeSet& rows);

// Returns whether a read has failed with ENOENT.
bool is_absent_file_error(const Error& error);

}  // namespace exactsplit
