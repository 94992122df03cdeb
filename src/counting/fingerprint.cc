#include "counting/fingerprint.h"

#include <fmt/format.h>
#include <hwy/cache_control.h>

#include <algorithm>
#include <array>

#include "common/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/fingerprint.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

template <typename Tag>
HWY_INLINE hn::Vec<Tag> multiply_bins([[maybe_unused]] Tag tag, hn::Vec<Tag> bins, uint64_t key) {
#if HWY_TARGET <= HWY_AVX3 || HWY_TARGET == HWY_SCALAR
  return hn::Mul(bins, hn::Set(tag, key));
#else
  // Without a 64-bit multiplication, two 32-bit products suffice, because the high half of a bin is zero.
  const hn::Repartition<uint32_t, Tag> half_tag;
  const auto low = hn::MulEven(hn::BitCast(half_tag, bins), hn::Set(half_tag, static_cast<uint32_t>(key)));
  const auto high = hn::MulEven(hn::BitCast(half_tag, bins), hn::Set(half_tag, static_cast<uint32_t>(key >> 32)));
  return hn::Add(low, hn::ShiftLeft<32>(high));
#endif
}

// Adds the first kColumnCount `columns` to the `row_sums` of the chunk at `first_row`.
template <size_t kColumnCount>
void add_column_group(const FingerprintColumn* columns, size_t first_row, std::span<uint64_t> row_sums) {
  HWY_ALIGN std::array<BinChunk, kColumnCount> bins;
  std::array<uint64_t, kColumnCount> keys;
  uint64_t key_sum = 0;
  for (size_t column = 0; column < kColumnCount; ++column) {
    columns[column].bins.read_chunk(first_row, bins[column]);
    keys[column] = columns[column].key;
    key_sum += keys[column];
  }
  const hn::ScalableTag<uint64_t> tag;
  const hn::Rebind<uint16_t, decltype(tag)> bin_tag;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= row_sums.size(); index += hn::Lanes(tag)) {
    hwy::Prefetch(row_sums.data() + index + kChunkRowCount);
    auto sums = hn::Add(hn::LoadU(tag, &row_sums[index]), hn::Set(tag, key_sum));
    for (size_t column = 0; column < kColumnCount; ++column) {
      sums =
          hn::Add(sums, multiply_bins(tag, hn::PromoteTo(tag, hn::LoadU(bin_tag, &bins[column][index])), keys[column]));
    }
    hn::StoreU(sums, tag, &row_sums[index]);
  }
  for (; index < row_sums.size(); ++index) {
    for (size_t column = 0; column < kColumnCount; ++column)
      row_sums[index] += keys[column] * (bins[column][index] + 1);
  }
}

void add_columns(std::span<const FingerprintColumn> columns, size_t first_row, std::span<uint64_t> row_sums) {
  constexpr size_t kGroupSize = 4;
  for (size_t offset = 0; offset < row_sums.size(); offset += kChunkRowCount) {
    const std::span<uint64_t> sums = row_sums.subspan(offset, std::min(kChunkRowCount, row_sums.size() - offset));
    size_t column = 0;
    for (; column + kGroupSize <= columns.size(); column += kGroupSize) {
      add_column_group<kGroupSize>(&columns[column], first_row + offset, sums);
    }
    for (; column < columns.size(); ++column) add_column_group<1>(&columns[column], first_row + offset, sums);
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(add_columns);

std::string Fingerprint::to_string() const { return fmt::format("{:016x}{:016x}", high, low); }

uint64_t compute_fingerprint_key(std::string_view column_name) {
  return std::stoull(compute_sha256(column_name).substr(0, 16), nullptr, 16) | 1;
}

void add_fingerprint_columns(std::span<const FingerprintColumn> columns, size_t first_row,
                             std::span<uint64_t> row_sums) {
  HWY_DYNAMIC_DISPATCH(add_columns)(columns, first_row, row_sums);
}

Fingerprint finish_fingerprint(std::span<const uint64_t> row_sums, std::span<const uint8_t> row_classes,
                               uint32_t class_count) {
  constexpr uint64_t kHighIncrement = 0x9E3779B97F4A7C15;
  std::array<uint64_t, UINT8_MAX> class_keys{};
  for (uint32_t class_index = 0; class_index < class_count; ++class_index)
    class_keys[class_index] = mix_bits(class_index + 1);
  Fingerprint fingerprint;
  for (size_t row = 0; row < row_sums.size(); ++row) {
    if (row_classes[row] >= class_count) continue;
    const uint64_t state = row_sums[row] + class_keys[row_classes[row]];
    fingerprint += {.low = mix_bits(state), .high = mix_bits(state + kHighIncrement)};
  }
  return fingerprint;
}

}  // namespace exactsplit
#endif
