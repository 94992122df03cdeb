#pragma once

#include <span>
#include <string>

#include "common/range_set.h"
#include "input/cells/column_rules.h"
#include "input/cells/column_sink.h"

namespace exactsplit {

struct FileSlice {
  size_t file_index = 0;  // In the inventory.
  Range rows;             // Not empty. Counted from the file's first row.
};

// Reads the files of one format for a Dataset. Thread-safe. Throws as the Dataset's reads do.
class ColumnSource {
 public:
  virtual ~ColumnSource() = default;

  // Appends the slice's cells to `sink`. Returns false if the file has no such column.
  virtual bool read_column(const FileSlice& slice, const ColumnRules& rules, ColumnSink& sink) = 0;
};

}  // namespace exactsplit
