// Compiled once for each Highway target. Include it after <hwy/highway.h>.
#if defined(EXACTSPLIT_TABLE_LOOKUP_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_TABLE_LOOKUP_INL_H
#undef EXACTSPLIT_TABLE_LOOKUP_INL_H
#else
#define EXACTSPLIT_TABLE_LOOKUP_INL_H
#endif

#include <hwy/highway.h>

#include <cstddef>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {

// Returns table[indices[i]] in lane i. Entry is uint32_t or uint64_t, and the indices are not negative. One load for
// each lane is faster than a gather instruction (journal/binning.md).
template <typename Tag, typename Entry>
HWY_INLINE auto load_table_entries(Tag tag, const Entry* table, const hwy::MakeSigned<Entry>* indices) {
  namespace hn = hwy::HWY_NAMESPACE;
#if HWY_TARGET == HWY_SCALAR || !HWY_ARCH_X86
  return hn::GatherIndex(tag, table, hn::LoadU(hn::RebindToSigned<Tag>(), indices));
#else
  constexpr size_t kCount = hn::MaxLanes(Tag());
  if constexpr (kCount * sizeof(Entry) > 16) {
    const hn::Half<Tag> half_tag;
    const auto low = load_table_entries(half_tag, table, indices);
    return hn::Combine(tag, load_table_entries(half_tag, table, indices + kCount / 2), low);
  } else {
    const auto get_entry = [=](size_t lane) { return table + static_cast<Entry>(indices[lane]); };
    auto entries = hn::ResizeBitCast(tag, hn::LoadU(hn::CappedTag<Entry, 1>(), get_entry(0)));
    HWY_UNROLL(4)
    for (size_t lane = 1; lane < kCount; ++lane) entries = hn::InsertLane(entries, lane, *get_entry(lane));
    return entries;
  }
#endif
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
