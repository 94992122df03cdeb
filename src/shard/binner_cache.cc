#include "shard/binner_cache.h"

namespace exactsplit {

NumericBinner BinnerCache::get_binner(const ManifestColumn& column) {
  std::unique_lock lock(mutex_);
  if (const auto entry = binners_.find(&column); entry != binners_.end()) return entry->second;
  lock.unlock();
  NumericBinner binner(column.edges);
  lock.lock();
  while (binner.get_memory_size() > available_bytes_ && !binners_.empty()) {
    available_bytes_ += binners_.extract(insertion_order_.front()).mapped().get_memory_size();
    insertion_order_.pop_front();
  }
  if (binner.get_memory_size() <= available_bytes_ && binners_.emplace(&column, binner).second) {
    available_bytes_ -= binner.get_memory_size();
    insertion_order_.push_back(&column);
  }
  return binner;
}

}  // namespace exactsplit
