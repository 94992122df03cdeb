#include "counting/row_selection.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "counting/pending_prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/row_selection.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "counting/compress_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

// Returns the 64 bits from `row` on. Those past the end of `mask` are arbitrary.
HWY_INLINE uint64_t load_mask_bits(std::span<const uint64_t> mask, size_t row) {
  const uint64_t next_word = mask[std::min(row / 64 + 1, mask.size() - 1)];
  return mask[row / 64] >> row % 64 | next_word << 1 << (63 - row % 64);
}

template <typename Value>
size_t compress_values(std::span<const uint64_t> mask, size_t first_row, std::span<const Value> values, Value* output) {
  constexpr size_t kGroupSize = 64;
  const CompressTag<Value> tag;
  constexpr size_t kLaneCount = hn::MaxLanes(CompressTag<Value>());
  Value* end = output;
  const auto append_lanes = [&](auto vector, uint64_t bits) HWY_ATTR {
    bits &= (uint64_t{1} << kLaneCount) - 1;
    hn::StoreU(compress_lanes(tag, vector, bits), tag, end);
    end += hwy::PopCount(bits);
  };
  size_t index = 0;
  for (; index + kGroupSize <= values.size(); index += kGroupSize) {
    const uint64_t bits = load_mask_bits(mask, first_row + index);
    HWY_UNROLL(16)
    for (size_t lane = 0; lane < kGroupSize; lane += kLaneCount)
      append_lanes(hn::LoadU(tag, &values[index + lane]), bits >> lane);
  }
  if (index == values.size()) return end - output;
  uint64_t bits = load_mask_bits(mask, first_row + index) & ((uint64_t{1} << (values.size() - index)) - 1);
  for (; index < values.size(); index += kLaneCount, bits >>= kLaneCount)
    append_lanes(hn::LoadN(tag, &values[index], values.size() - index), bits);
  return end - output;
}

size_t count_set_bits(std::span<const uint64_t> words) {
  size_t count = 0;
  for (const uint64_t word : words) count += hwy::PopCount(word);
  return count;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(count_set_bits);

namespace {

// Unpacks the `rows` that lie in the chunk of the first one.
std::span<const uint16_t> unpack_rows(const BinColumnView& column, Range rows, BinChunk& chunk) {
  const size_t offset = rows.begin % kChunkRowCount;
  const std::span<const uint16_t> bins = column.unpack_chunk(rows.begin - offset, chunk).subspan(offset);
  return bins.first(std::min<size_t>(bins.size(), rows.size()));
}

void consume_and_prefetch(std::span<const uint16_t> bins, const BinConsumer& consume,
                          std::span<const std::byte> bytes) {
  pending_prefetch = bytes;
  consume(bins);
  prefetch_bytes(std::exchange(pending_prefetch, {}));
}

}  // namespace

void read_all_bins(const BinColumnView& column, Range rows, const BinConsumer& consume) {
  alignas(64) BinChunk chunk;
  while (!rows.empty()) {
    const std::span<const uint16_t> bins = unpack_rows(column, rows, chunk);
    rows.begin += bins.size();
    consume_and_prefetch(bins, consume,
                         column.get_chunk_bytes(rows.begin + 2 * kChunkRowCount, rows.begin + 3 * kChunkRowCount));
  }
}

RowSelection::RowSelection(std::vector<uint64_t> mask, size_t row_count)
    : mask_(std::move(mask)), row_count_(row_count) {
  selected_count_ = HWY_DYNAMIC_DISPATCH(count_set_bits)(mask_);
  if (!is_sparse()) return;
  sparse_rows_.reserve(selected_count_);
  for (size_t index = 0; index < mask_.size(); ++index) {
    for (uint64_t word = mask_[index]; word != 0; word &= word - 1) {
      sparse_rows_.push_back(index * 64 + std::countr_zero(word));
    }
  }
}

template <typename Value>
std::span<const Value> RowSelection::select_values(size_t first_row, std::span<const Value> values,
                                                   Value* buffer) const {
  if (selected_count_ == row_count_) return values;
  HWY_EXPORT_T(kCompressValues, compress_values<Value>);
  return {buffer, HWY_DYNAMIC_DISPATCH_T(kCompressValues)(mask_, first_row, values, buffer)};
}

template std::span<const uint16_t> RowSelection::select_values(size_t, std::span<const uint16_t>, uint16_t*) const;
template std::span<const float> RowSelection::select_values(size_t, std::span<const float>, float*) const;
template std::span<const double> RowSelection::select_values(size_t, std::span<const double>, double*) const;

void RowSelection::gather_bins(const BinColumnView& column, Range column_rows, size_t first_row,
                               const BinConsumer& consume) const {
  alignas(64) BinChunk bins;
  alignas(64) std::array<uint32_t, kChunkRowCount> rows;
  auto next = std::ranges::lower_bound(sparse_rows_, first_row);
  const auto end = std::ranges::lower_bound(sparse_rows_, first_row + column_rows.size());
  const uint32_t shift = column_rows.begin - first_row;
  while (next != end) {
    const size_t count = std::min<size_t>(rows.size(), end - next);
    for (size_t index = 0; index < count; ++index) rows[index] = *next++ + shift;
    column.gather_bins({rows.data(), count}, bins.data());
    consume({bins.data(), count});
  }
}

void RowSelection::read_bins(const BinColumnView& column, Range column_rows, size_t first_row,
                             const BinConsumer& consume) const {
  if (selected_count_ == row_count_) return read_all_bins(column, column_rows, consume);
  if (is_sparse()) return gather_bins(column, column_rows, first_row, consume);
  alignas(64) BinChunk chunk;
  // Each call of `consume` has a fixed cost, so it gets the selected bins of several chunks.
  alignas(64) std::array<uint16_t, 2 * kChunkRowCount + kPaddingCount> buffer;
  size_t count = 0;
  // While a batch is consumed, the next two are prefetched.
  const size_t prefetched_row_count = kChunkRowCount * (1 + 2 * row_count_ / std::max<size_t>(1, selected_count_));
  size_t prefetched_end = column_rows.begin;
  for (size_t row = column_rows.begin; row < column_rows.end;) {
    const std::span<const uint16_t> bins = unpack_rows(column, {row, column_rows.end}, chunk);
    count += select_values(first_row + (row - column_rows.begin), bins, &buffer[count]).size();
    row += bins.size();
    if (count < kChunkRowCount && row < column_rows.end) continue;
    const size_t prefetched_begin = std::max(row, prefetched_end);
    prefetched_end = std::min<size_t>(row + prefetched_row_count, column_rows.end);
    consume_and_prefetch({buffer.data(), std::exchange(count, 0)}, consume,
                         column.get_chunk_bytes(prefetched_begin, prefetched_end));
  }
}

}  // namespace exactsplit
#endif
