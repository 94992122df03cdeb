#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

// SIMD scans of counts. `counts` is a non-zero multiple of 64, and at most 65,536, values. Thread-safe.
namespace exactsplit {

std::ranges::min_max_result<uint32_t> find_count_range(std::span<const uint32_t> counts);

uint64_t sum_counts(std::span<const uint32_t> counts);

// Writes the ascending indices of the non-zero `counts` and returns their number. `indices` has counts.size() elements.
size_t find_nonzero_counts(std::span<const uint32_t> counts, std::span<uint32_t> indices);

}  // namespace exactsplit
