#include "cache/free_extent_set.h"

#include <algorithm>

namespace exactsplit {

void FreeExtentSet::add_extent(Range extent) {
  if (extent.empty()) return;
  if (const auto next = ends_by_begin_.find(extent.end); next != ends_by_begin_.end()) {
    extent.end = next->second;
    remove_extent({next->first, next->second});
  }
  if (auto previous = ends_by_begin_.lower_bound(extent.begin); previous != ends_by_begin_.begin()) {
    --previous;
    if (previous->second == extent.begin) {
      extent.begin = previous->first;
      remove_extent({previous->first, previous->second});
    }
  }
  ends_by_begin_.emplace(extent.begin, extent.end);
  sizes_and_begins_.emplace(extent.size(), extent.begin);
  total_size_ += extent.size();
}

std::optional<uint64_t> FreeExtentSet::take_best_fit(uint64_t size) {
  const auto found = sizes_and_begins_.lower_bound({size, 0});
  if (found == sizes_and_begins_.end()) return std::nullopt;
  const Range extent{found->second, found->second + found->first};
  remove_extent(extent);
  add_extent({extent.begin + size, extent.end});
  return extent.begin;
}

Range FreeExtentSet::take_longest_range(uint64_t max_size) {
  const uint64_t size = std::min(max_size, sizes_and_begins_.rbegin()->first);
  const uint64_t begin = *take_best_fit(size);
  return {begin, begin + size};
}

void FreeExtentSet::remove_extent(Range extent) {
  ends_by_begin_.erase(extent.begin);
  sizes_and_begins_.erase({extent.size(), extent.begin});
  total_size_ -= extent.size();
}

}  // namespace exactsplit
