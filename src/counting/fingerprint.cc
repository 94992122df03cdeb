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

// Adds the hashes of `cells`, whose first xorshift is done, to `sums`, and their upper halves to `upper_sums`.
template <typename Tag>
HWY_INLINE void add_cell_hashes(Tag tag, hn::Vec<Tag> cells, hn::Vec<Tag>& sums, hn::Vec<Tag>& upper_sums) {
  cells = hn::Mul(cells, hn::Set(tag, 0x85EBCA6B));
  cells = hn::Mul(hn::Xor(cells, hn::ShiftRight<13>(cells)), hn::Set(tag, 0xC2B2AE35));
  const auto upper_halves = hn::ShiftRight<16>(cells);
  sums = hn::Add(sums, hn::Xor(cells, upper_halves));
  upper_sums = hn::Add(upper_sums, upper_halves);
}

// The sum of the lower halves of at most 2^16 hashes has 32 bits, so it follows from the two wrapped sums.
uint64_t sum_cell_batch(std::span<const uint16_t> bins, const uint16_t* anchors) {
  const hn::ScalableTag<uint32_t> tag;
  auto sums = hn::Zero(tag);
  auto upper_sums = hn::Zero(tag);
  size_t index = 0;
#if HWY_TARGET != HWY_SCALAR
  const hn::Repartition<uint16_t, decltype(tag)> short_tag;
  for (; index + hn::Lanes(short_tag) <= bins.size(); index += hn::Lanes(short_tag)) {
    hwy::Prefetch(anchors + index + kChunkRowCount);
    const auto upper = hn::LoadU(short_tag, anchors + index);
    const auto lower =
        hn::IfThenZeroElse(hn::Eq(upper, hn::Zero(short_tag)), hn::Xor(hn::LoadU(short_tag, &bins[index]), upper));
    add_cell_hashes(tag, hn::ZipLower(tag, lower, upper), sums, upper_sums);
    add_cell_hashes(tag, hn::ZipUpper(tag, lower, upper), sums, upper_sums);
  }
#endif
  for (; index < bins.size(); ++index) {
    const uint32_t anchor = anchors[index];
    if (anchor == kFilteredAnchor) continue;
    const auto cell = hn::Set(tag, anchor << 16 | (bins[index] ^ anchor));
    add_cell_hashes(tag, hn::IfThenElseZero(hn::FirstN(tag, 1), cell), sums, upper_sums);
  }
  const uint64_t upper_sum = uint64_t{hn::ReduceSum(tag, upper_sums)} << 16;
  return upper_sum + static_cast<uint32_t>(hn::ReduceSum(tag, sums) - upper_sum);
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(add_columns);
HWY_EXPORT(sum_cell_batch);

namespace {

Fingerprint hash_state(uint64_t state) {
  constexpr uint64_t kHighIncrement = 0x9E3779B97F4A7C15;
  return {.low = mix_bits(state), .high = mix_bits(state + kHighIncrement)};
}

constexpr uint32_t kGroupsPerStratum = 128;

uint32_t compute_group(uint32_t class_index, uint32_t stratum_index) {
  return kGroupsPerStratum * stratum_index + class_index;
}

}  // namespace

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
  std::array<uint64_t, UINT8_MAX> class_keys{};
  for (uint32_t class_index = 0; class_index < class_count; ++class_index)
    class_keys[class_index] = mix_bits(class_index + 1);
  Fingerprint fingerprint;
  for (size_t row = 0; row < row_sums.size(); ++row) {
    if (row_classes[row] >= class_count) continue;
    fingerprint += hash_state(row_sums[row] + class_keys[row_classes[row]]);
  }
  return fingerprint;
}

uint16_t compute_anchor(uint64_t row_sum, uint32_t class_index, uint32_t stratum_index) {
  return 1 + (static_cast<uint32_t>(mix_bits(row_sum) >> 48) + compute_group(class_index, stratum_index)) % UINT16_MAX;
}

// Anchors are 1 to 65535, so a carry adds 1 and a borrow subtracts 1.
bool convert_from_base_anchors(std::span<uint16_t> anchors, const uint8_t* classes, const uint8_t* strata) {
  uint16_t unknown_mask = 0;
  for (size_t row = 0; row < anchors.size(); ++row) {
    const uint16_t mask = classes[row] < kGroupsPerStratum ? UINT16_MAX : 0;
    const auto group = static_cast<uint16_t>(compute_group(classes[row], strata[row]));
    const auto sum = static_cast<uint16_t>(anchors[row] + group);
    unknown_mask |= anchors[row] == kFilteredAnchor ? mask : 0;
    anchors[row] = (sum + (sum < group ? 1 : 0)) & mask;
  }
  return unknown_mask == 0;
}

void convert_to_base_anchors(std::span<uint16_t> anchors, const uint8_t* classes, const uint8_t* strata) {
  for (size_t row = 0; row < anchors.size(); ++row) {
    const uint16_t mask = classes[row] < kGroupsPerStratum ? UINT16_MAX : 0;
    const auto group = static_cast<uint16_t>(compute_group(classes[row], strata[row]));
    anchors[row] = (anchors[row] - group - (anchors[row] <= group ? 1 : 0)) & mask;
  }
}

uint64_t sum_cell_hashes(std::span<const uint16_t> bins, const uint16_t* anchors) {
  constexpr size_t kBatchSize = size_t{1} << 16;
  uint64_t sum = 0;
  for (size_t index = 0; index < bins.size(); index += kBatchSize) {
    sum += HWY_DYNAMIC_DISPATCH(sum_cell_batch)(bins.subspan(index, std::min(kBatchSize, bins.size() - index)),
                                                anchors + index);
  }
  return sum;
}

uint64_t hash_row_amount(int64_t weight, int64_t amount) { return mix_bits(mix_bits(amount) + weight); }

Fingerprint hash_stratum_sums(uint32_t stratum_index, SumSpan sums) {
  Fingerprint terms;
  for (uint32_t treatment = 0; treatment < sums.size(); ++treatment) {
    uint64_t state = compute_group(get_class_index(treatment, kNegativeLabel), stratum_index);
    for (const auto member : kSumMembers) {
      state = mix_bits(state + static_cast<uint64_t>(sums[treatment].*member));
      state = mix_bits(state + static_cast<uint64_t>(sums[treatment].*member >> 64));
    }
    terms += hash_state(state);
  }
  return terms;
}

Fingerprint hash_column_sum(std::string_view column_name, uint64_t column_sum) {
  return hash_state(compute_fingerprint_key(column_name) + column_sum);
}

Fingerprint hash_class_count(uint32_t class_index, uint32_t stratum_index, uint64_t row_count) {
  return row_count == 0 ? Fingerprint()
                        : hash_state(mix_bits(compute_group(class_index, stratum_index) + 1) + row_count);
}

}  // namespace exactsplit
#endif
