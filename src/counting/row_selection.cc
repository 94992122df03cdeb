#include "counting/row_selection.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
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

template <typename Value>
size_t compress_values(const uint8_t* mask, size_t first_row, std::span<const Value> values, Value* output) {
  constexpr size_t kGroupSize = 64;
  const CompressTag<Value> tag;
  constexpr size_t kLaneCount = hn::MaxLanes(CompressTag<Value>());
  using MaskWord = hwy::UnsignedFromSize<hwy::DivCeil(kLaneCount, size_t{8})>;
  Value* end = output;
  size_t index = 0;
  const auto compress_until = [&](size_t end_index) {
    for (; index < end_index; ++index) {
      *end = values[index];
      end += mask[(first_row + index) / 8] >> (first_row + index) % 8 & 1;
    }
  };
  compress_until(std::min(values.size(), -first_row % 8));
  for (const uint8_t* bytes = mask + (first_row + index) / 8; index + kGroupSize <= values.size();
       index += kGroupSize, bytes += kGroupSize / 8) {
    HWY_UNROLL(16)
    for (size_t lane = 0; lane < kGroupSize; lane += kLaneCount) {
      MaskWord word = 0;
      std::memcpy(&word, bytes + lane / 8, sizeof(word));
      const uint64_t bits = word >> lane % 8 & ((uint64_t{1} << kLaneCount) - 1);
      hn::StoreU(compress_lanes(tag, hn::LoadU(tag, &values[index + lane]), bits), tag, end);
      end += hwy::PopCount(bits);
    }
  }
  compress_until(values.size());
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
  const auto* mask = reinterpret_cast<const uint8_t*>(mask_.data());
  return {buffer, HWY_DYNAMIC_DISPATCH_T(kCompressValues)(mask, first_row, values, buffer)};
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
