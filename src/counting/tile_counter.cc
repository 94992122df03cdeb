#include "counting/tile_counter.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "common/preemption.h"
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

// Increments counters[table_indices[i] * stride + bins[i]] unless bins[i] is `skipped_bin`, and returns the end of the
// logged `overflows`. Adds to `increment_count`. Loads and stores limit it, so one load fetches two indices
// (journal/counting.md).
uint32_t* increment_counters(std::span<const uint16_t> bins, const uint16_t* table_indices, uint32_t stride,
                             uint32_t skipped_bin, uint8_t* counters, uint32_t* overflows, uint64_t& increment_count) {
  constexpr size_t kBatchSize = 1024;
  constexpr size_t kGroupSize = 16;
  const hn::Rebind<uint16_t, decltype(kWordTag)> short_tag;
  const auto increment_counter = [&](size_t index) {
    bool is_overflow = false;
#if HWY_ARCH_X86_64 && !HWY_IS_SANITIZER
    asm("addb $1, %0" : "+m"(counters[index]), "=@ccz"(is_overflow));  // Compilers add an instruction for the address.
#else
    is_overflow = ++counters[index] == 0;
#endif
    if (is_overflow) [[unlikely]]
      *overflows++ = index;
  };
  const auto increment_group = [&](const uint32_t* indices) __attribute__((always_inline)) {
    HWY_UNROLL(8)
    for (size_t lane = 0; lane < kGroupSize; lane += 2) {
      uint64_t pair = 0;
      std::memcpy(&pair, indices + lane, sizeof(pair));
      increment_counter(pair & UINT32_MAX);
      increment_counter(pair >> 32);
    }
  };
  HWY_ALIGN std::array<uint32_t, kBatchSize> indices;
  for (size_t row = 0; row < bins.size();) {
    const size_t end_row = std::min(row + kBatchSize, bins.size());
    uint32_t* end = indices.data();
    const uint32_t* next = end;
    for (; row + kGroupSize <= end_row; row += kGroupSize) {
      hwy::Prefetch(table_indices + row + kBatchSize);
      for (size_t lane = 0; lane < kGroupSize; lane += hn::Lanes(kWordTag)) {
        const auto tables = hn::PromoteTo(kWordTag, hn::LoadU(short_tag, &table_indices[row + lane]));
        const auto offsets = hn::PromoteTo(kWordTag, hn::LoadU(short_tag, &bins[row + lane]));
        const auto cells = hn::MulAdd(tables, hn::Set(kWordTag, stride), offsets);
        if (skipped_bin == kNoFrequentBin) {
          hn::Store(cells, kWordTag, std::exchange(end, end + hn::Lanes(kWordTag)));
        } else {
          end += hn::CompressStore(cells, hn::Ne(offsets, hn::Set(kWordTag, skipped_bin)), kWordTag, end);
        }
      }
      // The vector work overlaps with the increments of earlier indices, whose stores have completed.
      if (std::cmp_greater_equal(end - next, 4 * kGroupSize)) increment_group(std::exchange(next, next + kGroupSize));
    }
    for (; row < end_row; ++row) {
      if (bins[row] != skipped_bin) *end++ = table_indices[row] * stride + bins[row];
    }
    increment_count += end - indices.data();
    for (; next + kGroupSize <= end; next += kGroupSize) increment_group(next);
    for (; next < end; ++next) increment_counter(*next);
  }
  return overflows;
}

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

HWY_EXPORT(increment_counters);
HWY_EXPORT(widen_counters);

namespace {

constexpr uint32_t kRowsPerOverflow = 256;
constexpr uint32_t kNoOverflow = UINT32_MAX;
// With one more shard, row counts still fit in 32 bits.
constexpr size_t kMaxHeldRowCount = size_t{1} << 31;

// Returns a bin that at least an eighth of the first `bins` have, or kNoFrequentBin.
uint32_t find_frequent_bin(std::span<const uint16_t> bins) {
  constexpr size_t kSampleSize = 256;
  constexpr size_t kCandidateCount = 16;
  if (bins.size() < kSampleSize) return kNoFrequentBin;
  const auto count_rows = [=](uint16_t bin) { return std::ranges::count(bins.first<kSampleSize>(), bin); };
  const uint16_t bin = std::ranges::max(bins.first<kCandidateCount>(), {}, count_rows);
  return std::cmp_greater_equal(8 * count_rows(bin), kSampleSize) ? bin : kNoFrequentBin;
}

}  // namespace

struct TileCounter::Scratch {
  HugePageBuffer counters;
  ScratchBuffer<uint32_t> overflows;
  ScratchBuffer<uint32_t> overflow_links;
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
    size_bytes += size_t{segments.get_table_count()} * column.stride +
                  segments.get_listed_rows().size() * sizeof(uint16_t) +
                  row_count / kRowsPerOverflow * sizeof(uint32_t);
  }
  return size_bytes <= max_bytes_ && row_count <= kMaxHeldRowCount;
}

// Columns that are encoded as soon as they are counted share their memory, which then stays in the CPU's cache.
void TileCounter::allocate_counters(bool is_shared) {
  size_t stride = 0;
  for (const Column& column : columns_)
    stride = is_shared ? std::max<size_t>(stride, column.stride) : stride + column.stride;
  std::span<uint8_t> counters = scratch_.counters.get_span(table_count_ * stride);
  for (Column& column : columns_) {
    column.counters = counters.first(table_count_ * column.stride);
    if (!is_shared) counters = counters.subspan(column.counters.size());
  }
}

std::vector<uint32_t> TileCounter::add_row_counts(const RowSegments& segments) {
  std::vector<uint32_t> new_tables;
  if (shard_segments_.empty()) new_tables.push_back(0);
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
  const bool is_flushed = is_last || !can_hold_shard(segments);
  if (shard_segments_.empty()) {
    class_count_ = segments.get_class_count();
    table_count_ = segments.get_table_count();
    allocate_counters(is_flushed);
  }
  const std::vector<uint32_t> new_tables = add_row_counts(segments);
  for (size_t index = 0; index < columns_.size(); ++index) {
    Column& column = columns_[index];
    for (const size_t table_index : new_tables)
      std::fill_n(&column.counters[table_index * column.stride], column.stride, 0);
    const size_t held_bin_count = scratch_.listed_bins.size();
    count_column(segments, index, read_column);
    if (!is_flushed) continue;
    append_histograms(column);
    scratch_.listed_bins.resize(held_bin_count);
  }
  return is_flushed ? std::optional(take_output()) : std::nullopt;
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
  uint32_t* overflow_end = overflows;
  size_t position = 0;
  read_column(column_index, [&](std::span<const uint16_t> bins) {
    yield_to_small_jobs();
    const size_t first_position = std::exchange(position, position + bins.size());
    if (has_counted_rows) {
      if (first_position < kChunkRowCount && column.skipped_bin == kNoFrequentBin)
        column.skipped_bin = find_frequent_bin(bins);
      overflow_end = HWY_DYNAMIC_DISPATCH(increment_counters)(bins, segments.get_table_indices() + first_position,
                                                              column.stride, column.skipped_bin, column.counters.data(),
                                                              overflow_end, column.increment_count);
    }
    auto row = listed_rows.begin();
    for (; row != listed_rows.end() && row->position < position; ++row) {
      listed_bins[row->list_index] = bins[row->position - first_position];
    }
    listed_rows = {row, listed_rows.end()};
  });
  if (position != selected_count)
    throw_internal("cannot count column: read {} rows, expected {}", position, selected_count);
  column.overflows.insert(column.overflows.end(), overflows, overflow_end);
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
  const std::span<uint32_t> counts = scratch_.counts.get_span(column.stride);
  HWY_DYNAMIC_DISPATCH(widen_counters)(&column.counters[table_index * column.stride], counts);
  return counts;
}

void TileCounter::append_histograms(Column& column) {
  // One linked list of overflows for each table.
  const std::vector<uint32_t> overflows = std::exchange(column.overflows, {});
  const std::span<uint32_t> links = scratch_.overflow_links.get_span(overflows.size() + table_count_);
  const std::span<uint32_t> first_overflows = links.subspan(overflows.size());
  std::ranges::fill(first_overflows, kNoOverflow);
  for (uint32_t index = 0; index < overflows.size(); ++index) {
    links[index] = std::exchange(first_overflows[overflows[index] / column.stride], index);
  }

  const CountCode code = shard_segments_.size() > 1 ? code_ : CountCode::kPacked;
  // The skipped bin's count conserves the rows whatever the other counters hold, so their sum needs its own check.
  const bool has_skipped_bin = column.skipped_bin != kNoFrequentBin;
  uint64_t counter_sum = has_skipped_bin ? sum_counts(widen_table(column, 0)) : 0;
  for (uint32_t index = first_overflows[0]; index != kNoOverflow; index = links[index]) counter_sum += kRowsPerOverflow;
  size_t next_segment_index = 0;
  const auto append_next_segment = [&](uint32_t /*class_index*/) {
    const size_t segment_index = next_segment_index++;
    const auto [row_count, table_index] = segments_[segment_index];
    if (row_count == 0) return append_varint(0, scratch_.output);
    if (table_index == 0) return append_listed_segment(column, segment_index, code);
    const std::span<uint32_t> counts = widen_table(column, table_index);
    const size_t first_counter = size_t{table_index} * column.stride;
    for (uint32_t index = first_overflows[table_index]; index != kNoOverflow; index = links[index]) {
      counts[overflows[index] - first_counter] += kRowsPerOverflow;
    }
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
