#include "common/range_set.h"

#include <fmt/format.h>

#include <algorithm>

namespace exactsplit {

void RangeSet::insert(Range range) {
  if (range.empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &Range::end);
  auto last = first;
  for (; last != ranges_.end() && last->begin <= range.end; ++last) {
    range = {std::min(range.begin, last->begin), std::max(range.end, last->end)};
  }
  ranges_.insert(ranges_.erase(first, last), range);
}

void RangeSet::insert(const RangeSet& other) {
  for (const Range& range : other.ranges_) insert(range);
}

bool RangeSet::contains(uint64_t value) const {
  const auto range = std::ranges::upper_bound(ranges_, value, {}, &Range::end);
  return range != ranges_.end() && range->begin <= value;
}

uint64_t RangeSet::size() const {
  uint64_t total = 0;
  for (const Range& range : ranges_) total += range.size();
  return total;
}

RangeSet RangeSet::compute_intersection(const RangeSet& other) const {
  return compute_difference(compute_difference(other));
}

RangeSet RangeSet::compute_difference(const RangeSet& other) const {
  RangeSet result;
  for (Range range : ranges_) {
    auto removed = std::ranges::upper_bound(other.ranges_, range.begin, {}, &Range::end);
    for (; removed != other.ranges_.end() && removed->begin < range.end; ++removed) {
      result.insert(Range{range.begin, removed->begin});
      range.begin = removed->end;
    }
    result.insert(range);
  }
  return result;
}

std::string RangeSet::to_string() const {
  std::string text;
  for (const Range& range : ranges_) {
    if (!text.empty()) text += ", ";
    text += range.size() == 1 ? fmt::format("{}", range.begin) : fmt::format("{}-{}", range.begin, range.end - 1);
  }
  return "[" + text + "]";
}

}  // namespace exactsplit
