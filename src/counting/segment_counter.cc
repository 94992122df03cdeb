#include "counting/segment_counter.h"

#include <algorithm>
#include <limits>
#include <type_traits>

#include "counting/indexed_access.h"
#include "encoding/histogram_view.h"
#include "encoding/reductions.h"
#include "encoding/scratch_buffer.h"
#include "encoding/segment_encoding.h"

namespace exactsplit {
namespace {

// Up to this many bins, one SIMD comparison for each bin is faster than one increment for each row.
constexpr uint32_t kMaxComparedBinCount = 8;
// The numbers of 32-bit counters that fit in the L1 cache beside a chunk, and in the L2 cache.
constexpr size_t kL1CounterCount = 9000;
constexpr size_t kL2CounterCount = 300'000;

// With fewer rows for each counter, rows are mapped to coarse bins before they are counted.
constexpr size_t kMinRowsPerSummedCounter = 3;

size_t get_stride(const BinColumnView& column, const CoarseBinMap* coarse_map) {
  return HistogramShape{1, coarse_map != nullptr ? coarse_map->get_coarse_bin_count() : column.bin_count}.get_stride();
}

std::span<const uint16_t> map_bins(const CoarseBinMap* coarse_map, std::span<const uint16_t> bins,
                                   ChunkBuffer& buffer) {
  if (coarse_map == nullptr) return bins;
  coarse_map->map_bins(bins, buffer.bins.data());
  return std::span(buffer.bins).first(bins.size());
}

}  // namespace

struct SegmentCounter::Scratch {
  ScratchBuffer<uint32_t> counters;
  ScratchBuffer<uint32_t> coarse_counts;
  ScratchBuffer<uint16_t> gathered_bins;
};

SegmentCounter::Scratch& SegmentCounter::get_thread_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

SegmentCounter::SegmentCounter(const BinColumnView& column, const CoarseBinMap* coarse_map, size_t counted_row_count,
                               size_t segment_count)
    : column_(column),
      coarse_map_(coarse_map),
      row_map_(counted_row_count < kMinRowsPerSummedCounter * segment_count * column.bin_count ? coarse_map : nullptr),
      stride_(get_stride(column, coarse_map)),
      frequent_bins_(column, row_map_, get_stride(column, row_map_), counted_row_count),
      scratch_(get_thread_scratch()) {}

std::span<const uint16_t> SegmentCounter::map_to_counters(std::span<const uint16_t> bins, ChunkBuffer& buffer) const {
  return frequent_bins_.map_to_counters(map_bins(row_map_, bins, buffer), buffer);
}

void SegmentCounter::count_range(const BinColumnView& column, Range positions) {
  ChunkBuffer buffer;
  if (is_bin_list(positions.size(), stride_)) {
    append_varint(positions.size(), segments_.get_bytes());
    visit_chunks(column, positions, buffer, [&](const Chunk& chunk) {
      append_bins(map_bins(coarse_map_, chunk.bins, buffer), segments_.get_bytes());
    });
    segments_.finish_segment();
    return;
  }
  const std::span<uint32_t> counters = scratch_.counters.get_span(frequent_bins_.get_counter_count());
  std::ranges::fill(counters, 0);
  visit_chunks(column, positions, buffer, [&](Chunk chunk) {
    if (column.bin_count <= kMaxComparedBinCount) {
      for (uint32_t bin = 0; bin < column.bin_count; ++bin) counters[bin] += count_equal_bins(chunk.bins, bin);
    } else {
      count_bins(map_to_counters(chunk.bins, buffer), counters.data(), chunk.prefetcher);
    }
  });
  encode_counters(counters, positions.size());
}

template <typename Counter>
void SegmentCounter::count_runs(const IndexLists& lists) {
  thread_local ScratchBuffer<Counter> table_buffer;
  const size_t counter_count = frequent_bins_.get_counter_count();
  const std::span<Counter> table = table_buffer.get_span(lists.get_list_count() * counter_count);
  std::ranges::fill(table, 0);
  ChunkBuffer buffer;
  lists.visit_runs(column_, buffer, [&](Chunk chunk, std::span<const IndexLists::Run> runs) {
    const uint16_t* indices = map_to_counters(chunk.bins, buffer).data();
    for (const IndexLists::Run& run : runs) {
      count_by_offsets(indices, lists.get_offsets(run), &table[run.list * counter_count], chunk.prefetcher);
    }
  });
  for (size_t list = 0; list < lists.get_list_count(); ++list) {
    const std::span<Counter> counters = table.subspan(list * counter_count, counter_count);
    if constexpr (std::is_same_v<Counter, uint32_t>) {
      encode_counters(counters, lists.get_list_range(list).size());
    } else {
      const std::span<uint32_t> wide_counters = scratch_.counters.get_span(counter_count);
      widen_counts(counters, wide_counters.data());
      encode_counters(wide_counters, lists.get_list_range(list).size());
    }
  }
}

void SegmentCounter::count_lists(const IndexLists& lists) {
  const size_t row_count = lists.get_indices().size();
  const size_t list_count = lists.get_list_count();
  const size_t counter_count = list_count * frequent_bins_.get_counter_count();
  if (!lists.has_runs() || is_bin_list(row_count / list_count, stride_) || counter_count > kL2CounterCount) {
    const std::span<uint16_t> bins = scratch_.gathered_bins.get_span(row_count);
    lists.gather_bins(column_, bins);
    const BinColumnView gathered = view_unpacked_bins(bins, column_.bin_count);
    for (size_t list = 0; list < list_count; ++list) count_range(gathered, lists.get_list_range(list));
  } else if (counter_count > kL1CounterCount && lists.get_max_list_size() <= std::numeric_limits<uint16_t>::max()) {
    count_runs<uint16_t>(lists);
  } else {
    count_runs<uint32_t>(lists);
  }
}

void SegmentCounter::encode_counters(std::span<uint32_t> counters, size_t row_count) {
  std::span<uint32_t> counts = frequent_bins_.fold_counters(counters);
  if (coarse_map_ != row_map_) {
    const std::span<uint32_t> coarse_counts = scratch_.coarse_counts.get_span(stride_);
    coarse_map_->sum_counts(counts, coarse_counts);
    counts = coarse_counts;
  }
  append_segment<uint32_t>(counts, row_count, segments_.get_bytes());
  segments_.finish_segment();
}

}  // namespace exactsplit
