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
  const hn::CappedTag<uint32_t, kDelimiterSearchPadding> tag;
  const hn::Rebind<uint8_t, decltype(tag)> byte_tag;
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  const auto delimiters = hn::Set(tag, static_cast<uint8_t>(delimiter));
  const auto ends = hn::Set(tag, line.end);
  size_t count = 0;
  size_t position = line.begin;
  auto next_positions = hn::Iota(tag, position + 1);
  for (; position < line.end && position + hn::Lanes(tag) <= text.size(); position += hn::Lanes(tag)) {
    const auto is_delimiter = hn::Eq(hn::PromoteTo(tag, hn::LoadU(byte_tag, bytes + position)), delimiters);
    count +=
        hn::CompressStore(next_positions, hn::And(is_delimiter, hn::Le(next_positions, ends)), tag, starts + count);
    next_positions = hn::Add(next_positions, hn::Set(tag, hn::Lanes(tag)));
  }
  for (; position < line.end; ++position) {
    if (text[position] == delimiter) starts[count++] = position + 1;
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
