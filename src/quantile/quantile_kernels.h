#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

// Scans and searches of sorted values. Value is float or double. All functions are thread-safe.
namespace exactsplit {

// A run is a maximal sequence of values whose keys are equal after a right shift by `shift` bits (0 to 63). Replaces
// `run_ends` with the index after each run. `sorted_values` has fewer than 2^32 elements.
template <typename Value>
void find_run_ends(std::span<const Value> sorted_values, int shift, std::vector<uint32_t>& run_ends);

// Returns, for each of the ascending `keys`, the number of `sorted_values` whose key is at most that key.
template <typename Value>
std::vector<uint32_t> count_values_up_to(std::span<const Value> sorted_values, std::span<const uint64_t> keys);

}  // namespace exactsplit
