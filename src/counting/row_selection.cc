#include "counting/row_selection.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/row_selection.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

// Moves the lanes of `vector` whose bits are set to the front. Without AVX-512, Highway derives the shuffle of 16-bit
// lanes from a smaller table, which takes twice as long (journal/counting.md).
template <typename Tag>
HWY_INLINE hn::Vec<Tag> compress_lanes([[maybe_unused]] Tag tag, hn::Vec<Tag> vector, uint64_t bits) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (sizeof(hn::TFromD<Tag>) == 2 && hn::MaxLanes(Tag()) == 8) {
    alignas(16) static constexpr auto kShuffles = [] {
      std::array<std::array<uint16_t, 8>, 256> shuffles{};
      for (uint32_t mask = 0; mask < shuffles.size(); ++mask) {
        for (uint32_t rest = mask, lane = 0; rest != 0; rest &= rest - 1)
          shuffles[mask][lane++] = 0x0100 + 0x0202 * std::countr_zero(rest);
      }
      return shuffles;
    }();
    return hn::TableLookupBytes(vector, hn::Load(tag, kShuffles[bits].data()));
  }
#endif
  return hn::CompressBits(vector, reinterpret_cast<const uint8_t*>(&bits));
}

template <typename Value>
size_t compress_values(const uint8_t* mask, size_t first_row, std::span<const Value> values, Value* output) {
  constexpr size_t kGroupSize = 32;
  // Older targets compress more than eight 16-bit lanes slowly.
  const hn::CappedTag<Value, HWY_TARGET <= HWY_AVX3_DL || sizeof(Value) != 2 ? kGroupSize : 8> tag;
  const auto load_bits = [=](size_t index) {
    uint64_t bits = 0;
    std::memcpy(&bits, mask + (first_row + index) / 8, sizeof(bits));
    return bits >> (first_row + index) % 8;
  };
  size_t count = 0;
  size_t index = 0;
  for (; index + kGroupSize <= values.size(); index += kGroupSize) {
    const uint64_t group_bits = load_bits(index);
    HWY_UNROLL(8)
    for (size_t lane = 0; lane < kGroupSize; lane += hn::Lanes(tag)) {
      const uint64_t bits = group_bits >> lane & ((uint64_t{1} << hn::Lanes(tag)) - 1);
      hn::StoreU(compress_lanes(tag, hn::LoadU(tag, &values[index + lane]), bits), tag, output + count);
      count += hwy::PopCount(bits);
    }
  }
  for (; index < values.size(); ++index) {
    output[count] = values[index];
    count += load_bits(index) & 1;
  }
  return count;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

RowSelection::RowSelection(std::vector<uint64_t> mask, size_t row_count)
    : mask_(std::move(mask)), row_count_(row_count) {
  mask_.push_back(0);  // For unaligned loads.
  for (const uint64_t word : mask_) selected_count_ += std::popcount(word);
  if (!is_sparse()) return;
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

void RowSelection::read_bins(const BinColumnView& column, const BinConsumer& consume) const {
  alignas(64) BinChunk bins;
  if (is_sparse()) {
    for (size_t first = 0; first < selected_count_; first += bins.size()) {
      const size_t count = std::min(bins.size(), selected_count_ - first);
      column.gather_bins(std::span(sparse_rows_).subspan(first, count), bins.data());
      consume({bins.data(), count});
    }
    return;
  }
  // Each call of `consume` has a fixed cost, so it gets the selected bins of several chunks.
  alignas(64) std::array<uint16_t, 2 * kChunkRowCount + kPaddingCount> buffer;
  size_t count = 0;
  for (size_t row = 0; row < row_count_; row += kChunkRowCount) {
    const std::span<const uint16_t> selected = select_values(row, column.read_chunk(row, bins), &buffer[count]);
    const uint16_t* const first = selected.data() - count;
    count += selected.size();
    if (count >= kChunkRowCount || row + kChunkRowCount >= row_count_) consume({first, std::exchange(count, 0)});
  }
}

}  // namespace exactsplit
#endif
