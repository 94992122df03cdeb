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

// Fills `output` with the values of `cells` in ascending order. Value is double, or float if all values are float32s.
// Throws kInternal if their number is not the size of `output`.
template <typename Value>
void sort_cell_values(const ValueGrid& grid, const ValueReader& read_values, std::span<const uint32_t> cells,
                      std::span<Value> output);

}  // namespace exactsplit
