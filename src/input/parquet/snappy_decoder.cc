#include "input/parquet/snappy_decoder.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "input/parquet/hybrid_runs.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/parquet/snappy_decoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

// The low two bits of an element's first byte, its tag. A copy's name gives the number of offset bytes after the tag.
enum ElementType : uint8_t { kLiteral, kCopy1, kCopy2, kCopy4 };

// A longer literal has its length after the tag.
constexpr size_t kMaxShortLiteralSize = 60;

struct Cursor {
  const uint8_t* input;
  const uint8_t* input_end;
  uint8_t* output_begin;
  uint8_t* output;
  uint8_t* output_end;
};

struct CopyTag {
  uint16_t high_offset_bits = 0;
  uint16_t size = 0;
  uint32_t offset_mask = 0;  // For the bytes after the tag.
};

// A literal gets the offset 0, which no copy may have.
constexpr auto kCopyTags = [] {
  std::array<CopyTag, 256> tags{};
  for (uint16_t value = 0; value < 64; ++value) {
    tags[4 * value + kCopy1] = {static_cast<uint16_t>(value / 8 << 8), static_cast<uint16_t>(4 + value % 8), 0xFF};
    tags[4 * value + kCopy2] = {0, static_cast<uint16_t>(value + 1), 0xFFFF};
    tags[4 * value + kCopy4] = {0, static_cast<uint16_t>(value + 1), 0xFFFFFFFF};
  }
  return tags;
}();

#if HWY_TARGET != HWY_SCALAR
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kVectorSize = 16;
constexpr hn::FixedTag<uint8_t, kVectorSize> kTag;
// The vector loops may access this many bytes from the start of an element, in both the input and the output.
constexpr ptrdiff_t kSlackBytes = 96;

// Entry [period][index] is index % period.
alignas(kVectorSize) constexpr auto kPatterns = [] {
  std::array<std::array<uint8_t, kVectorSize>, kVectorSize + 1> patterns{};
  for (size_t period = 1; period <= kVectorSize; ++period) {
    for (size_t index = 0; index < kVectorSize; ++index) patterns[period][index] = index % period;
  }
  return patterns;
}();

// Returns the first 16 bytes of a copy, which may overlap its source.
HWY_INLINE hn::Vec<decltype(kTag)> load_copy(const uint8_t* output, size_t offset) {
  return hn::TableLookupBytes(hn::LoadU(kTag, output - offset),
                              hn::Load(kTag, kPatterns[std::min(offset, kVectorSize)].data()));
}

HWY_INLINE bool try_copy_vectors(const Cursor& cursor, size_t offset, size_t size) {
  if (cursor.output_end - cursor.output < kSlackBytes) return false;
  if (offset <= kVectorSize) {
    const auto pattern = load_copy(cursor.output, offset);
    const size_t stride = kVectorSize - static_cast<uint8_t>(kVectorSize) % static_cast<uint8_t>(offset);
    for (size_t index = 0; index < size; index += stride) hn::StoreU(pattern, kTag, cursor.output + index);
  } else {
    for (size_t index = 0; index < size; index += kVectorSize) {
      hn::StoreU(hn::LoadU(kTag, cursor.output + index - offset), kTag, cursor.output + index);
    }
  }
  return true;
}

constexpr size_t kWindowSize = 1024;
constexpr size_t kMaxDenseLiteralSize = 16;

// Supposes that each byte is the tag of a kCopy1 or kCopy2, and computes the encoded size of that copy plus that of the
// literal after it, if any. Finding the next copy then takes one load instead of two dependent tag decodings.
HWY_INLINE void compute_pair_sizes(const uint8_t* input, size_t count, uint8_t* pair_sizes) {
  const hn::CappedTag<uint8_t, 64> tag;
  const auto type_mask = hn::Set(tag, 3);
  for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
    const auto type = hn::And(hn::LoadU(tag, input + index), type_mask);
    const auto next_tag = hn::IfThenElse(hn::Eq(type, hn::Set(tag, uint8_t{kCopy1})), hn::LoadU(tag, input + index + 2),
                                         hn::LoadU(tag, input + index + 3));
    const auto literal_size = hn::IfThenElseZero(hn::Eq(hn::And(next_tag, type_mask), hn::Zero(tag)),
                                                 hn::Add(hn::ShiftRight<2>(next_tag), hn::Set(tag, 2)));
    hn::StoreU(hn::Add(hn::Add(type, hn::Set(tag, 1)), literal_size), tag, pair_sizes + index);
  }
}

// For each byte of a window of the input: the pair that begins there, if the byte is a tag. A pair is a kCopy1 or
// kCopy2 of at most 16 bytes, and the short literal after it, if any. Decoding all bytes with SIMD costs less than
// decoding only the tags, and finding the next pair then takes one load.
struct PairTable {
  alignas(64) std::array<uint8_t, kWindowSize> input_sizes;  // 0 if the element is no such copy, or has the offset 0.
  alignas(64) std::array<uint8_t, kWindowSize> output_sizes;
  alignas(64) std::array<uint8_t, kWindowSize> copy_sizes;
  alignas(64) std::array<uint8_t, kWindowSize> high_offset_bytes;
  alignas(64) std::array<uint8_t, kWindowSize> pattern_offsets;  // In kPatterns, in bytes.
};

HWY_INLINE void compute_pairs(const uint8_t* input, size_t count, PairTable& pairs) {
  const hn::CappedTag<uint8_t, 64> tag;
  const auto repeat = [&](uint8_t value) HWY_ATTR { return hn::Set(tag, value); };
  const auto is_below = [&](auto values, uint8_t limit)
                            HWY_ATTR { return hn::Eq(hn::Min(values, repeat(limit - 1)), values); };
  for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
    const auto load_bytes = [&](size_t offset) HWY_ATTR { return hn::LoadU(tag, input + index + offset); };
    const auto type = hn::And(load_bytes(0), repeat(3));
    const auto value = hn::ShiftRight<2>(load_bytes(0));
    const auto is_copy1 = hn::Eq(type, repeat(kCopy1));
    const auto copy_size =
        hn::IfThenElse(is_copy1, hn::Add(hn::And(value, repeat(7)), repeat(4)), hn::Add(value, repeat(1)));
    const auto high_offset_byte = hn::IfThenElse(is_copy1, hn::ShiftRight<3>(value), load_bytes(2));
    const auto period = hn::IfThenElse(hn::Eq(high_offset_byte, hn::Zero(tag)),
                                       hn::Min(load_bytes(1), repeat(kVectorSize)), repeat(kVectorSize));
    const auto is_copy = hn::Or(is_copy1, hn::And(hn::Eq(type, repeat(kCopy2)), is_below(value, kVectorSize)));
    const auto next_tag = hn::IfThenElse(is_copy1, load_bytes(2), load_bytes(3));
    const auto has_literal =
        hn::And(hn::Eq(hn::And(next_tag, repeat(3)), hn::Zero(tag)), is_below(next_tag, 4 * kMaxDenseLiteralSize));
    const auto literal_size = hn::IfThenElseZero(has_literal, hn::Add(hn::ShiftRight<2>(next_tag), repeat(1)));
    const auto input_size = hn::Add(hn::Add(type, literal_size), hn::IfThenElse(has_literal, repeat(2), repeat(1)));
    hn::Store(hn::IfThenElseZero(hn::AndNot(hn::Eq(period, hn::Zero(tag)), is_copy), input_size), tag,
              &pairs.input_sizes[index]);
    hn::Store(hn::Add(copy_size, literal_size), tag, &pairs.output_sizes[index]);
    hn::Store(copy_size, tag, &pairs.copy_sizes[index]);
    hn::Store(high_offset_byte, tag, &pairs.high_offset_bytes[index]);
    hn::Store(hn::ShiftLeft<4>(hn::Sub(period, repeat(1))), tag, &pairs.pattern_offsets[index]);
  }
}

template <size_t kMaxLiteralSize>
HWY_INLINE void copy_literal(const uint8_t* input, uint8_t* output) {
  const hn::CappedTag<uint8_t, kMaxLiteralSize <= 16 ? 16 : 32> tag;
  for (size_t index = 0; index < kMaxLiteralSize; index += hn::Lanes(tag)) {
    hn::StoreU(hn::LoadU(tag, input + index), tag, output + index);
  }
}
#else
bool try_copy_vectors(const Cursor& /*cursor*/, size_t /*offset*/, size_t /*size*/) { return false; }
#endif

HWY_INLINE bool read_little_endian(Cursor& cursor, ptrdiff_t byte_count, size_t& value) {
  if (cursor.input_end - cursor.input < byte_count) return false;
  value = 0;
  for (ptrdiff_t index = 0; index < byte_count; ++index) value |= size_t{*cursor.input++} << (8 * index);
  return true;
}

// Decodes any one element. Returns false if it is invalid.
HWY_INLINE bool decode_element(Cursor& cursor) {
  const uint8_t tag = *cursor.input++;
  const size_t free_size = cursor.output_end - cursor.output;
  if (tag % 4 == kLiteral) {
    size_t size = tag / 4;
    if (size >= kMaxShortLiteralSize && !read_little_endian(cursor, size + 1 - kMaxShortLiteralSize, size))
      return false;
    if (++size > std::min<size_t>(free_size, cursor.input_end - cursor.input)) return false;
    std::memcpy(cursor.output, cursor.input, size);
    cursor.input += size;
    cursor.output += size;
    return true;
  }
  const size_t size = kCopyTags[tag].size;
  size_t offset = 0;
  if (!read_little_endian(cursor, tag % 4 == kCopy4 ? 4 : tag % 4, offset)) return false;
  offset |= kCopyTags[tag].high_offset_bits;
  if (size > free_size || offset - 1 >= static_cast<size_t>(cursor.output - cursor.output_begin)) return false;
  if (!try_copy_vectors(cursor, offset, size)) {
    for (size_t index = 0; index < size; ++index) cursor.output[index] = (cursor.output - offset)[index];
  }
  cursor.output += size;
  return true;
}

#if HWY_TARGET != HWY_SCALAR
// Decodes the elements that begin in the next `count` <= kWindowSize bytes, and before `output_limit`. Returns their
// number, with a pair as one, or nothing if one is invalid.
HWY_NOINLINE std::optional<size_t> decode_dense_window(Cursor& cursor, size_t count, const uint8_t* output_limit) {
  const uint8_t* const window = cursor.input;
  const uint8_t* const output_begin = cursor.output_begin;
  const auto* const patterns = reinterpret_cast<const uint8_t*>(&kPatterns[1]);
  PairTable pairs;
  compute_pairs(window, count, pairs);
  uint8_t* output = cursor.output;
  size_t index = 0;
  size_t element_count = 0;
  for (; index < count && output < output_limit; ++element_count) {
    const size_t input_size = pairs.input_sizes[index];
    const size_t offset = window[index + 1] | size_t{pairs.high_offset_bytes[index]} << 8;
    if (input_size == 0 || offset > static_cast<size_t>(output - output_begin)) [[unlikely]] {
      cursor.input = window + index;
      cursor.output = output;
      if (!decode_element(cursor)) return std::nullopt;
      index = cursor.input - window;
      output = cursor.output;
      continue;
    }
    hn::StoreU(
        hn::TableLookupBytes(hn::LoadU(kTag, output - offset), hn::Load(kTag, patterns + pairs.pattern_offsets[index])),
        kTag, output);
    copy_literal<kMaxDenseLiteralSize>(window + index + 2 + window[index] % 4, output + pairs.copy_sizes[index]);
    output += pairs.output_sizes[index];
    index += input_size;
  }
  cursor.input = window + index;
  cursor.output = output;
  return element_count;
}

// The same for a window with few pairs, in which a PairTable would cost more than it saves.
HWY_NOINLINE std::optional<size_t> decode_sparse_window(Cursor& shared_cursor, size_t count,
                                                        const uint8_t* output_limit) {
  Cursor cursor = shared_cursor;  // A local copy stays in registers.
  const uint8_t* const window = cursor.input;
  alignas(64) std::array<uint8_t, kWindowSize> pair_sizes;
  compute_pair_sizes(window, count, pair_sizes.data());
  size_t index = 0;
  size_t element_count = 0;
  for (; index < count && cursor.output < output_limit; ++element_count) {
    const size_t tag = window[index];
    uint32_t offset_bytes = 0;
    std::memcpy(&offset_bytes, window + index + 1, sizeof(offset_bytes));
    const size_t offset = kCopyTags[tag].high_offset_bits | (offset_bytes & kCopyTags[tag].offset_mask);
    const size_t copy_size = kCopyTags[tag].size;
    if (copy_size > kVectorSize || tag % 4 == kCopy4 ||
        offset - 1 >= static_cast<size_t>(cursor.output - cursor.output_begin)) [[unlikely]] {
      cursor.input = window + index;
      if (!decode_element(cursor)) return std::nullopt;
      index = cursor.input - window;
      continue;
    }
    hn::StoreU(load_copy(cursor.output, offset), kTag, cursor.output);
    cursor.output += copy_size;
    const size_t literal_index = index + 1 + tag % 4;
    index += pair_sizes[index];
    const size_t encoded_literal_size = index - literal_index;
    if (encoded_literal_size > 1 + kMaxShortLiteralSize) [[unlikely]] {
      index = literal_index;
      continue;
    }
    copy_literal<kMaxShortLiteralSize>(window + literal_index + 1, cursor.output);
    cursor.output += encoded_literal_size - (encoded_literal_size > 0);
  }
  cursor.input = window + index;
  shared_cursor = cursor;
  return element_count;
}
#endif

// Decodes all elements but those near the end. Returns false if one is invalid.
HWY_INLINE bool decode_with_vectors([[maybe_unused]] Cursor& cursor) {
#if HWY_TARGET != HWY_SCALAR
  if (cursor.output_end - cursor.output < kSlackBytes) return true;
  const uint8_t* const output_limit = cursor.output_end - kSlackBytes;
  // 64-bit values give dense pairs, whose literals fit in one vector.
  constexpr size_t kMinDenseElementCount = kWindowSize / 9;
  std::optional<size_t> element_count = 0;
  while (cursor.input_end - cursor.input > kSlackBytes && cursor.output < output_limit) {
    const size_t count = std::min<size_t>(kWindowSize, cursor.input_end - cursor.input - kSlackBytes);
    element_count = *element_count >= kMinDenseElementCount ? decode_dense_window(cursor, count, output_limit)
                                                            : decode_sparse_window(cursor, count, output_limit);
    if (!element_count) return false;
  }
#endif
  return true;
}

bool decode_elements(std::span<const uint8_t> input, std::span<uint8_t> output) {
  Cursor cursor{input.data(), input.data() + input.size(), output.data(), output.data(), output.data() + output.size()};
  if (!decode_with_vectors(cursor)) return false;
  while (cursor.input != cursor.input_end) {
    if (!decode_element(cursor)) return false;
  }
  return cursor.output == cursor.output_end;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(decode_elements);

bool decompress_snappy(std::span<const uint8_t> input, std::span<uint8_t> output) {
  // The block's size has the same ULEB128 encoding as a run's header.
  return decode_run_header(input) == output.size() && HWY_DYNAMIC_DISPATCH(decode_elements)(input, output);
}

}  // namespace exactsplit
#endif
