#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "common/range_set.h"

namespace exactsplit {

// The free ranges of an address space or a file, for best-fit allocation in O(log n) time. Not thread-safe.
class FreeExtentSet {
 public:
  // Adds `extent`, which overlaps no free extent, and joins it with its neighbors.
  void add_extent(Range extent);

  // Removes `size` bytes from the smallest extent that has them, and returns their offset.
  std::optional<uint64_t> take_best_fit(uint64_t size);

  // Removes and returns the longest free range of at most `max_size` bytes. The set must not be empty.
  Range take_longest_range(uint64_t max_size);

  [[nodiscard]] uint64_t get_total_size() const { return total_size_; }

 private:
  void remove_extent(Range extent);

  std::map<uint64_t, uint64_t> ends_by_begin_;
  std::set<std::pair<uint64_t, uint64_t>> sizes_and_begins_;
  uint64_t total_size_ = 0;
};

}  // namespace exactsplit
