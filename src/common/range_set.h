#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <string>
#include <vector>

namespace exactsplit {

// The half-open interval [begin, end).
struct Range {
  uint64_t begin = 0;
  uint64_t end = 0;

  [[nodiscard]] uint64_t size() const { return end - begin; }
  [[nodiscard]] bool empty() const { return begin >= end; }
  // If the result is empty, its size() is meaningless.
  [[nodiscard]] Range compute_intersection(Range other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  auto operator<=>(const Range&) const = default;
};

// Rows in the numbering of a job's inventory.
using RowRange = Range;

// A set of integers (rows, tiles or slots), stored as sorted, non-adjacent ranges. Not thread-safe.
class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(Range range) { insert(range); }

  void insert(Range range);
  void insert(uint64_t value) { insert(Range{value, value + 1}); }
  void insert(const RangeSet& other);

  [[nodiscard]] bool contains(uint64_t value) const;
  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  // Returns the number of integers in the set.
  [[nodiscard]] uint64_t size() const;
  [[nodiscard]] const std::vector<Range>& get_ranges() const { return ranges_; }
  [[nodiscard]] RangeSet compute_intersection(const RangeSet& other) const;
  [[nodiscard]] RangeSet compute_difference(const RangeSet& other) const;
  // Returns text such as "[0-4, 7]", with inclusive bounds.
  [[nodiscard]] std::string to_string() const;
  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<Range> ranges_;
};

}  // namespace exactsplit
