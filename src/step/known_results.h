#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cache/cache.h"
#include "step/step.h"

namespace exactsplit {

// Returns the entries that the tile would yield, if this member knows them from an earlier job. Thread-safe.
using KnownResultLookup = std::function<std::optional<ResultEntries>(uint32_t tile_index)>;
// Receives the entries of a tile that this member has finalized. Thread-safe.
using ResultConsumer = std::function<void(uint32_t tile_index, const ResultEntries& entries)>;

// Returns a step with the decision of `step`, or null if that is null. Nobody counts a tile whose result some member
// knows. No tile of `step` may have parts.
std::unique_ptr<Step> skip_known_tiles(std::unique_ptr<Step> step, KnownResultLookup find_result,
                                       ResultConsumer keep_result = {});

// For checks whose tiles yield no entry if the rows pass. `key` must name everything that decides that.
void record_passed_check(JobCache& cache, const CacheKey& key);
// Returns no entries if the check was recorded, and otherwise nothing.
std::optional<ResultEntries> find_passed_check(JobCache& cache, const CacheKey& key);

}  // namespace exactsplit
