#include "shard/bin_sorter.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <variant>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "shard/bin_sorter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using Cursor = BinSorter::Cursor;

// In elements. A run's streams are too short for the hardware prefetcher.
constexpr size_t kPrefetchDistance = 512;

// Moves `values`, which begin at `first_offset` in their window, to the output of one run.
void gather_run(std::span<const uint16_t> values, size_t first_offset, Cursor& cursor) {
  constexpr size_t kGroupSize = 32;
  const auto [offsets, output] = cursor;
  const size_t end_offset = first_offset + values.size();
  size_t index = 0;
  for (; index + kGroupSize <= offsets.size() && offsets[index + kGroupSize - 1] < end_offset; index += kGroupSize) {
    hwy::Prefetch(offsets.data() + index + kPrefetchDistance);
    hwy::Prefetch(output + index + kPrefetchDistance);
    HWY_UNROLL(32)
    for (size_t lane = 0; lane < kGroupSize; ++lane) {
      uint16_t value = values[offsets[index + lane] - first_offset];
      asm("" : "+r"(value));  // Vector inserts are slower than scalar stores.
      output[index + lane] = value;
    }
  }
  for (; index < offsets.size() && offsets[index] < end_offset; ++index)
    output[index] = values[offsets[index] - first_offset];
  cursor = {offsets.subspan(index), output + index};
}

// The same for all runs. With AVX-512, a run takes its values from 128 at a time with two permutations, which costs
// 0.21 instead of 0.45 ns a value for eight runs (journal/counting-order.md).
void gather_runs(std::span<const uint16_t> values, size_t first_offset, std::span<Cursor> cursors) {
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3
  constexpr size_t kMaxRunCount = 16;
  constexpr hn::FixedTag<uint16_t, 32> kTag;
  constexpr size_t kLaneCount = hn::MaxLanes(kTag);
  constexpr size_t kGroupSize = 4 * kLaneCount;
  for (; cursors.size() <= kMaxRunCount && values.size() >= kGroupSize; values = values.subspan(kGroupSize)) {
    const auto load_values = [&](size_t index) { return hn::LoadU(kTag, &values[index * kLaneCount]); };
    const auto first = load_values(0);
    const auto second = load_values(1);
    const auto third = load_values(2);
    const auto fourth = load_values(3);
    for (Cursor& cursor : cursors) {
      for (size_t count = kLaneCount; count == kLaneCount;) {
        const auto [offsets, output] = cursor;
        hwy::Prefetch(offsets.data() + kPrefetchDistance);
        hwy::Prefetch(output + kPrefetchDistance);
        const auto is_present = hn::FirstN(kTag, std::min(offsets.size(), kLaneCount));
        const auto indices = hn::Sub(hn::MaskedLoad(is_present, kTag, offsets.data()), hn::Set(kTag, first_offset));
        const auto is_taken = hn::And(is_present, hn::Lt(indices, hn::Set(kTag, kGroupSize)));
        const auto lanes = hn::IndicesFromVec(kTag, hn::And(indices, hn::Set(kTag, 2 * kLaneCount - 1)));
        hn::BlendedStore(hn::IfThenElse(hn::TestBit(indices, hn::Set(kTag, 2 * kLaneCount)),
                                        hn::TwoTablesLookupLanes(kTag, third, fourth, lanes),
                                        hn::TwoTablesLookupLanes(kTag, first, second, lanes)),
                         is_taken, kTag, output);
        count = hn::CountTrue(kTag, is_taken);
        cursor = {offsets.subspan(count), output + count};
      }
    }
    first_offset += kGroupSize;
  }
#endif
  for (Cursor& cursor : cursors) gather_run(values, first_offset, cursor);
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(gather_runs);

BinSorter::BinSorter(const RowOrder& order, const RowSelection* selection, size_t first_position,
                     std::span<uint16_t> scratch)
    : cursors_(order.get_window_count()) {
  uint16_t* const selected_offsets = scratch.data() + order.get_row_count();
  size_t count = 0;
  for (const RowOrder::Run& run : order.get_runs()) {
    std::span<const uint16_t> offsets = order.get_offsets(run);
    if (selection != nullptr)
      offsets = selection->select_values(first_position + run.positions.begin, offsets, selected_offsets + count);
    cursors_[run.first_window_row / RowOrder::kWindowRowCount].push_back({offsets, scratch.data() + count});
    count += offsets.size();
  }
  bins_ = scratch.first(count);
  is_sparse_ = count < order.get_row_count() / 2;
}

void BinSorter::add_bins(size_t first_row, std::span<const uint16_t> bins) {
  HWY_DYNAMIC_DISPATCH(gather_runs)(bins, first_row % RowOrder::kWindowRowCount,
                                    cursors_[first_row / RowOrder::kWindowRowCount]);
}

void BinSorter::add_numbers(size_t first_row, NumericBatch batch, const NumericBinner& binner) {
  const auto add_values = [&]<typename Value>(std::span<const Value> values) {
    if (!is_sparse_) {
      alignas(64) std::array<uint16_t, kMaxBatchRows> bins;
      binner.bin_values(values, bins);
      return add_bins(first_row, {bins.data(), values.size()});
    }
    const size_t first_offset = first_row % RowOrder::kWindowRowCount;
    alignas(64) std::array<Value, kMaxBatchRows> selected_values;
    const std::span<Cursor> cursors = cursors_[first_row / RowOrder::kWindowRowCount];
    std::array<uint16_t, UINT8_MAX + 1> counts;  // A window has at most one run for each key.
    Value* end = selected_values.data();
    for (size_t index = 0; index < cursors.size(); ++index) {
      const std::span<const uint16_t> offsets = cursors[index].offsets;
      size_t count = 0;
      for (; count < offsets.size() && offsets[count] - first_offset < values.size(); ++count)
        end[count] = values[offsets[count] - first_offset];
      counts[index] = count;
      end += count;
    }
    // One call for all runs, because the binner pads its input to whole groups of vectors.
    alignas(64) std::array<uint16_t, kMaxBatchRows> bins;
    binner.bin_values(std::span<const Value>(selected_values.data(), end), bins);
    const uint16_t* next_bin = bins.data();
    for (size_t index = 0; Cursor& cursor : cursors) {
      const size_t count = counts[index++];
      cursor = {cursor.offsets.subspan(count), std::copy_n(next_bin, count, cursor.output)};
      next_bin += count;
    }
  };
  std::visit(add_values, batch);
}

}  // namespace exactsplit
#endif
