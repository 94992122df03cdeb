#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "binning/numeric_binner.h"
#include "cache/cache.h"
#include "model/manifest.h"

namespace exactsplit {

// Keeps the latest binners that fit in a fixed reservation, so that a task's shards share their lookup tables.
// As cache entries they would find no room once shard state has filled the cache. Thread-safe.
class BinnerCache {
 public:
  // Keeps nothing if `cache` cannot reserve `max_bytes`.
  BinnerCache(JobCache& cache, uint64_t max_bytes)
      : reservation_(cache.try_reserve(max_bytes)), available_bytes_(reservation_ ? max_bytes : 0) {}

  // `column` is numeric, and stays at its address until the last call.
  NumericBinner get_binner(const ManifestColumn& column);

 private:
  std::optional<Reservation> reservation_;
  std::mutex mutex_;
  uint64_t available_bytes_;
  std::unordered_map<const ManifestColumn*, NumericBinner> binners_;
  std::deque<const ManifestColumn*> insertion_order_;
};

}  // namespace exactsplit
