#pragma once

#include <map>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "cache/cache.h"
#include "common/range_set.h"

namespace exactsplit {

// Holds one buffer for each shard from one round to the next. The buffers displace cached bins, which would otherwise
// leave no room for them. One that still does not fit is spilled or lost. Thread-safe.
class ShardBuffers {
 public:
  // `cache` must outlive this object. No other key of the job begins with `key_prefix`.
  ShardBuffers(JobCache& cache, std::string key_prefix) : cache_(cache), key_prefix_(std::move(key_prefix)) {}
  ShardBuffers(const ShardBuffers&) = delete;
  ShardBuffers& operator=(const ShardBuffers&) = delete;
  ~ShardBuffers();

  // Replaces the buffer of `shard`, and returns the content of `buffer` in all cases.
  SharedBuffer store_buffer(RowRange shard, Buffer buffer);

  // Returns null if there is none.
  [[nodiscard]] SharedBuffer find_buffer(RowRange shard) const;

  [[nodiscard]] bool contains_shard(RowRange shard) const;
  void erase_buffer(RowRange shard);

  [[nodiscard]] std::vector<RowRange> list_shards() const;

 private:
  struct Entry {
    Reservation charge;
    SharedBuffer buffer;  // Null if it was inserted into the cache instead.
  };

  [[nodiscard]] CacheKey make_cache_key(RowRange shard) const;

  JobCache& cache_;
  const std::string key_prefix_;
  mutable std::mutex mutex_;
  std::map<std::pair<uint64_t, uint64_t>, Entry> entries_;
};

}  // namespace exactsplit
