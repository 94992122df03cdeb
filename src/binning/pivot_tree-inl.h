// Compiled once for each Highway target. Include it after <hwy/highway.h>.
#if defined(EXACTSPLIT_PIVOT_TREE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_PIVOT_TREE_INL_H
#undef EXACTSPLIT_PIVOT_TREE_INL_H
#else
#define EXACTSPLIT_PIVOT_TREE_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstddef>
#include <cstdint>

#include "binning/bin_lookup_table.h"
#include "binning/key_batch-inl.h"

// Searches the pivot tree of a BinLookupTable in registers.
HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {

// The search of one vector is a dependency chain of about 60 cycles, so the steps of several are interleaved.
inline constexpr size_t kGroupSize = 8;
inline constexpr size_t kIntervalCount = BinLookupTable::kIntervalCount;
inline constexpr size_t kLaneCount = hn::MaxLanes(kKeyTag);
using KeyGroup = std::array<KeyVector, kGroupSize>;

// Returns table[indices], for indices below kSize. A whole vector must be readable at `table`.
template <size_t kSize, typename Tag = KeyTag>
HWY_INLINE KeyVector look_up_lanes(const int32_t* table, hn::Vec<Tag> indices) {
  constexpr Tag kTag;
  if constexpr (kSize == 1) {
    return hn::Set(kTag, *table);
  } else if constexpr (kSize <= kLaneCount) {
    return hn::TableLookupLanes(hn::LoadU(kTag, table), hn::IndicesFromVec(kTag, indices));
  } else if constexpr (kSize == 2 * kLaneCount && kLaneCount > 1) {
    return hn::TwoTablesLookupLanes(kTag, hn::LoadU(kTag, table), hn::LoadU(kTag, table + kLaneCount),
                                    hn::IndicesFromVec(kTag, indices));
  } else {
    return hn::GatherIndex(kTag, table, indices);
  }
}

// Sets the bit kBit, which is clear, in the lanes of `mask`.
template <int32_t kBit>
HWY_INLINE KeyVector set_bit(KeyVector values, KeyMask mask) {
  const KeyVector bit = hn::Set(kKeyTag, kBit);
  return HWY_TARGET <= HWY_AVX3 ? hn::MaskedAddOr(values, mask, values, bit)
                                : hn::Or(values, hn::IfThenElseZero(mask, bit));
}

// Sets the bit kLevelSize of the paths whose keys exceed their pivot in that level of the tree.
template <size_t kLevelSize>
HWY_INLINE void descend_level(const BinLookupTable& table, const KeyGroup& keys, KeyGroup& paths) {
  for (size_t vector = 0; vector < kGroupSize; ++vector) {
    const auto is_above = hn::Gt(keys[vector], look_up_lanes<kLevelSize>(&table.pivot_tree[kLevelSize], paths[vector]));
    paths[vector] = set_bit<kLevelSize>(paths[vector], is_above);
  }
}

HWY_INLINE KeyGroup find_paths(const BinLookupTable& table, const KeyGroup& keys) {
  KeyGroup paths;
  for (KeyVector& path : paths) path = hn::Zero(kKeyTag);
  descend_level<1>(table, keys, paths);
  descend_level<2>(table, keys, paths);
  descend_level<4>(table, keys, paths);
  descend_level<8>(table, keys, paths);
  return paths;
}

HWY_INLINE KeyVector get_parameters(const BinLookupTable& table, KeyVector paths) {
  return look_up_lanes<kIntervalCount>(table.path_parameters.data(), paths);
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
