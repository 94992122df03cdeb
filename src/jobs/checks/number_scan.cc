#include "jobs/checks/number_scan.h"

#include <algorithm>
#include <type_traits>

#include "jobs/inspect/repetition_sample.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "jobs/checks/number_scan.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kMaxLaneCount = 8;
constexpr hn::CappedTag<double, kMaxLaneCount> kNumberTag;
constexpr hn::RebindToUnsigned<decltype(kNumberTag)> kWordTag;
constexpr hn::Rebind<uint16_t, decltype(kNumberTag)> kCodeTag;
using Numbers = hn::Vec<decltype(kNumberTag)>;
using Words = hn::Vec<decltype(kWordTag)>;

HWY_INLINE Numbers load_numbers(const double* numbers) { return hn::LoadU(kNumberTag, numbers); }
HWY_INLINE Numbers load_numbers(const float* numbers) {
  return hn::PromoteTo(kNumberTag, hn::LoadU(hn::Rebind<float, decltype(kNumberTag)>(), numbers));
}

HWY_INLINE void store_narrowed(Words words, uint16_t* output) {
  hn::StoreU(hn::TruncateTo(kCodeTag, words), kCodeTag, output);
}

// Equals hash_number.
HWY_INLINE Words hash_numbers(Words bits) {
  Words hashes = hn::Not(bits);
  hashes = hn::Mul(hn::Xor(hashes, hn::ShiftRight<30>(hashes)), hn::Set(kWordTag, 0xBF58476D1CE4E5B9));
  hashes = hn::Mul(hn::Xor(hashes, hn::ShiftRight<27>(hashes)), hn::Set(kWordTag, 0x94D049BB133111EB));
  return hn::Xor(hashes, hn::ShiftRight<31>(hashes));
}

// Equals get_number_key, except for NaN.
HWY_INLINE Words get_number_keys(Words bits) {
  const hn::RebindToSigned<decltype(kWordTag)> signed_tag;
  const Words sign_fill = hn::BitCast(kWordTag, hn::BroadcastSignBit(hn::BitCast(signed_tag, bits)));
  const Words ordered_bits = hn::Xor(bits, hn::Or(sign_fill, hn::Set(kWordTag, uint64_t{1} << 63)));
  return hn::Or(hn::ShiftRight<2>(ordered_bits),
                hn::Set(kWordTag, static_cast<uint64_t>(CellKind::kNumber) << kCellKindShift));
}

// Adds `row_count` rows, a multiple of the lane count, of which the first has the index `first_row`.
template <typename Number>
void scan_vectors(const Number* numbers, const uint16_t* codes, size_t first_row, size_t row_count,
                  NumberScanLimits limits, ScannedNumbers& HWY_RESTRICT result) {
  const auto to_words = [](auto mask) HWY_ATTR { return hn::RebindMask(kWordTag, mask); };
  const Words one = hn::Set(kWordTag, 1);
  Words nonzero_counts = hn::Zero(kWordTag);
  Words max_magnitudes = hn::Zero(kWordTag);  // Their bits have their order.
  size_t evaluated_count = result.evaluated_count;
  size_t fraction_count = result.fraction_count;
  for (size_t row = 0; row < row_count; row += hn::Lanes(kNumberTag)) {
    const Numbers values = load_numbers(numbers + row);
    const Words row_codes = hn::PromoteTo(kWordTag, hn::LoadU(kCodeTag, codes + row));
    const Numbers magnitudes = hn::Abs(values);
    const auto is_present = to_words(hn::Eq(values, values));
    const auto is_read = hn::And(is_present, hn::Ne(row_codes, hn::Set(kWordTag, limits.skipped_code)));
    const auto is_evaluated = hn::Lt(row_codes, hn::Set(kWordTag, limits.evaluated_code_count));
    const auto is_nonzero = hn::And(is_evaluated, to_words(hn::Gt(magnitudes, hn::Zero(kNumberTag))));
    const Numbers fractions = hn::Sub(magnitudes, hn::Floor(magnitudes));
    const auto is_fraction = hn::And(is_evaluated, to_words(hn::Gt(fractions, hn::Zero(kNumberTag))));
    nonzero_counts = hn::MaskedAddOr(nonzero_counts, is_nonzero, nonzero_counts, one);
    max_magnitudes = hn::MaskedMaxOr(max_magnitudes, is_read, max_magnitudes, hn::BitCast(kWordTag, magnitudes));

    const Words hashes = hash_numbers(hn::BitCast(kWordTag, values));
    const auto is_sampled = hn::And(
        hn::And(is_read, to_words(hn::Lt(magnitudes, hn::Set(kNumberTag, kMinRoundedInteger)))),
        hn::Le(hn::ShiftLeft<RepetitionSample::kClassBitCount>(hashes), hn::Set(kWordTag, limits.max_value_hash)));
    if (!hn::AllFalse(kWordTag, is_sampled)) {
      store_narrowed(hn::Compress(hn::Iota(kWordTag, first_row + row), is_sampled),
                     &result.sampled_rows[result.sampled_count]);
      result.sampled_count += hn::CountTrue(kWordTag, is_sampled);
    }

    const Words keys = hn::IfThenElseZero(is_present, get_number_keys(hn::BitCast(kWordTag, values)));
    const Words buckets = hn::IfThenElse(is_present, hn::ShiftRight<64 - ScannedNumbers::kBucketBitCount>(hashes),
                                         hn::Set(kWordTag, ScannedNumbers::kMissingBucket));
    hn::StoreU(hn::Compress(keys, is_evaluated), kWordTag, &result.keys[evaluated_count]);
    store_narrowed(hn::Compress(row_codes, is_evaluated), &result.codes[evaluated_count]);
    store_narrowed(hn::Compress(buckets, is_evaluated), &result.buckets[evaluated_count]);
    evaluated_count += hn::CountTrue(kWordTag, is_evaluated);

    hn::StoreU(hn::Compress(get_number_keys(hn::BitCast(kWordTag, fractions)), is_fraction), kWordTag,
               &result.fraction_keys[fraction_count]);
    store_narrowed(hn::Compress(row_codes, is_fraction), &result.fraction_codes[fraction_count]);
    fraction_count += hn::CountTrue(kWordTag, is_fraction);
  }
  result.evaluated_count = evaluated_count;
  result.integer_count += hn::ReduceSum(kWordTag, nonzero_counts) - (fraction_count - result.fraction_count);
  result.fraction_count = fraction_count;
  result.max_magnitude = std::max(result.max_magnitude, std::bit_cast<double>(hn::ReduceMax(kWordTag, max_magnitudes)));
}

template <typename Number>
void scan_batch(std::span<const Number> numbers, std::span<const uint16_t> codes, NumberScanLimits limits,
                ScannedNumbers& result) {
  result.evaluated_count = result.sampled_count = result.integer_count = result.fraction_count = 0;
  result.max_magnitude = 0;
  const size_t whole_count = numbers.size() / kMaxLaneCount * kMaxLaneCount;
  scan_vectors(numbers.data(), codes.data(), 0, whole_count, limits, result);
  std::array<Number, kMaxLaneCount> last_numbers{};
  std::array<uint16_t, kMaxLaneCount> last_codes;
  last_codes.fill(limits.skipped_code);
  std::ranges::copy(numbers.subspan(whole_count), last_numbers.begin());
  std::ranges::copy(codes.subspan(whole_count), last_codes.begin());
  scan_vectors(last_numbers.data(), last_codes.data(), whole_count, kMaxLaneCount, limits, result);
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

void scan_numbers(NumericBatch numbers, std::span<const uint16_t> codes, NumberScanLimits limits,
                  ScannedNumbers& result) {
  if (const auto* floats = std::get_if<std::span<const float>>(&numbers)) {
    HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(scan_batch<float>)(*floats, codes, limits, result);
  } else {
    HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(scan_batch<double>)(std::get<1>(numbers), codes, limits, result);
  }
}

}  // namespace exactsplit
#endif
