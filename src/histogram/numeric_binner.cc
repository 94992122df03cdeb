#include "histogram/numeric_binner.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <type_traits>

#include "histogram/bin_lookup_table.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "histogram/numeric_binner.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "histogram/table_lookup-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kMaxLaneCount = 16;
// The search of one vector is a dependency chain of about 60 cycles, so the steps of several are interleaved.
constexpr size_t kGroupSize = 8;
constexpr size_t kMaxGroupValueCount = kGroupSize * kMaxLaneCount;
constexpr size_t kBatchSize = 512;
constexpr size_t kIntervalCount = BinLookupTable::kIntervalCount;
constexpr int32_t kInfinityKey = 0x7F800000;

using KeyTag = hn::CappedTag<int32_t, kMaxLaneCount>;
using KeyVector = hn::Vec<KeyTag>;
using KeyMask = hn::Mask<KeyTag>;
using KeyGroup = std::array<KeyVector, kGroupSize>;
constexpr KeyTag kKeyTag;
constexpr size_t kLaneCount = hn::MaxLanes(kKeyTag);
constexpr hn::RebindToUnsigned<KeyTag> kCellTag;

template <typename FloatVector>
HWY_INLINE auto compute_keys(FloatVector values) {
  const hn::RebindToSigned<hn::DFromV<FloatVector>> tag;
  const auto magnitudes = hn::BitCast(tag, hn::Abs(values));
  return hn::IfNegativeThenNegOrUndefIfZero(hn::BitCast(tag, values), magnitudes);
}

// A batch of float32 values.
class FloatKeys {
 public:
  FloatKeys(const float* values, size_t /*count*/) : values_(values) {}

  [[nodiscard]] HWY_INLINE KeyVector load_keys(size_t index) const {
    hwy::Prefetch(values_ + index + kBatchSize);
    return compute_keys(hn::LoadU(hn::RebindToFloat<KeyTag>(), values_ + index));
  }

 private:
  const float* values_;
};

// A batch of float64 values, each rounded down to float32.
class DoubleKeys {
 public:
  DoubleKeys(const double* values, size_t count) {
    const hn::CappedTag<double, kMaxLaneCount> tag;
    const hn::Rebind<float, decltype(tag)> float_tag;
    const hn::Rebind<int32_t, decltype(tag)> key_tag;
    const auto narrow_mask = [&](hn::Mask<decltype(tag)> mask) HWY_ATTR {
      return hn::VecFromMask(key_tag, hn::RebindMask(key_tag, hn::DemoteMaskTo(float_tag, tag, mask)));
    };
    for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
      hwy::Prefetch(values + index + kBatchSize);
      const auto exact = hn::LoadU(tag, values + index);
      const auto nearest = hn::DemoteTo(float_tag, exact);
      const auto above = narrow_mask(hn::Gt(hn::PromoteTo(tag, nearest), exact));
      const auto below = narrow_mask(hn::Lt(hn::PromoteTo(tag, nearest), exact));
      hn::Store(hn::Add(compute_keys(nearest), above), key_tag, &keys_[index]);
      hn::Store(hn::Or(above, below), key_tag, &rounded_[index]);
    }
  }

  [[nodiscard]] HWY_INLINE KeyVector load_keys(size_t index) const { return hn::Load(kKeyTag, &keys_[index]); }
  [[nodiscard]] HWY_INLINE KeyMask is_rounded(size_t index) const {
    return hn::MaskFromVec(hn::Load(kKeyTag, &rounded_[index]));
  }

 private:
  HWY_ALIGN std::array<int32_t, kBatchSize> keys_;
  HWY_ALIGN std::array<int32_t, kBatchSize> rounded_;  // -1 if the value is not a float32, else 0.
};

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

HWY_INLINE KeyVector find_cells(KeyVector keys, KeyVector parameters) {
  constexpr int kIndexBits = BinLookupTable::kCellIndexBits;
  const KeyVector shifts = hn::BitCast(kKeyTag, hn::ShiftRight<kIndexBits>(hn::BitCast(kCellTag, parameters)));
  return hn::And(hn::Add(hn::Shr(keys, shifts), parameters), hn::Set(kKeyTag, (1 << kIndexBits) - 1));
}

HWY_INLINE KeyMask is_present(KeyVector keys) { return hn::Lt(hn::Abs(keys), hn::Set(kKeyTag, kInfinityKey + 1)); }

HWY_INLINE void store_bins(KeyVector values, uint16_t* bins) {
  const hn::Rebind<uint16_t, KeyTag> bin_tag;
  hn::StoreU(hn::DemoteTo(bin_tag, values), bin_tag, bins);
}

// The values of a batch whose bins need a further search.
struct UnresolvedValues {
  std::array<int32_t, kBatchSize> indices;
  size_t count = 0;

  [[nodiscard]] std::span<const int32_t> get_indices() const { return {indices.data(), count}; }

  HWY_INLINE void add_lanes(size_t first_index, KeyMask mask) {
    count += hn::CompressStore(hn::Iota(kKeyTag, first_index), mask, kKeyTag, &indices[count]);
  }
};

// Writes the number of thresholds below each key, for a table without cells.
template <typename Keys>
void search_pivots(const BinLookupTable& HWY_RESTRICT table, const Keys& inputs, size_t count,
                   uint16_t* HWY_RESTRICT bins, UnresolvedValues& unresolved) {
  const KeyVector missing_bin = hn::Set(kKeyTag, table.get_missing_bin());
  for (size_t first = 0; first < count; first += kGroupSize * kLaneCount) {
    KeyGroup keys;
    for (size_t vector = 0; vector < kGroupSize; ++vector) keys[vector] = inputs.load_keys(first + vector * kLaneCount);
    const KeyGroup paths = find_paths(table, keys);
    for (size_t vector = 0; vector < kGroupSize; ++vector) {
      const size_t index = first + vector * kLaneCount;
      const KeyVector pivots = look_up_lanes<kIntervalCount>(&table.pivot_tree[kIntervalCount], paths[vector]);
      const KeyVector values = set_bit<1>(get_parameters(table, paths[vector]), hn::Gt(keys[vector], pivots));
      store_bins(hn::IfThenElse(is_present(keys[vector]), values, missing_bin), bins + index);
      if constexpr (std::is_same_v<Keys, DoubleKeys>) unresolved.add_lanes(index, inputs.is_rounded(index));
    }
  }
}

// The clamped key and the cell index of each input of a batch.
struct CellBatch {
  HWY_ALIGN std::array<int32_t, kBatchSize> keys;
  HWY_ALIGN std::array<int32_t, kBatchSize> cells;
};

// Fills one group of `batch`, from the index `first`.
template <typename Keys>
HWY_INLINE void locate_group(const BinLookupTable& table, const Keys& inputs, size_t first, CellBatch& batch) {
  KeyGroup keys;
  std::array<KeyMask, kGroupSize> has_value;
  for (size_t vector = 0; vector < kGroupSize; ++vector) {
    const KeyVector unclamped = inputs.load_keys(first + vector * kLaneCount);
    has_value[vector] = is_present(unclamped);
    keys[vector] = hn::IfThenElseZero(
        has_value[vector], hn::Clamp(unclamped, hn::Set(kKeyTag, table.min_key), hn::Set(kKeyTag, table.max_key)));
  }
  const KeyGroup paths = find_paths(table, keys);
  for (size_t vector = 0; vector < kGroupSize; ++vector) {
    const size_t index = first + vector * kLaneCount;
    const KeyVector cells = find_cells(keys[vector], get_parameters(table, paths[vector]));
    hn::Store(keys[vector], kKeyTag, &batch.keys[index]);
    hn::Store(hn::IfThenElseZero(has_value[vector], cells), kKeyTag, &batch.cells[index]);
  }
}

// Writes the number of thresholds below each key of `batch`, unless its cell has a subgrid.
template <typename Keys>
HWY_INLINE void look_up_cells(const BinLookupTable& table, const Keys& inputs, const CellBatch& batch, size_t count,
                              uint16_t* bins, UnresolvedValues& unresolved) {
  const auto bin_shift = hn::Set(kCellTag, table.bin_shift);
  const KeyVector missing_bin = hn::Set(kKeyTag, table.get_missing_bin());
  const uint32_t* cells = table.cells.data();
  for (size_t index = 0; index < count; index += kLaneCount) {
    hwy::Prefetch(bins + index + 2 * kBatchSize);
    const auto entries = load_table_entries(kCellTag, cells, &batch.cells[index]);
    const auto sums = hn::Add(entries, hn::BitCast(kCellTag, hn::Load(kKeyTag, &batch.keys[index])));
    const KeyVector values = hn::BitCast(kKeyTag, hn::Shr(sums, bin_shift));
    KeyMask is_unresolved = hn::Gt(values, missing_bin);
    if constexpr (std::is_same_v<Keys, DoubleKeys>) {
      // An edge between a value and its rounded form has the key as its threshold, so the next key carries into the
      // bin.
      const auto next_values = hn::BitCast(kKeyTag, hn::Shr(hn::Add(sums, hn::Set(kCellTag, 1)), bin_shift));
      is_unresolved = hn::Or(is_unresolved, hn::AndNot(hn::Eq(values, next_values), inputs.is_rounded(index)));
    }
    if (HWY_UNLIKELY(!hn::AllFalse(kKeyTag, is_unresolved))) unresolved.add_lanes(index, is_unresolved);
    store_bins(values, bins + index);
  }
}

// Writes the number of thresholds below each key, for a table with cells.
template <typename Keys>
HWY_NOINLINE void search_cells(const BinLookupTable& HWY_RESTRICT table, const Keys& HWY_RESTRICT inputs, size_t count,
                               uint16_t* HWY_RESTRICT bins, UnresolvedValues& HWY_RESTRICT unresolved) {
  CellBatch batch;
  for (size_t first = 0; first < count; first += kGroupSize * kLaneCount) locate_group(table, inputs, first, batch);
  look_up_cells(table, inputs, batch, count, bins, unresolved);
  if (unresolved.count > 0)
    search_subgrids(table, unresolved.get_indices(), batch.keys.data(), batch.cells.data(), bins);
}

// `count` is a multiple of kMaxGroupValueCount and at most kBatchSize.
template <typename Value>
void bin_batch(const BinLookupTable& table, const Value* values, size_t count, uint16_t* bins) {
  const std::conditional_t<std::is_same_v<Value, float>, FloatKeys, DoubleKeys> inputs(values, count);
  UnresolvedValues unresolved;
  if (table.cells.empty()) {
    search_pivots(table, inputs, count, bins, unresolved);
  } else {
    search_cells(table, inputs, count, bins, unresolved);
  }
  if constexpr (std::is_same_v<Value, double>) search_edges(table, unresolved.get_indices(), values, bins);
}

template <typename Value>
void bin_all_values(const BinLookupTable& table, std::span<const Value> values, uint16_t* bins) {
  const size_t whole_count = hwy::RoundDownTo(values.size(), kMaxGroupValueCount);
  for (size_t index = 0; index < whole_count; index += kBatchSize) {
    bin_batch(table, &values[index], std::min(kBatchSize, whole_count - index), bins + index);
  }
  if (whole_count == values.size()) return;
  std::array<Value, kMaxGroupValueCount> padded_values{};
  std::array<uint16_t, kMaxGroupValueCount> padded_bins{};
  std::ranges::copy(values.subspan(whole_count), padded_values.begin());
  bin_batch(table, padded_values.data(), kMaxGroupValueCount, padded_bins.data());
  std::copy_n(padded_bins.begin(), values.size() - whole_count, bins + whole_count);
}

void bin_floats(const BinLookupTable& table, std::span<const float> values, uint16_t* bins) {
  bin_all_values(table, values, bins);
}

void bin_doubles(const BinLookupTable& table, std::span<const double> values, uint16_t* bins) {
  bin_all_values(table, values, bins);
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(bin_floats);
HWY_EXPORT(bin_doubles);

NumericBinner::NumericBinner(std::span<const double> edges)
    : table_(std::make_shared<const BinLookupTable>(build_bin_lookup_table(edges))) {}

void NumericBinner::bin_values(std::span<const float> values, std::span<uint16_t> bins) const {
  HWY_DYNAMIC_DISPATCH(bin_floats)(*table_, values, bins.data());
}

void NumericBinner::bin_values(std::span<const double> values, std::span<uint16_t> bins) const {
  HWY_DYNAMIC_DISPATCH(bin_doubles)(*table_, values, bins.data());
}

size_t NumericBinner::get_memory_size() const {
  return sizeof(BinLookupTable) + std::span(table_->cells).size_bytes() +
         table_->subgrids.capacity() * sizeof(BinLookupTable::Subgrid);
}

}  // namespace exactsplit
#endif
