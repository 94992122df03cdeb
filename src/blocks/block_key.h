#pragma once

#include <cstdint>
#include <string>

namespace exactsplit {

// Of a block that belongs to no column, such as a row order.
inline constexpr uint32_t kNoColumnGroup = UINT32_MAX;

// What a worker can tell about a column's block without its key, which needs the job's manifest.
struct BlockCoverage {
  uint32_t first_row = 0;  // In the stripe.
  uint32_t end_row = 0;
  uint16_t column_tag = 0;  // A hash of the column, its edges and its rules.

  bool operator==(const BlockCoverage&) const = default;
};

// Names a block. Both parts are opaque bytes, and together they must name everything that decides the block's content,
// including its format: blocks outlive jobs, processes and releases.
struct BlockKey {
  // The rows. Equal for all columns of these rows, and for all jobs that read them in the same way.
  std::string stripe;
  // The column and its edges, or any other data about the stripe's rows.
  std::string column;
  // Does not identify the block. Workers report which groups of a stripe they have, and shared storage has an object
  // for each.
  uint32_t column_group = kNoColumnGroup;
  // Does not identify it either. Such a block has no column group, and yields its room on disk to any other.
  bool is_expendable = false;
  BlockCoverage coverage;  // Follows from `column`.
};

}  // namespace exactsplit
