#include "shard/binner_cache.h"

namespace exactsplit {

NumericBinner BinnerCache::get_binner(const ManifestColumn& column) {
  std::unique_lock lock(mutex_);
  if (const auto entry = binners_.find(&column); entry != binners_.end()) return entry->second;
  lock.unlock();
  NumericBinner binner(column.edges);
  lock.lock();
  if (binner.get_memory_size() <= available_bytes_ && binners_.emplace(&column, binner).second) {
    available_bytes_ -= binner.get_memory_size();
  }
  return binner;
}

}  // namespace exactsplit
