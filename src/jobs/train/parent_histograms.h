#pragma once

#include <cstdint>
#include <map>
#include <memory_resource>
#include <mutex>
#include <span>
#include <vector>

#include "cache/cache.h"
#include "common/bytes.h"

namespace exactsplit {

// The merged, encoded histograms of one tree level that this worker owns and keeps for sibling subtraction at the next
// level. Their memory is charged to the cache. Thread-safe.
class ParentHistograms {
 public:
  struct Key {
    uint32_t feature_index = 0;
    uint32_t node_id = 0;

    auto operator<=>(const Key&) const = default;
  };

  // `cache` must outlive this object.
  ParentHistograms(JobCache& cache, uint64_t max_bytes) : cache_(cache), available_bytes_(max_bytes) {}

  // Copies `histograms`, which has one length-prefixed histogram for each of `keys`, unless an earlier call had the
  // same keys. Returns false, and keeps none of them, if they exceed `max_bytes` or the cache's budget.
  bool try_insert(std::span<const Key> keys, ByteView histograms);

  // Returns a view that is valid for the lifetime of this object. Throws kInternal if `key` is absent.
  [[nodiscard]] ByteView get_histogram(Key key) const;

 private:
  struct Allocation {
    Reservation reservation;
    Buffer buffer;
  };

  JobCache& cache_;
  mutable std::mutex mutex_;
  uint64_t available_bytes_;
  std::vector<Allocation> allocations_;
  std::pmr::monotonic_buffer_resource map_memory_;  // Freeing each map node would delay the next level.
  std::pmr::map<Key, ByteView> histograms_{&map_memory_};
};

}  // namespace exactsplit
