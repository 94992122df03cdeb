#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "common/range_set.h"
#include "counting/coarse_bin_map.h"
#include "counting/frequent_bins.h"
#include "counting/index_lists.h"
#include "counting/segment_table.h"

namespace exactsplit {

// Counts the segments (segment_encoding.h) of one feature by class, then node, and appends them by node, then class.
// It uses thread-local memory, so a thread has at most one at a time.
class SegmentCounter {
 public:
  // The memory of `column` and `coarse_map`, which may be null, must outlive the counter. `counted_row_count` is the
  // total over all `segment_count` segments.
  SegmentCounter(const BinColumnView& column, const CoarseBinMap* coarse_map, size_t counted_row_count,
                 size_t segment_count);

  // Counts one segment.
  void count_range(Range positions) { count_range(column_, positions); }
  // Counts one segment for each list of positions.
  void count_lists(const IndexLists& lists);

  void append_histograms(size_t node_count, Bytes& output) const { segments_.append_histograms(node_count, output); }

 private:
  struct Scratch;
  static Scratch& get_thread_scratch();

  // Returns the counter index of each of `bins`, which are at most one chunk and may lie in `buffer`.
  [[nodiscard]] std::span<const uint16_t> map_to_counters(std::span<const uint16_t> bins, ChunkBuffer& buffer) const;
  void count_range(const BinColumnView& column, Range positions);
  // Counts all lists in one pass over the column. Counter must hold the size of each list.
  template <typename Counter>
  void count_runs(const IndexLists& lists);
  void encode_counters(std::span<uint32_t> counters, size_t row_count);

  BinColumnView column_;
  const CoarseBinMap* coarse_map_;
  // Equals coarse_map_ if the rows are so few that mapping each costs less than summing the counters, and is otherwise
  // null.
  const CoarseBinMap* row_map_;
  size_t stride_;  // Of the encoded segments.
  FrequentBins frequent_bins_;
  Scratch& scratch_;
  SegmentTable& segments_ = SegmentTable::reset_thread_table();
};

}  // namespace exactsplit
