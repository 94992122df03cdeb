#pragma once

#include <cstdint>

#include "model/settings.h"

// Upper estimates of the memory that a worker needs to search, hold, encode and save a policy of `row_count` rows.
// journal/memory-limit.md compares them with measurements.
namespace exactsplit {

// The longest texts of the input that a policy's records may repeat, as JSON.
struct PolicyTextSizes {
  uint64_t stratum_size = 0;
  uint64_t category_size = 0;
};

// Returns the most nodes that the settings allow.
uint64_t compute_max_node_count(const Settings& settings, uint64_t row_count);

uint64_t estimate_tree_memory(const Settings& settings, uint64_t row_count, uint64_t node_count, PolicyTextSizes texts);

// For all cutoffs of a finished tree of `node_count` nodes.
uint64_t estimate_cutoff_memory(const Settings& settings, uint64_t row_count, uint64_t node_count,
                                PolicyTextSizes texts);

}  // namespace exactsplit
