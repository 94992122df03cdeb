#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "quantile/value_grid.h"
#include "quantile/value_reader.h"

// The two passes over a shard's values. Both ignore NaN. Thread-safe.
namespace exactsplit {

// Returns the number of values in each cell, followed by 1 if any value is not a float32, or else by 0.
std::vector<uint32_t> count_cell_values(const ValueGrid& grid, const ValueReader& read_values);

// assign_cells may write this many elements past its result.
inline constexpr size_t kCellPaddingCount = 512;

// Like count_cell_values, and writes each value's cell to `cells`, or the number of cells for NaN. There are fewer
// than 2^16.
std::vector<uint32_t> assign_cells(const ValueGrid& grid, NumericValueSpan values, uint16_t* cells);

// Replaces each of `values` with its element of `table`.
void translate_values(const uint16_t* table, std::span<uint16_t> values);

// The same for a result of assign_cells. Appends the indices of the results that equal `marker` to `marked_indices`.
void translate_cells(std::span<const uint16_t> table, uint16_t marker, std::span<uint16_t> cells,
                     std::vector<int32_t>& marked_indices);

// Fills `output` with the values of `cells` in ascending order. Value is double, or float if all values are float32s.
// Throws kInternal if their number is not the size of `output`.
template <typename Value>
void sort_cell_values(const ValueGrid& grid, const ValueReader& read_values, std::span<const uint32_t> cells,
                      std::span<Value> output);

}  // namespace exactsplit
