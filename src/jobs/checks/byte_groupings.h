#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/range_set.h"
#include "jobs/checks/cell_tally.h"
#include "scoring/class_counts.h"

// Groupings of a column's rows by the bytes of their cells. They reveal an allocation that changes along an identifier
// or a time in any notation. See docs/analysis.md#confounded-rows.
namespace exactsplit {

inline constexpr uint32_t kMaxCheckedByteCount = 32;
// A date or timestamp, stored or in ISO 8601, is spelled YYYYMMDDHH and the digit of its weekday. MMSS and 9 digits of
// nanoseconds follow, unless all that remains is 0.
inline constexpr uint64_t kMaxSpelledTimeBytes = 24;

// Returns the excess of the groups of one grouping, or 0. `has_ranges` tells whether they are ordered ranges.
using GroupingCheck = std::function<double(std::span<const ClassCounts> groups, bool has_ranges)>;

// Arranges the counters of three groupings for each byte position: by the byte at that distance from the start, by the
// one at that distance from the end, and by a hash of the prefix that ends there. The positions that begin at 0 also
// have the grouping by ranges of whole texts. Thread-safe.
class ByteGroupings {
 public:
  // Each group has `counter_count` counters. If those are many, groups are merged to bound the memory. `text_edges` are
  // sorted, fewer than kCheckedRangeCount, and must outlive this object.
  ByteGroupings(size_t counter_count, Range positions, std::span<const std::string> text_edges = {});

  // Returns the greatest number of positions whose counters a task may hold.
  static uint32_t get_max_position_count(size_t counter_count);

  [[nodiscard]] size_t get_size() const { return get_range_offset() + range_group_count_ * counter_count_; }

  // Adds `counts`, whose codes are counter indices, to each group of `text`. `counters` has get_size() elements.
  template <bool kCountsLastBytes = true>
  void count_text(std::string_view text, std::span<const CodeCount> counts, std::span<uint64_t> counters) const;
  // The same for its range.
  void count_range(std::string_view text, std::span<const CodeCount> counts, std::span<uint64_t> counters) const;

  // Returns the greatest result of `compute_excess` for the groups of a grouping. The counters of one stratum begin at
  // `counter_index`, and `totals` are those of all of its rows. Those whose text ends before a position are one group.
  [[nodiscard]] double compute_max_excess(std::span<const uint64_t> counters, size_t counter_index, CountSpan totals,
                                          const GroupingCheck& compute_excess, bool checks_prefixes) const;

 private:
  [[nodiscard]] size_t get_range_offset() const { return positions_.size() * position_stride_; }

  size_t counter_count_;
  Range positions_;
  size_t prefix_group_count_;  // A power of two, like the next.
  size_t byte_group_count_;
  size_t position_stride_;
  size_t range_group_count_;
  std::span<const std::string> text_edges_;
};

// Counts the spellings of one shard's cells. A text is trimmed. A number is spelled by its shortest digits however it
// is stored, and distinct values have distinct spellings. Not thread-safe.
class ByteCounter final : public TallyConsumer {
 public:
  // If `is_declared_text`, no text is a number or a time. `groupings` must outlive the counter.
  ByteCounter(const ByteGroupings& groupings, bool is_declared_text)
      : groupings_(groupings), is_declared_text_(is_declared_text), counters_(groupings.get_size()) {}

  void add_number(double number, std::span<const CodeCount> counts) override;
  void add_text(std::string_view text, char decimal_separator, std::span<const CodeCount> counts) override;
  void add_time(Timestamp time, std::span<const CodeCount> counts) override;

  [[nodiscard]] std::vector<uint64_t> take_counters() { return std::move(counters_); }

 private:
  const ByteGroupings& groupings_;
  bool is_declared_text_;
  std::vector<uint64_t> counters_;
};

}  // namespace exactsplit
