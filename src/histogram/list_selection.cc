#include "histogram/list_selection.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "histogram/list_selection.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

size_t compress_bins(std::span<const uint16_t> bins, const uint8_t* bits, uint16_t* selected) {
  size_t count = 0;
  size_t index = 0;
#if HWY_TARGET != HWY_SCALAR
  // Without AVX512_VBMI2, only 128 bits are compressed by one shuffle.
  const hn::CappedTag<uint16_t, HWY_TARGET <= HWY_AVX3_DL ? 32 : 8> tag;
  HWY_UNROLL(4)
  for (; index + hn::Lanes(tag) <= bins.size(); index += hn::Lanes(tag)) {
    const uint8_t* mask_bits = bits + index / 8;
    const size_t selected_count = hn::CountTrue(tag, hn::LoadMaskBits(tag, mask_bits));
    hn::StoreU(hn::CompressBits(hn::LoadU(tag, &bins[index]), mask_bits), tag, selected + count);
    count += selected_count;
  }
#endif
  for (; index < bins.size(); ++index) {
    selected[count] = bins[index];
    count += bits[index / 8] >> index % 8 & 1;
  }
  return count;
}

void add_list_offsets(std::span<const uint16_t> bins, const uint16_t* lists, uint32_t list_stride, uint32_t* indices) {
  const hn::ScalableTag<uint32_t> tag;
  const hn::Rebind<uint16_t, decltype(tag)> narrow_tag;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= bins.size(); index += hn::Lanes(tag)) {
    hwy::Prefetch(lists + bins.size() + index);
    const auto offsets = hn::PromoteTo(tag, hn::LoadU(narrow_tag, lists + index)) * hn::Set(tag, list_stride);
    hn::StoreU(offsets + hn::PromoteTo(tag, hn::LoadU(narrow_tag, &bins[index])), tag, indices + index);
  }
  for (; index < bins.size(); ++index) indices[index] = lists[index] * list_stride + bins[index];
}

// Sets bit i of `bits`, which are zero, if values[i] differs from `excluded`. values.size() is a multiple of 64.
void set_bits(std::span<const uint16_t> values, uint16_t excluded, uint8_t* bits) {
#if HWY_TARGET == HWY_SCALAR
  for (size_t index = 0; index < values.size(); ++index)
    bits[index / 8] |= (values[index] != excluded ? 1 : 0) << index % 8;
#else
  const hn::CappedTag<uint16_t, 32> tag;
  for (size_t index = 0; index < values.size(); index += hn::Lanes(tag)) {
    hn::StoreMaskBits(tag, hn::Ne(hn::LoadU(tag, &values[index]), hn::Set(tag, excluded)), bits + index / 8);
  }
#endif
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(compress_bins);
HWY_EXPORT(add_list_offsets);
HWY_EXPORT(set_bits);

ListSelection::ListSelection(const IndexLists& lists)
    : positions_{hwy::RoundDownTo(lists.get_index_range().begin, 64), lists.get_index_range().end} {
  constexpr uint16_t kNoList = UINT16_MAX;
  // Highway may access 8 bytes for each mask.
  constexpr size_t kMaskPaddingBytes = 8;
  std::vector<uint16_t> position_lists(hwy::RoundUpTo(positions_.size(), 64), kNoList);
  for (size_t list = 0; list < lists.get_list_count(); ++list) {
    const Range range = lists.get_list_range(list);
    for (const uint32_t position : lists.get_indices().subspan(range.begin, range.size())) {
      position_lists[position - positions_.begin] = list;
    }
  }
  bits_.resize(position_lists.size() / 8 + kMaskPaddingBytes);
  HWY_DYNAMIC_DISPATCH(set_bits)(position_lists, kNoList, bits_.data());
  lists_.assign(position_lists.data(),
                position_lists.data() + select_bins(position_lists, bits_.data(), position_lists.data()));
}

size_t ListSelection::select_bins(std::span<const uint16_t> bins, const uint8_t* bits, uint16_t* selected) {
  return HWY_DYNAMIC_DISPATCH(compress_bins)(bins, bits, selected);
}

void compute_counter_indices(std::span<const uint16_t> bins, const uint16_t* lists, uint32_t list_stride,
                             uint32_t* indices) {
  HWY_DYNAMIC_DISPATCH(add_list_offsets)(bins, lists, list_stride, indices);
}

}  // namespace exactsplit
#endif
