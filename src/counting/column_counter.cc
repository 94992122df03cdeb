#include "counting/column_counter.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <utility>

#include "encoding/histogram_encoding.h"
#include "encoding/scratch_buffer.h"
#include "encoding/segment_encoding.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/column_counter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<uint32_t, 16> kWordTag;

// Increments counters[table_indices[i] * stride + bins[i]], and returns the end of the logged `overflows`.
uint32_t* increment_counters(std::span<const uint16_t> bins, const uint16_t* table_indices, uint32_t stride,
                             uint8_t* counters, uint32_t* overflows) {
  constexpr size_t kBatchSize = 512;
  constexpr size_t kUnrollCount = 16;
  constexpr size_t kPrefetchDistance = 1024;
  const hn::Rebind<uint16_t, decltype(kWordTag)> short_tag;
  const auto increment_counter = [&](uint32_t index) {
    if (++counters[index] == 0) [[unlikely]]
      *overflows++ = index;
  };
  HWY_ALIGN std::array<uint32_t, kBatchSize> indices;
  for (size_t first = 0; first < bins.size(); first += kBatchSize) {
    const size_t count = std::min(kBatchSize, bins.size() - first);
    const size_t unrolled_count = hwy::RoundDownTo(count, kUnrollCount);
    for (size_t index = 0; index < unrolled_count; index += hn::Lanes(kWordTag)) {
      const auto tables = hn::PromoteTo(kWordTag, hn::LoadU(short_tag, &table_indices[first + index]));
      const auto offsets = hn::PromoteTo(kWordTag, hn::LoadU(short_tag, &bins[first + index]));
      hn::Store(hn::MulAdd(tables, hn::Set(kWordTag, stride), offsets), kWordTag, &indices[index]);
    }
    for (size_t index = 0; index < unrolled_count; index += kUnrollCount) {
      hwy::Prefetch(table_indices + first + index + kPrefetchDistance);
      HWY_UNROLL(16)
      for (size_t lane = 0; lane < kUnrollCount; ++lane) increment_counter(indices[index + lane]);
    }
    for (size_t index = first + unrolled_count; index < first + count; ++index) {
      increment_counter(table_indices[index] * stride + bins[index]);
    }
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

}  // namespace

struct ColumnCounter::Scratch {
  ScratchBuffer<uint8_t> counters;
  ScratchBuffer<uint32_t> overflows;
  ScratchBuffer<uint32_t> overflow_links;
  ScratchBuffer<uint16_t> listed_bins;
  ScratchBuffer<uint32_t> counts;
  Bytes encoded;
};

ColumnCounter::Scratch& ColumnCounter::get_thread_scratch() {
  thread_local Scratch scratch;
  return scratch;
}

ColumnCounter::ColumnCounter(const RowSegments& segments, uint32_t bin_count)
    : segments_(segments),
      stride_(HistogramShape{1, bin_count}.get_stride()),
      scratch_(get_thread_scratch()),
      counters_(scratch_.counters.get_span(size_t{segments.get_table_count()} * stride_)),
      overflows_(scratch_.overflows.get_span(segments.get_selection().get_selected_count() / kRowsPerOverflow)),
      listed_bins_(scratch_.listed_bins.get_span(segments.get_listed_rows().size())),
      remaining_listed_rows_(segments.get_listed_rows()) {
  std::ranges::fill(counters_, 0);
}

void ColumnCounter::add_bins(std::span<const uint16_t> bins) {
  const size_t first_position = std::exchange(position_, position_ + bins.size());
  if (segments_.get_table_count() > 1) {
    const uint32_t* overflow_end =
        HWY_DYNAMIC_DISPATCH(increment_counters)(bins, segments_.get_table_indices() + first_position, stride_,
                                                 counters_.data(), overflows_.data() + overflow_count_);
    overflow_count_ = overflow_end - overflows_.data();
  }
  auto row = remaining_listed_rows_.begin();
  for (; row != remaining_listed_rows_.end() && row->position < position_; ++row) {
    listed_bins_[row->list_index] = bins[row->position - first_position];
  }
  remaining_listed_rows_ = {row, remaining_listed_rows_.end()};
}

void ColumnCounter::append_listed_segment(std::span<const uint16_t> bins, Bytes& output) {
  if (is_bin_list(bins.size(), stride_)) {
    append_varint(bins.size(), output);
    return append_bins(bins, output);
  }
  const std::span<uint32_t> counts = scratch_.counts.get_span(stride_);
  std::ranges::fill(counts, 0);
  for (const uint16_t bin : bins) ++counts[bin];
  append_segment<uint32_t>(counts, bins.size(), output);
}

void ColumnCounter::append_histograms(Bytes& output) {
  if (const size_t expected_count = segments_.get_selection().get_selected_count(); position_ != expected_count) {
    throw_internal("cannot encode histograms: counted {} rows, expected {}", position_, expected_count);
  }
  // One linked list of overflows for each table.
  const std::span<uint32_t> links = scratch_.overflow_links.get_span(overflow_count_ + segments_.get_table_count());
  const std::span<uint32_t> first_overflows = links.subspan(overflow_count_);
  std::ranges::fill(first_overflows, kNoOverflow);
  for (uint32_t index = 0; index < overflow_count_; ++index) {
    links[index] = std::exchange(first_overflows[overflows_[index] / stride_], index);
  }

  Bytes& encoded = scratch_.encoded;
  encoded.clear();
  auto segment = segments_.get_segments().begin();
  std::span<const uint16_t> listed_bins = listed_bins_;
  const auto append_next_segment = [&](uint32_t /*class_index*/) {
    const auto [row_count, table_index] = *segment++;
    if (table_index == 0) {
      append_listed_segment(listed_bins.first(row_count), encoded);
      listed_bins = listed_bins.subspan(row_count);
      return;
    }
    const std::span<uint32_t> counts = scratch_.counts.get_span(stride_);
    const size_t first_counter = size_t{table_index} * stride_;
    HWY_DYNAMIC_DISPATCH(widen_counters)(&counters_[first_counter], counts);
    for (uint32_t index = first_overflows[table_index]; index != kNoOverflow; index = links[index]) {
      counts[overflows_[index] - first_counter] += kRowsPerOverflow;
    }
    append_segment<uint32_t>(counts, row_count, encoded);
  };
  while (segment != segments_.get_segments().end()) {
    append_histogram(segments_.get_class_count(), encoded, append_next_segment);
  }
  output += encoded;
}

}  // namespace exactsplit
#endif
