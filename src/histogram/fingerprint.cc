#include "histogram/fingerprint.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "histogram/fingerprint.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

// Adds key * (bins[i] + 1) to row_sums[i].
void add_keyed_bins(std::span<const uint16_t> bins, uint64_t key, uint64_t* row_sums) {
  const hn::ScalableTag<uint64_t> tag;
  const hn::Rebind<uint16_t, decltype(tag)> bin_tag;
  const auto keys = hn::Set(tag, key);
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= bins.size(); index += hn::Lanes(tag)) {
    const auto terms = hn::MulAdd(hn::PromoteTo(tag, hn::LoadU(bin_tag, &bins[index])), keys, keys);
    hn::StoreU(hn::Add(hn::LoadU(tag, row_sums + index), terms), tag, row_sums + index);
  }
  for (; index < bins.size(); ++index) row_sums[index] += key * bins[index] + key;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(add_keyed_bins);

std::string Fingerprint::to_string() const { return fmt::format("{:016x}{:016x}", high, low); }

uint64_t compute_fingerprint_key(std::string_view column_name) {
  return std::stoull(compute_sha256(column_name).substr(0, 16), nullptr, 16) | 1;
}

void add_fingerprint_columns(std::span<const FingerprintColumn> columns, size_t first_position,
                             std::span<uint64_t> row_sums) {
  // The sums of one batch stay in the L1 cache while all columns are added.
  constexpr size_t kBatchSize = 2048;
  for (size_t first = 0; first < row_sums.size(); first += kBatchSize) {
    const Range positions{first_position + first, first_position + std::min(first + kBatchSize, row_sums.size())};
    for (const FingerprintColumn& column : columns) {
      uint64_t* next_sum = &row_sums[first];
      visit_chunks(column.bins, positions, [&](std::span<const uint16_t> bins) {
        HWY_DYNAMIC_DISPATCH(add_keyed_bins)(bins, column.key, next_sum);
        next_sum += bins.size();
      });
    }
  }
}

Fingerprint finish_fingerprint(std::span<const uint64_t> row_sums, const RowOrder& order) {
  constexpr uint64_t kHighIncrement = 0x9E3779B97F4A7C15;
  Fingerprint fingerprint;
  for (uint32_t class_index = 0; class_index < order.get_class_count(); ++class_index) {
    const uint64_t class_key = mix_bits(class_index + 1);
    const Range positions = order.get_class_positions(class_index);
    for (const uint64_t row_sum : row_sums.subspan(positions.begin, positions.size())) {
      fingerprint += {.low = mix_bits(row_sum + class_key), .high = mix_bits(row_sum + class_key + kHighIncrement)};
    }
  }
  return fingerprint;
}

}  // namespace exactsplit
#endif
