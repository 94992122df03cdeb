#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "common/range_set.h"

namespace exactsplit {

// The class of a row that input.filter removes.
inline constexpr uint8_t kFilteredRowClass = 255;

// The RowPredicate of a read that accepts invalid cells in filtered rows.
struct FilteredRows {
  std::span<const uint8_t> classes;     // One for each row of the read.
  std::shared_ptr<const void> owner;    // Of `classes`. Null if they outlive the read.
  RangeSet* ignored_offsets = nullptr;  // If set, it receives those of the invalid and the skipped cells.
  bool skips_row_groups = true;  // Those of Parquet files that have only filtered rows. Their cells are then missing.

  bool operator()(uint64_t offset) const {
    if (classes[offset] != kFilteredRowClass) return false;
    if (ignored_offsets != nullptr) ignored_offsets->insert(offset);
    return true;
  }
};

}  // namespace exactsplit
