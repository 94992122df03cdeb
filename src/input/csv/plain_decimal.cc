#include "input/csv/plain_decimal.h"

#include <fast_float/fast_float.h>

#include <algorithm>
#include <array>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/csv/plain_decimal.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

constexpr double kUnparsed = std::numeric_limits<double>::quiet_NaN();

#if HWY_TARGET == HWY_SCALAR || HWY_HAVE_SCALABLE || HWY_TARGET_IS_SVE
void parse_fields(const CsvFields& /*fields*/, char /*decimal_separator*/, std::span<double> numbers) {
  std::ranges::fill(numbers, kUnparsed);
}
#else
namespace hn = hwy::HWY_NAMESPACE;

// A field is loaded as up to three 64-bit words, of which word 0 ends with it. A character's position counts from 1 at
// the field's end.
constexpr int64_t kMaxFieldSize = 24;

using WordTag = hn::ScalableTag<int64_t>;
using Words = hn::Vec<WordTag>;
constexpr WordTag kWordTag;
constexpr hn::Repartition<int8_t, WordTag> kByteTag;
constexpr hn::Repartition<uint8_t, WordTag> kUnsignedByteTag;
constexpr hn::Repartition<double, WordTag> kDoubleTag;
using Characters = hn::Vec<decltype(kByteTag)>;
using Doubles = hn::Vec<decltype(kDoubleTag)>;

// The sum of a field's flags is below kOtherFlag if it has only digits, a leading minus and at most one separator.
constexpr int8_t kMinusFlag = 1;
constexpr int8_t kSeparatorFlag = 2;
constexpr int8_t kOtherFlag = 4;

// Higher powers are not exact.
constexpr auto kPowersOfTen = [] {
  std::array<double, 23> powers{1};
  for (size_t exponent = 1; exponent < powers.size(); ++exponent) powers[exponent] = 10 * powers[exponent - 1];
  return powers;
}();

struct FieldSummary {
  Words flags;
  Words separator_position;  // 0 if there is none.
};

HWY_INLINE Words set_words(int64_t value) { return hn::Set(kWordTag, value); }
HWY_INLINE Characters set_bytes(int value) { return hn::Set(kByteTag, static_cast<int8_t>(value)); }

HWY_INLINE Characters get_positions(size_t word_index) {
  return hn::BitCast(kByteTag, set_words(0x0102030405060708 + word_index * 0x0808080808080808));
}

HWY_INLINE Characters broadcast_low_bytes(Words words) {
  return hn::TableLookupBytes(hn::BitCast(kByteTag, words), hn::And(hn::Iota(kByteTag, 0), set_bytes(8)));
}

HWY_INLINE Words sum_bytes(Characters bytes) {
  return hn::BitCast(kWordTag, hn::SumsOf8(hn::BitCast(kUnsignedByteTag, bytes)));
}

// Multiplies the low 32 bits of each word.
HWY_INLINE Words multiply_low_halves(Words words, uint32_t factor) {
  const hn::Repartition<uint32_t, WordTag> tag;
  return hn::BitCast(kWordTag, hn::MulEven(hn::BitCast(tag, words), hn::Set(tag, factor)));
}

// Returns the value of each digit of the fields, and 0 for other bytes. Adds the word to `summary`.
HWY_INLINE Words extract_digits(Words word, Characters positions, Characters sizes, char decimal_separator,
                                FieldSummary& summary) {
  const Characters characters = hn::IfThenElse(hn::Gt(positions, sizes), set_bytes('0'), hn::BitCast(kByteTag, word));
  const auto is_other = hn::Or(hn::Lt(characters, set_bytes('0')), hn::Gt(characters, set_bytes('9')));
  const auto is_minus = hn::And(hn::Eq(positions, sizes), hn::Eq(characters, set_bytes('-')));
  const auto is_separator = hn::Eq(characters, set_bytes(decimal_separator));
  Characters flags = hn::IfThenElseZero(is_other, set_bytes(kOtherFlag));
  flags = hn::IfThenElse(is_minus, set_bytes(kMinusFlag), flags);
  flags = hn::IfThenElse(is_separator, set_bytes(kSeparatorFlag), flags);
  summary.flags = hn::Add(summary.flags, sum_bytes(flags));
  summary.separator_position =
      hn::Add(summary.separator_position, sum_bytes(hn::IfThenElseZero(is_separator, positions)));
  return hn::BitCast(kWordTag, hn::IfThenZeroElse(is_other, hn::Sub(characters, set_bytes('0'))));
}

// Moves the digits before the separator into its position. `preceding_digits` is the next higher word.
HWY_INLINE Characters remove_separator(Words digits, Words preceding_digits, Characters positions,
                                       Words separator_position) {
  const Words moved = hn::Or(hn::ShiftLeft<8>(digits), hn::ShiftRight<56>(preceding_digits));
  const Characters kept_size =
      broadcast_low_bytes(hn::And(hn::Sub(separator_position, set_words(1)), set_words(INT8_MAX)));
  return hn::IfThenElse(hn::Gt(positions, kept_size), hn::BitCast(kByteTag, moved), hn::BitCast(kByteTag, digits));
}

// Returns the value of each word's 8 digits.
HWY_INLINE Words combine_digits(Characters digits) {
  const hn::Repartition<int16_t, WordTag> pair_tag;
  const hn::Repartition<int32_t, WordTag> half_tag;
  const auto pairs = hn::SatWidenMulPairwiseAdd(pair_tag, hn::BitCast(kUnsignedByteTag, digits),
                                                hn::BitCast(kByteTag, hn::Set(pair_tag, 1 << 8 | 10)));
  const Words halves = hn::BitCast(
      kWordTag, hn::WidenMulPairwiseAdd(half_tag, pairs, hn::BitCast(pair_tag, hn::Set(half_tag, 1 << 16 | 100))));
  return hn::Add(multiply_low_halves(halves, 10'000), hn::ShiftRight<32>(halves));
}

// Returns (high * 10^16 + low) / 10^exponent, correctly rounded.
HWY_INLINE Doubles round_to_doubles(Words high, Words low, Words exponents) {
  if (hn::AllTrue(kWordTag, hn::Eq(hn::Or(high, hn::ShiftRight<53>(low)), set_words(0)))) {
    // Both operands are exact.
    return hn::Div(hn::ConvertTo(kDoubleTag, low), hn::GatherIndex(kDoubleTag, kPowersOfTen.data(), exponents));
  }
  std::array<std::array<int64_t, hn::MaxLanes(kWordTag)>, 3> lanes;
  auto& [high_lanes, low_lanes, exponent_lanes] = lanes;
  hn::StoreU(high, kWordTag, high_lanes.data());
  hn::StoreU(low, kWordTag, low_lanes.data());
  hn::StoreU(exponents, kWordTag, exponent_lanes.data());
  std::array<double, hn::MaxLanes(kWordTag)> numbers;
  for (size_t lane = 0; lane < numbers.size(); ++lane) {
    const uint64_t digits = high_lanes[lane] * uint64_t{10'000'000'000'000'000} + low_lanes[lane];
    numbers[lane] = fast_float::integer_times_pow10(digits, -static_cast<int>(exponent_lanes[lane]));
  }
  return hn::LoadU(kDoubleTag, numbers.data());
}

template <size_t kWordCount>
HWY_INLINE Doubles parse_lanes(std::string_view text, Words ends, Words sizes, char decimal_separator) {
  FieldSummary summary{set_words(0), set_words(0)};
  std::array<Words, 4> digits{set_words(0), set_words(0), set_words(0), set_words(0)};
  for (size_t index = 0; index < kWordCount; ++index) {
    const Words word = hn::GatherOffset(kWordTag, reinterpret_cast<const int64_t*>(text.data()),
                                        hn::Sub(ends, set_words(8 * index + 8)));
    digits[index] = extract_digits(word, get_positions(index), broadcast_low_bytes(sizes), decimal_separator, summary);
  }
  for (size_t index = 0; index < kWordCount; ++index) {
    digits[index] = combine_digits(
        remove_separator(digits[index], digits[index + 1], get_positions(index), summary.separator_position));
  }
  const Words minus_count = hn::And(summary.flags, set_words(kMinusFlag));
  const Words separator_count = hn::ShiftRight<1>(summary.flags);
  const Words exponents = hn::Sub(summary.separator_position, separator_count);
  const auto is_plain =
      hn::And(hn::Lt(summary.flags, set_words(kOtherFlag)), hn::Gt(sizes, hn::Add(minus_count, separator_count)));
  const auto is_valid =
      hn::And(is_plain, hn::And(hn::Lt(digits[2], set_words(1000)), hn::Lt(exponents, set_words(kPowersOfTen.size()))));
  const Doubles magnitudes =
      round_to_doubles(digits[2], hn::Add(multiply_low_halves(digits[1], 100'000'000), digits[0]),
                       hn::IfThenElseZero(is_valid, exponents));
  const Doubles numbers = hn::Or(magnitudes, hn::BitCast(kDoubleTag, hn::ShiftLeft<63>(minus_count)));
  // -0 + 0 is 0.
  return hn::IfThenElse(hn::RebindMask(kDoubleTag, is_valid), hn::Add(numbers, hn::Zero(kDoubleTag)),
                        hn::Set(kDoubleTag, kUnparsed));
}

// Each of `offset_pairs` holds the two 32-bit offsets of a field.
HWY_INLINE Doubles parse_vector(std::string_view text, Words offset_pairs, char decimal_separator) {
  const Words half_mask = set_words(UINT32_MAX);
  const Words max_size = set_words(kMaxFieldSize);
  Words ends = hn::Sub(hn::And(hn::ShiftRight<32>(offset_pairs), half_mask), set_words(1));
  Words sizes = hn::Sub(ends, hn::And(offset_pairs, half_mask));
  // A field that is too long, or whose words would begin before the text, is treated as empty.
  sizes = hn::IfThenZeroElse(hn::Or(hn::Gt(sizes, max_size), hn::Lt(ends, max_size)), sizes);
  ends = hn::Max(ends, max_size);
  if (hn::AllFalse(kWordTag, hn::Gt(sizes, set_words(8)))) return parse_lanes<1>(text, ends, sizes, decimal_separator);
  if (hn::AllFalse(kWordTag, hn::Gt(sizes, set_words(16)))) return parse_lanes<2>(text, ends, sizes, decimal_separator);
  return parse_lanes<3>(text, ends, sizes, decimal_separator);
}

HWY_FLATTEN void parse_fields(const CsvFields& fields, char decimal_separator, std::span<double> numbers) {
  if (fields.text.size() < kMaxFieldSize) {
    std::ranges::fill(numbers, kUnparsed);
    return;
  }
  const size_t lane_count = hn::Lanes(kWordTag);
  const size_t stride_bytes = fields.stride * sizeof(uint32_t);
  const Words last_position = set_words((fields.count - 1) * stride_bytes);
  Words positions = hn::Mul(hn::Iota(kWordTag, 0), set_words(stride_bytes));
  for (size_t index = 0; index < fields.count; index += lane_count) {
    const Words offset_pairs =
        hn::GatherOffset(kWordTag, reinterpret_cast<const int64_t*>(fields.offsets), hn::Min(positions, last_position));
    hn::StoreN(parse_vector(fields.text, offset_pairs, decimal_separator), kDoubleTag, &numbers[index],
               fields.count - index);
    positions = hn::Add(positions, set_words(lane_count * stride_bytes));
  }
}
#endif

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(parse_fields);

void parse_plain_decimals(const CsvFields& fields, char decimal_separator, std::span<double> numbers) {
  HWY_DYNAMIC_DISPATCH(parse_fields)(fields, decimal_separator, numbers);
}

}  // namespace exactsplit
#endif
