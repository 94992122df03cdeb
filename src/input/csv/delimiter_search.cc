#include "input/csv/delimiter_search.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/csv/delimiter_search.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

size_t search_delimiters(std::string_view text, Range line, char delimiter, uint32_t* starts) {
  const hn::CappedTag<uint8_t, 32> tag;
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  size_t count = 0;
  for (size_t position = line.begin; position < line.end; position += hn::Lanes(tag)) {
    const auto characters = hn::LoadN(tag, bytes + position, text.size() - position);
    uint64_t bits = 0;
    hn::StoreMaskBits(tag, hn::Eq(characters, hn::Set(tag, delimiter)), reinterpret_cast<uint8_t*>(&bits));
    bits &= (uint64_t{1} << HWY_MIN(hn::Lanes(tag), line.end - position)) - 1;
    uint32_t* output = starts + count;
    count += hwy::PopCount(bits);
    // Writing a fixed number of entries makes the loop's exit predictable.
    do {
      for (size_t index = 0; index < kDelimiterSearchPadding; ++index, bits &= bits - 1) {
        *output++ = position + 1 + hwy::Num0BitsBelowLS1Bit_Nonzero64(bits | (uint64_t{1} << 63));
      }
    } while (bits != 0);
  }
  return count;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(search_delimiters);

size_t find_field_starts(std::string_view text, Range line, char delimiter, uint32_t* starts) {
  return HWY_DYNAMIC_DISPATCH(search_delimiters)(text, line, delimiter, starts);
}

}  // namespace exactsplit
#endif
