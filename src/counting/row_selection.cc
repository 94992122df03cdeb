#include "counting/row_selection.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "counting/bit_planes.h"
#include "counting/pending_prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/row_selection.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "counting/compress_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

// Copies the bits from `first_row` on to `words`. Those past the end of `mask` are arbitrary.
HWY_INLINE void align_mask(std::span<const uint64_t> mask, size_t first_row,
                           std::span<uint64_t, kChunkWordCount> words) {
  constexpr size_t kPrefetchedWordIndex = 4 * kChunkWordCount;
  const uint64_t* source = &mask[first_row / kPlaneWordBits];
  const size_t available_count = mask.size() - first_row / kPlaneWordBits;
  std::array<uint64_t, kChunkWordCount + 1> last_words;
  if (available_count < last_words.size()) {
    last_words.fill(0);
    std::copy_n(source, available_count, last_words.begin());
    source = last_words.data();
  } else if (available_count > kPrefetchedWordIndex + kChunkWordCount) {
    hwy::Prefetch(source + kPrefetchedWordIndex);
    hwy::Prefetch(source + kPrefetchedWordIndex + kChunkWordCount / 2);
  }
  const hn::CappedTag<uint64_t, kChunkWordCount> tag;
  const int shift = static_cast<int>(first_row % kPlaneWordBits);
  for (size_t index = 0; index < kChunkWordCount; index += hn::Lanes(tag)) {
    const auto upper_bits = hn::ShiftLeftSame(hn::ShiftLeft<1>(hn::LoadU(tag, source + index + 1)), 63 - shift);
    hn::StoreU(hn::Or(hn::ShiftRightSame(hn::LoadU(tag, source + index), shift), upper_bits), tag, &words[index]);
  }
}

// Returns kLaneCount bits from bit `lane` on. One load replaces the shifts of a word.
template <size_t kLaneCount>
HWY_INLINE uint64_t load_lane_bits(const uint8_t* bytes, size_t lane) {
  hwy::UnsignedFromSize<hwy::DivCeil(kLaneCount, 8)> bits = 0;
  std::memcpy(&bits, bytes + lane / 8, sizeof(bits));
  return bits >> lane % 8 & ((uint64_t{1} << kLaneCount) - 1);
}

// Meanwhile it prefetches pending_prefetch, which has at most 2 bytes for each value.
template <typename Value>
size_t compress_values(std::span<const uint64_t> mask, size_t first_row, std::span<const Value> values, Value* output) {
  const CompressTag<Value> tag;
  constexpr size_t kLaneCount = hn::MaxLanes(CompressTag<Value>());
  Value* end = output;
  for (; !values.empty(); first_row += kChunkRowCount) {
    const size_t count = std::min(values.size(), kChunkRowCount);
    HWY_ALIGN std::array<uint64_t, kChunkWordCount> words;
    align_mask(mask, first_row, words);
    const auto append_lanes = [&](auto vector, uint64_t bits) HWY_ATTR {
      hn::StoreU(compress_lanes(tag, vector, bits), tag, end);
      end += hwy::PopCount(bits);
    };
    size_t index = 0;
    const std::span<const std::byte> later_bytes = std::exchange(pending_prefetch, {});
    const std::byte* line =
        later_bytes.empty() ? reinterpret_cast<const std::byte*>(values.data()) : later_bytes.data();
    const size_t step = later_bytes.size() / kChunkWordCount;
    for (; index + kPlaneWordBits <= count; index += kPlaneWordBits, line += step) {
      prefetch_to_level_2(line);
      prefetch_to_level_2(line + kCacheLineSize);
      const auto* const bytes = reinterpret_cast<const uint8_t*>(&words[index / kPlaneWordBits]);
      HWY_UNROLL(16)
      for (size_t lane = 0; lane < kPlaneWordBits; lane += kLaneCount)
        append_lanes(hn::LoadU(tag, &values[index + lane]), load_lane_bits<kLaneCount>(bytes, lane));
    }
    uint64_t bits = index == count ? 0 : words[index / kPlaneWordBits] & ((uint64_t{1} << (count - index)) - 1);
    for (; index < count; index += kLaneCount, bits >>= kLaneCount)
      append_lanes(hn::LoadN(tag, &values[index], count - index), bits & ((uint64_t{1} << kLaneCount) - 1));
    values = values.subspan(count);
  }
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

// Returns the packed chunk to prefetch while that of `row` is processed.
std::span<const std::byte> get_later_chunk(const BinColumnView& column, size_t row) {
  return column.get_chunk_bytes(row + 3 * kChunkRowCount, row + 4 * kChunkRowCount);
}

}  // namespace

void read_all_bins(const BinColumnView& column, Range rows, const BinConsumer& consume) {
  alignas(64) BinChunk chunk;
  while (!rows.empty()) {
    const std::span<const uint16_t> bins = unpack_rows(column, rows, chunk);
    pending_prefetch = get_later_chunk(column, rows.begin);
    rows.begin += bins.size();
    consume(bins);
    prefetch_bytes(std::exchange(pending_prefetch, {}));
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
  for (size_t row = column_rows.begin; row < column_rows.end;) {
    const std::span<const uint16_t> bins = unpack_rows(column, {row, column_rows.end}, chunk);
    pending_prefetch = get_later_chunk(column, row);
    count += select_values(first_row + (row - column_rows.begin), bins, &buffer[count]).size();
    row += bins.size();
    if (count >= kChunkRowCount || row == column_rows.end) consume({buffer.data(), std::exchange(count, 0)});
  }
}

}  // namespace exactsplit
#endif
