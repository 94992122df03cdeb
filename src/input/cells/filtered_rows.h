#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "common/range_set.h"

namespace exactsplit {

// The class of a row that input.filter removes.
inline constexpr uint8_t kFilteredRowClass = 255;

// The RowPredicate of a read whose caller uses no cell of a filtered row. Such a read may skip a Parquet row group
// without other rows, whose cells are then missing.
struct FilteredRows {
  std::span<const uint8_t> classes;     // One for each row of the read.
  std::shared_ptr<const void> owner;    // Of `classes`. Null if they outlive the read.
  RangeSet* ignored_offsets = nullptr;  // If set, it receives those of the invalid and the skipped cells.

  bool operator()(uint64_t offset) const {
    if (classes[offset] != kFilteredRowClass) return false;
    if (ignored_offsets != nullptr) ignored_offsets->insert(offset);
    return true;
  }
};

}  // namespace exactsplit
