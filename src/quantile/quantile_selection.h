#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "common/range_set.h"
#include "quantile/value_grid.h"
#include "quantile/value_reader.h"

// Order statistics of one shard's unsorted values. NaN is ignored. All functions are thread-safe.
namespace exactsplit {

// Returns the ascending rows of `shard` that belong to the sample of a column of `row_count` rows.
std::vector<RowRange> list_sample_rows(uint64_t row_count, RowRange shard);

std::vector<double> sort_values(const ValueReader& read_values);

// The numbers of a shard's values that are less than a grid cell.
struct CellRank {
  uint32_t candidate_count;
  uint32_t omitted_count;
};

// The values of a shard that lie in a list of grid cells.
struct Candidates {
  NumericValueSpan sorted_values;
  std::span<const CellRank> cell_ranks;  // For each of the cells, and then the totals.
};

// Returns the storage of the candidates in the ascending `cells`. Its last byte is the size of a value.
// `cell_counts` is the result of count_cell_values.
Bytes select_candidates(const ValueGrid& grid, const ValueReader& read_values, std::span<const uint32_t> cell_counts,
                        std::span<const uint32_t> cells);

// `storage` is the result of select_candidates for `cell_count` cells, at an address that is a multiple of 8.
Candidates view_candidates(ByteView storage, size_t cell_count);

// Returns in ascending order the keys of all distinct values if there are at most `max_bins`, or else the distinct keys
// at the target ranks.
std::vector<uint64_t> select_target_keys(NumericValueSpan values, uint32_t max_bins);

}  // namespace exactsplit
