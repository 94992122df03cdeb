#include "counting/tile_counter.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "counting/huge_page_buffer.h"
#include "encoding/histogram_view.h"
#include "encoding/reductions.h"
#include "encoding/scratch_buffer.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/tile_counter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<uint32_t, 16> kWordTag;

void widen_counters(const uint8_t* counters, std::span<uint32_t> counts) {
  const hn::Rebind<uint8_t, decltype(kWordTag)> byte_tag;
  for (size_t index = 0; index < counts.size(); index += hn::Lanes(kWordTag)) {
    hn::StoreU(hn::PromoteTo(kWordTag, hn::LoadU(byte_tag, counters + index)), kWordTag, &counts[index]);
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(widen_counters);

namespace {

// Of 32-bit counters: the tables of one node with 16 classes and 4,096 bins, and those of one treatment, which must fit
// in the L1 cache (journal/prepared-counting.md).
constexpr size_t kMaxWideCounterBytes = size_t{288} << 10;
constexpr size_t kMaxLiveWideCounterBytes = size_t{33} << 10;
constexpr uint32_t kMaxCopiedStride = 128;
// With one more shard, row counts still fit in 32 bits.
constexpr size_t kMaxHeldRowCount = size_t{1} << 31;

}  // namespace

struct TileCounter::Scratch {
  HugePageBuffer counters;
  ScratchBuffer<uint32_t> overflows;
  ScratchBuffer<uint32_t> counts;
  std::vector<uint16_t> listed_bins;
  Bytes output;
};

TileCounter::Scratch& TileCounter::get_thread_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

TileCounter::TileCounter(std::span<const uint32_t> bin_counts, size_t max_bytes, CountCode code)
    : max_bytes_(max_bytes), code_(code), scratch_(get_thread_scratch()) {
  for (const uint32_t bin_count : bin_counts)
    columns_.emplace_back().stride = HistogramShape{1, bin_count}.get_stride();
  scratch_.listed_bins.clear();
  scratch_.output.clear();
}

bool TileCounter::can_hold_shard(const RowSegments& segments) const {
  const size_t row_count = row_count_ + segments.get_selection().get_selected_count();
  size_t size_bytes = std::span(scratch_.listed_bins).size_bytes() +
                      (shard_segments_.size() + 1) * segments.get_segments().size_bytes();
  for (const Column& column : columns_) {
    size_bytes += table_count_ * column.get_table_bytes() + segments.get_listed_rows().size() * sizeof(uint16_t) +
                  (column.counter_size == 1 ? row_count / column.rows_per_overflow * sizeof(uint32_t) : 0);
  }
  return size_bytes <= max_bytes_ && row_count <= kMaxHeldRowCount;
}

// Wide counters need no overflow check, and leave at least half of max_bytes_ for the listed rows.
void TileCounter::select_counter_sizes(std::span<const TableRun> runs) {
  const size_t max_wide_bytes = std::min(kMaxWideCounterBytes, max_bytes_ / 2 / std::max<size_t>(1, columns_.size()));
  const size_t live_count =
      runs.empty() ? 0
                   : std::ranges::max(runs, {}, [](const TableRun& run) { return run.positions.size(); }).max_offset;
  const auto has_room = [&](size_t counter_count) {
    const size_t table_bytes = counter_count * sizeof(uint32_t);
    return table_count_ * table_bytes <= max_wide_bytes && live_count * table_bytes <= kMaxLiveWideCounterBytes;
  };
  for (Column& column : columns_) {
    column.counter_size = has_room(column.stride) ? sizeof(uint32_t) : 1;
    const bool has_copies = column.stride <= kMaxCopiedStride && has_room(size_t{column.stride} * kCounterCopyCount);
    column.copy_count = has_copies ? kCounterCopyCount : 1;
  }
}

// Columns that are encoded as soon as they are counted share their memory, which then stays in the CPU's cache.
void TileCounter::allocate_counters(bool is_shared) {
  size_t table_bytes = 0;
  for (const Column& column : columns_)
    table_bytes = is_shared ? std::max(table_bytes, column.get_table_bytes()) : table_bytes + column.get_table_bytes();
  uint8_t* counters = scratch_.counters.get_span(table_count_ * table_bytes).data();
  for (Column& column : columns_) {
    column.counters = counters;
    if (!is_shared) counters += table_count_ * column.get_table_bytes();
  }
}

std::vector<uint32_t> TileCounter::add_row_counts(const RowSegments& segments) {
  std::vector<uint32_t> new_tables;
  const std::span<const RowSegments::Segment> added = segments.get_segments();
  segments_.resize(added.size());
  for (size_t index = 0; index < added.size(); ++index) {
    const auto [row_count, table_index] = added[index];
    if (table_index != 0 && row_count != 0 && segments_[index].row_count == 0) new_tables.push_back(table_index);
    segments_[index] = {segments_[index].row_count + row_count, table_index};
  }
  shard_segments_.emplace_back(added.begin(), added.end());
  row_count_ += segments.get_selection().get_selected_count();
  return new_tables;
}

std::optional<Bytes> TileCounter::add_shard(const RowSegments& segments, bool is_last,
                                            const ColumnReader& read_column) {
  if (shard_segments_.empty()) {
    class_count_ = segments.get_class_count();
    table_count_ = segments.get_table_count();
    select_counter_sizes(segments.get_table_runs());
  }
  const bool is_flushed = is_last || !can_hold_shard(segments);
  if (shard_segments_.empty()) allocate_counters(is_flushed);
  const std::vector<uint32_t> new_tables = add_row_counts(segments);
  for (size_t index = 0; index < columns_.size(); ++index) {
    Column& column = columns_[index];
    for (const size_t table_index : new_tables)
      std::fill_n(column.counters + table_index * column.get_table_bytes(), column.get_table_bytes(), 0);
    const size_t held_bin_count = scratch_.listed_bins.size();
    column.list_offsets.push_back(held_bin_count);
    scratch_.listed_bins.resize(held_bin_count + segments.get_listed_rows().size());
    count_shard_column(segments, std::bind_front(std::cref(read_column), index), column,
                       scratch_.listed_bins.data() + held_bin_count);
    if (!is_flushed) continue;
    append_histograms(column, is_last);
    scratch_.listed_bins.resize(held_bin_count);
  }
  return is_flushed ? std::optional(take_output()) : std::nullopt;
}

void TileCounter::append_listed_segment(Column& column, size_t segment_index, CountCode code) {
  const auto visit_lists = [&](auto visit) {
    for (size_t shard_index = 0; shard_index < shard_segments_.size(); ++shard_index) {
      const size_t size = shard_segments_[shard_index][segment_index].row_count;
      size_t& offset = column.list_offsets[shard_index];
      visit(std::span<const uint16_t>(scratch_.listed_bins).subspan(std::exchange(offset, offset + size), size));
    }
  };
  const uint32_t row_count = segments_[segment_index].row_count;
  if (is_bin_list(row_count, column.stride)) {
    append_varint(row_count, scratch_.output);
    return visit_lists([&](std::span<const uint16_t> bins) { append_bins(bins, scratch_.output); });
  }
  const std::span<uint32_t> counts = scratch_.counts.get_span(column.stride);
  std::ranges::fill(counts, 0);
  visit_lists([&](std::span<const uint16_t> bins) {
    for (const uint16_t bin : bins) ++counts[bin];
  });
  append_segment<uint32_t>(counts, row_count, scratch_.output, code);
}

std::span<uint32_t> TileCounter::widen_table(const Column& column, size_t table_index) {
  if (column.counter_size > 1) {
    auto* const counters = reinterpret_cast<uint32_t*>(column.counters + table_index * column.get_table_bytes());
    for (size_t copy = 1; copy < column.copy_count; ++copy)
      std::transform(counters, counters + column.stride, counters + copy * column.stride, counters, std::plus());
    return {counters, column.stride};
  }
  const std::span<uint32_t> counts = scratch_.counts.get_span(column.stride);
  HWY_DYNAMIC_DISPATCH(widen_counters)(&column.counters[table_index * column.stride], counts);
  return counts;
}

void TileCounter::append_histograms(Column& column, bool is_last) {
  // A counting sort of the overflows by table.
  const std::vector<uint32_t> overflows = std::exchange(column.overflows, {});
  const std::span<uint32_t> overflow_bins = scratch_.overflows.get_span(overflows.size());
  std::vector<uint32_t> overflow_ends(table_count_ + 1);
  const hwy::Divisor stride(column.stride);
  for (const uint32_t index : overflows) ++overflow_ends[stride.Divide(index) + 1];
  std::inclusive_scan(overflow_ends.begin(), overflow_ends.end(), overflow_ends.begin());
  for (const uint32_t index : overflows) overflow_bins[overflow_ends[stride.Divide(index)]++] = stride.Remainder(index);

  // One of several shards is merged with the others, and encoded again.
  const CountCode code = shard_segments_.size() > 1 || (is_last && !has_earlier_output_) ? code_ : CountCode::kPacked;
  // The skipped bin's count conserves the rows whatever the other counters hold, so their sum needs its own check.
  const bool has_skipped_bin = column.skipped_bin != kNoFrequentBin;
  uint64_t counter_sum = 0;
  size_t next_segment_index = 0;
  const auto append_next_segment = [&](uint32_t /*class_index*/) {
    const size_t segment_index = next_segment_index++;
    const auto [row_count, table_index] = segments_[segment_index];
    if (row_count == 0) return append_varint(0, scratch_.output);
    if (table_index == 0) return append_listed_segment(column, segment_index, code);
    const std::span<uint32_t> counts = widen_table(column, table_index);
    for (uint32_t index = overflow_ends[table_index - 1]; index < overflow_ends[table_index]; ++index)
      counts[overflow_bins[index]] += column.rows_per_overflow;
    if (has_skipped_bin) {
      const uint64_t table_sum = sum_counts(counts);
      counts[column.skipped_bin] += row_count - table_sum;
      counter_sum += table_sum;
    }
    append_segment<uint32_t>(counts, row_count, scratch_.output, code);
  };
  while (next_segment_index < segments_.size()) append_histogram(class_count_, scratch_.output, append_next_segment);
  column.list_offsets.clear();
  column.rows_per_overflow = kRowsPerWrap;
  column.has_sampled_checks = false;
  if (const uint64_t count = std::exchange(column.increment_count, 0); has_skipped_bin && counter_sum != count)
    throw_internal("cannot count column: its counters sum to {}, expected increment_count={}", counter_sum, count);
}

std::optional<Bytes> TileCounter::flush() {
  if (shard_segments_.empty()) return std::nullopt;
  for (Column& column : columns_) append_histograms(column, /*is_last=*/false);
  return take_output();
}

Bytes TileCounter::take_output() {
  shard_segments_.clear();
  segments_.clear();
  scratch_.listed_bins.clear();
  row_count_ = 0;
  has_earlier_output_ = true;
  // The copy has the exact size, and the scratch memory keeps its capacity.
  Bytes output = scratch_.output;
  scratch_.output.clear();
  return output;
}

}  // namespace exactsplit
#endif
