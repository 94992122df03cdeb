#include "counting/tile_counter.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <tuple>
#include <utility>

#include "common/preemption.h"
#include "counting/huge_page_buffer.h"
#include "counting/pending_prefetch.h"
#include "encoding/histogram_view.h"
#include "encoding/reductions.h"
#include "encoding/scratch_buffer.h"
#include "model/class_layout.h"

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

constexpr uint32_t kRowsPerOverflow = 256;
// Of 32-bit counters: the tables of one node with 16 classes and 4,096 bins, and those of one treatment, which must fit
// in the L1 cache (journal/prepared-counting.md).
constexpr size_t kMaxWideCounterBytes = size_t{288} << 10;
constexpr size_t kMaxLiveWideCounterBytes = size_t{33} << 10;
// Larger tables leave the L2 cache between stripes, so a shard is counted one treatment at a time.
constexpr size_t kMaxResidentTableBytes = size_t{300} << 10;
constexpr uint32_t kMaxCopiedStride = 128;
// With one more shard, row counts still fit in 32 bits.
constexpr size_t kMaxHeldRowCount = size_t{1} << 31;

// Returns a bin that at least a fifth of `bins` have, or kNoFrequentBin.
uint32_t find_frequent_bin(std::span<const uint16_t> bins) {
  constexpr size_t kMinSampleSize = 256;
  constexpr size_t kCandidateCount = 16;
  if (bins.size() < kMinSampleSize) return kNoFrequentBin;
  const auto count_small_sample = [=](uint16_t bin) { return std::ranges::count(bins.first<kMinSampleSize>(), bin); };
  const uint16_t bin = std::ranges::max(bins.first<kCandidateCount>(), {}, count_small_sample);
  return std::cmp_greater_equal(5 * std::ranges::count(bins, bin), bins.size()) ? bin : kNoFrequentBin;
}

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
  for (const uint32_t bin_count : bin_counts) columns_.emplace_back(HistogramShape{1, bin_count}.get_stride());
  scratch_.listed_bins.clear();
  scratch_.output.clear();
}

bool TileCounter::can_hold_shard(const RowSegments& segments) const {
  const size_t row_count = row_count_ + segments.get_selection().get_selected_count();
  size_t size_bytes = std::span(scratch_.listed_bins).size_bytes() +
                      (shard_segments_.size() + 1) * segments.get_segments().size_bytes();
  for (const Column& column : columns_) {
    size_bytes += table_count_ * column.get_table_bytes() + segments.get_listed_rows().size() * sizeof(uint16_t) +
                  (column.counter_size == 1 ? row_count / kRowsPerOverflow * sizeof(uint32_t) : 0);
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
    count_column(segments, index, read_column);
    if (!is_flushed) continue;
    append_histograms(column);
    scratch_.listed_bins.resize(held_bin_count);
  }
  return is_flushed ? std::optional(take_output()) : std::nullopt;
}

// Sequential loads are many times faster than the increments' own misses. A processor may drop a burst of prefetches.
void TileCounter::load_tables(const RowSegments& segments, const Column& column, size_t treatment) const {
  const std::span<const RowSegments::Segment> all_segments = segments.get_segments();
  const size_t table_bytes = column.get_table_bytes();
  for (size_t class_index = count_classes(treatment);
       class_index < std::min<size_t>(count_classes(treatment + 1), class_count_); ++class_index) {
    for (size_t index = class_index; index < all_segments.size(); index += class_count_) {
      const auto [row_count, table_index] = all_segments[index];
      if (table_index == 0 || row_count < table_bytes / kCacheLineSize) continue;
      const volatile uint8_t* const counters = column.counters + table_index * table_bytes;
      for (size_t offset = 0; offset < table_bytes; offset += kCacheLineSize) std::ignore = uint8_t{counters[offset]};
    }
  }
}

void TileCounter::count_column(const RowSegments& segments, size_t column_index, const ColumnReader& read_column) {
  Column& column = columns_[column_index];
  const size_t selected_count = segments.get_selection().get_selected_count();
  std::span<const RowSegments::ListedRow> listed_rows = segments.get_listed_rows();
  column.list_offsets.push_back(scratch_.listed_bins.size());
  scratch_.listed_bins.resize(column.list_offsets.back() + listed_rows.size());
  uint16_t* const listed_bins = scratch_.listed_bins.data() + column.list_offsets.back();
  const bool has_counted_rows = listed_rows.size() < selected_count;
  uint32_t* const overflows = scratch_.overflows.get_span(row_count_ / kRowsPerOverflow + 1).data();
  CounterTables tables{.counters = column.counters,
                       .stride = column.stride * column.copy_count,
                       .copy_stride = column.copy_count > 1 ? column.stride : 0,
                       .skipped_bin = column.skipped_bin,
                       .overflow_end = overflows,
                       .run = segments.get_table_runs().data()};
  if (column.counter_size > 1) tables.counters = reinterpret_cast<uint32_t*>(column.counters);
  size_t position = 0;
  size_t end_position = selected_count;
  size_t read_count = 0;
  ColumnConsumer consumer;
  consumer.consume_bins = [&](std::span<const uint16_t> bins) {
    yield_to_small_jobs();
    const size_t first_position = std::exchange(position, position + bins.size());
    const bool is_first_chunk = std::exchange(read_count, read_count + bins.size()) < kChunkRowCount;
    if (position > end_position) return;
    if (has_counted_rows) {
      if (is_first_chunk && tables.skipped_bin == kNoFrequentBin) tables.skipped_bin = find_frequent_bin(bins);
      increment_counters(bins, tables);
    }
    auto row = listed_rows.begin();
    for (; row != listed_rows.end() && row->position < position; ++row) {
      listed_bins[row->list_index] = bins[row->position - first_position];
    }
    listed_rows = {row, listed_rows.end()};
  };
  const auto count_by_treatment = [&](const PackedRows& rows) {
    const std::span<const TableRun> runs = segments.get_table_runs();
    const std::span<const RowSegments::ListedRow> all_listed_rows = segments.get_listed_rows();
    uint8_t treatment = kMixedTreatments;
    for (const Range indices : segments.get_treatment_order()) {
      const TableRun& first_run = runs[indices.begin];
      const TableRun& last_run = runs[indices.end - 1];
      if (std::exchange(treatment, first_run.treatment) != treatment) load_tables(segments, column, treatment);
      tables.run = &first_run;
      tables.position = position = first_run.positions.begin;
      end_position = last_run.positions.end;
      listed_rows = {std::ranges::lower_bound(all_listed_rows, position, {}, &RowSegments::ListedRow::position),
                     all_listed_rows.end()};
      rows.read_bins(segments.get_selection(), {first_run.rows.begin, last_run.rows.end}, consumer.consume_bins);
    }
  };
  if (table_count_ * column.get_table_bytes() > kMaxResidentTableBytes)
    consumer.consume_packed_rows = count_by_treatment;
  read_column(column_index, consumer);
  if (read_count != selected_count)
    throw_internal("cannot count column: read {} rows, expected {}", read_count, selected_count);
  column.overflows.insert(column.overflows.end(), overflows, tables.overflow_end);
  column.skipped_bin = tables.skipped_bin;
  column.increment_count += tables.increment_count;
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

void TileCounter::append_histograms(Column& column) {
  // A counting sort of the overflows by table.
  const std::vector<uint32_t> overflows = std::exchange(column.overflows, {});
  const std::span<uint32_t> overflow_bins = scratch_.overflows.get_span(overflows.size());
  std::vector<uint32_t> overflow_ends(table_count_ + 1);
  for (const uint32_t index : overflows) ++overflow_ends[index / column.stride + 1];
  std::inclusive_scan(overflow_ends.begin(), overflow_ends.end(), overflow_ends.begin());
  for (const uint32_t index : overflows) overflow_bins[overflow_ends[index / column.stride]++] = index % column.stride;

  const CountCode code = shard_segments_.size() > 1 ? code_ : CountCode::kPacked;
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
      counts[overflow_bins[index]] += kRowsPerOverflow;
    if (has_skipped_bin) {
      const uint64_t table_sum = sum_counts(counts);
      counts[column.skipped_bin] += row_count - table_sum;
      counter_sum += table_sum;
    }
    append_segment<uint32_t>(counts, row_count, scratch_.output, code);
  };
  while (next_segment_index < segments_.size()) append_histogram(class_count_, scratch_.output, append_next_segment);
  column.list_offsets.clear();
  if (const uint64_t count = std::exchange(column.increment_count, 0); has_skipped_bin && counter_sum != count)
    throw_internal("cannot count column: its counters sum to {}, expected increment_count={}", counter_sum, count);
}

std::optional<Bytes> TileCounter::flush() {
  if (shard_segments_.empty()) return std::nullopt;
  for (Column& column : columns_) append_histograms(column);
  return take_output();
}

Bytes TileCounter::take_output() {
  shard_segments_.clear();
  segments_.clear();
  scratch_.listed_bins.clear();
  row_count_ = 0;
  // The copy has the exact size, and the scratch memory keeps its capacity.
  Bytes output = scratch_.output;
  scratch_.output.clear();
  return output;
}

}  // namespace exactsplit
#endif
