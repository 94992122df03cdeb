#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/range_set.h"

// Names for rows that do not depend on an inventory's numbering, so that cached data outlives changes of other files.
namespace exactsplit {

// Consecutive rows of one version of a file.
struct FileSegment {
  uint64_t file_checksum = 0;  // Of the URI and the version. Only for Dataset::find_rows.
  Range rows;                  // Counted from the file's first row.
};

struct RowIdentity {
  std::vector<FileSegment> segments;  // In row order.
  uint64_t row_count = 0;
  std::string digest;  // With the cell rules, this determines the values, those of partition columns included.
};

}  // namespace exactsplit
