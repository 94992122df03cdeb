#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "encoding/sum_histogram_view.h"

// The encoded sums of one (feature, node) histogram are any number of chunks, so concatenation adds them. A chunk has
// rows of one treatment. It starts with that index as a varint, and a byte for its kind:
//   List:  the row count (varint), the uint16 bins, the uint32 w if Cell has weights, and the y in 0, 4 or 8 bytes.
//   Table: a byte width for each sum of a cell, each bin's sums in two's complement, and 16 bytes of padding.
// The encoding is exchanged between workers of one release, and is never stored. Cell is TreatmentSums or AmountSums.
// All functions are thread-safe.
namespace exactsplit {

// Rows of one treatment. Either of `weights` and `amounts` is empty if all are 1, or 0.
struct RowList {
  std::span<const uint16_t> bins;
  std::span<const uint32_t> weights;
  std::span<const int64_t> amounts;
  double magnitude = 0x1p127;  // At least 99% of the sum of w^2 max(1, |y|).
};

// With this many rows for each bin, a list and a table have about the same size.
inline constexpr size_t kMaxListedRowsPerBin = 2;

// Typical sizes in bytes.
template <typename Cell>
inline constexpr size_t kEncodedRowSize = sizeof(Cell) == sizeof(AmountSums) ? 6 : 10;
template <typename Cell>
inline constexpr size_t kEncodedCellSize = sizeof(Cell) == sizeof(AmountSums) ? 12 : 30;

// Overwrites `table`, which has a cell for each of their bins, with the sums of `lists`.
template <typename Cell>
void sum_lists(std::span<const RowList> lists, std::span<Cell> table);

void append_list_chunk(uint32_t treatment, const RowList& rows, Bytes& output);

// Appends nothing if all sums are 0.
template <typename Cell>
void append_table_chunk(uint32_t treatment, std::span<const Cell> table, Bytes& output);

// Adds `chunks` of a histogram with `bin_count` bins to `tables`, which has the cells of each treatment in turn. If
// `kept_bins` is not empty, the tables have only those ascending bins. Throws kInternal if the chunks are malformed.
template <typename Cell>
void add_chunks(ByteView chunks, uint32_t bin_count, std::span<const uint16_t> kept_bins, std::span<Cell> tables);

// Changes the sign of every sum.
template <typename Cell>
void negate_cells(std::span<Cell> cells);

}  // namespace exactsplit
