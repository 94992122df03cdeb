#include "histogram/numeric_binner.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <type_traits>
#include <utility>

#include "histogram/bin_lookup_table.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "histogram/numeric_binner.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "histogram/key_batch-inl.h"
#include "histogram/table_lookup-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

// The search of one vector is a dependency chain of about 60 cycles, so the steps of several are interleaved.
constexpr size_t kGroupSize = 8;
constexpr size_t kMaxGroupValueCount = kGroupSize * kMaxLaneCount;
constexpr size_t kIntervalCount = BinLookupTable::kIntervalCount;
constexpr int32_t kInfinityKey = 0x7F800000;
constexpr size_t kLaneCount = hn::MaxLanes(kKeyTag);
constexpr hn::RebindToUnsigned<KeyTag> kCellTag;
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

HWY_INLINE KeyVector find_cells(KeyVector keys, KeyVector parameters) {
  constexpr int kIndexBits = BinLookupTable::kCellIndexBits;
  const KeyVector shifts = hn::BitCast(kKeyTag, hn::ShiftRight<kIndexBits>(hn::BitCast(kCellTag, parameters)));
  return hn::And(hn::Add(hn::Shr(keys, shifts), parameters), hn::Set(kKeyTag, (1 << kIndexBits) - 1));
}

HWY_INLINE KeyMask is_present(KeyVector magnitudes) { return hn::Lt(magnitudes, hn::Set(kKeyTag, kInfinityKey + 1)); }

HWY_INLINE void store_bins(KeyVector values, uint16_t* bins) {
  const hn::Rebind<uint16_t, KeyTag> bin_tag;
  hn::StoreU(hn::DemoteTo(bin_tag, values), bin_tag, bins);
}

// The values of a batch for which only a lower bound of the bin is known.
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
    for (size_t vector = 0; vector < kGroupSize; ++vector)
      keys[vector] = compute_keys(inputs.load_bits(first + vector * kLaneCount));
    const KeyGroup paths = find_paths(table, keys);
    for (size_t vector = 0; vector < kGroupSize; ++vector) {
      const size_t index = first + vector * kLaneCount;
      const KeyVector pivots = look_up_lanes<kIntervalCount>(&table.pivot_tree[kIntervalCount], paths[vector]);
      const KeyVector values = set_bit<1>(get_parameters(table, paths[vector]), hn::Gt(keys[vector], pivots));
      store_bins(hn::IfThenElse(is_present(hn::Abs(keys[vector])), values, missing_bin), bins + index);
      if constexpr (std::is_same_v<Keys, DoubleKeys>) unresolved.add_lanes(index, inputs.is_rounded(index));
    }
  }
}

// The clamped key and the cell index of each input of a batch.
struct CellBatch {
  HWY_ALIGN std::array<int32_t, kBatchSize> keys;
  HWY_ALIGN std::array<int32_t, kBatchSize> cells;
};

// Fills `batch`. `find_group_paths` maps a KeyGroup to its paths.
template <typename Keys, typename FindPaths>
HWY_INLINE void locate_cells(const BinLookupTable& table, const Keys& inputs, size_t count, CellBatch& batch,
                             FindPaths find_group_paths) {
  const KeyVector zero_gap = hn::Set(kKeyTag, table.zero_gap);
  const KeyVector min_key = hn::Set(kKeyTag, table.min_key);
  const KeyVector max_key = hn::Set(kKeyTag, table.max_key);
  for (size_t first = 0; first < count; first += kGroupSize * kLaneCount) {
    KeyGroup keys;
    std::array<KeyMask, kGroupSize> has_value;
    HWY_UNROLL(8)
    for (size_t vector = 0; vector < kGroupSize; ++vector) {
      const KeyVector bits = inputs.load_bits(first + vector * kLaneCount);
      const KeyVector magnitudes = get_magnitudes(bits);
      const KeyVector reduced = hn::Max(hn::Sub(magnitudes, zero_gap), hn::Min(magnitudes, hn::Set(kKeyTag, 1)));
      has_value[vector] = is_present(magnitudes);
      keys[vector] = hn::IfThenElseZero(has_value[vector],
                                        hn::Clamp(hn::IfNegativeThenNegOrUndefIfZero(bits, reduced), min_key, max_key));
    }
    const KeyGroup paths = find_group_paths(keys);
    HWY_UNROLL(8)
    for (size_t vector = 0; vector < kGroupSize; ++vector) {
      const size_t index = first + vector * kLaneCount;
      const KeyVector cells = find_cells(keys[vector], get_parameters(table, paths[vector]));
      hn::Store(keys[vector], kKeyTag, &batch.keys[index]);
      hn::Store(hn::IfThenElseZero(has_value[vector], cells), kKeyTag, &batch.cells[index]);
    }
  }
}

// The inputs of a batch whose cells have subgrids.
struct SubgridInputs {
  HWY_ALIGN std::array<int32_t, kBatchSize> indices;
  HWY_ALIGN std::array<int32_t, kBatchSize> results;  // Of the cells.
  size_t count = 0;

  HWY_INLINE void add_lanes(KeyVector new_indices, KeyVector new_results, KeyMask mask) {
    hn::StoreU(hn::Compress(new_indices, mask), kKeyTag, &indices[count]);
    hn::StoreU(hn::Compress(new_results, mask), kKeyTag, &results[count]);
    count += hn::CountTrue(kKeyTag, mask);
  }
};

// Writes the number of thresholds below the keys of `pending`. Each pass descends one level, so no branch depends on a
// key.
void search_subgrids(const BinLookupTable& HWY_RESTRICT table, const CellBatch& batch,
                     SubgridInputs& HWY_RESTRICT pending, uint16_t* HWY_RESTRICT bins) {
  const auto missing_bin = static_cast<int32_t>(table.get_missing_bin());
  while (pending.count > 0) {
    const size_t count = std::exchange(pending.count, 0);
    for (size_t index = 0; index < count; ++index) {
      const BinLookupTable::Subgrid grid = table.subgrids[pending.results[index] - missing_bin - 1];
      const int32_t key = std::min(std::max(batch.keys[pending.indices[index]], grid.first_key), grid.last_key);
      pending.results[index] = (table.cells[(key >> grid.shift) + grid.cell_offset] + key) >> table.bin_shift;
      bins[pending.indices[index]] = pending.results[index];
    }
    for (size_t index = 0; index < count; index += kLaneCount) {
      const KeyVector results = hn::LoadN(kKeyTag, &pending.results[index], count - index);
      pending.add_lanes(hn::LoadN(kKeyTag, &pending.indices[index], count - index), results,
                        hn::Gt(results, hn::Set(kKeyTag, missing_bin)));
    }
  }
}

// Writes the number of thresholds below each key of `batch`.
template <typename Keys>
HWY_INLINE void look_up_cells(const BinLookupTable& table, const Keys& inputs, const CellBatch& batch, size_t count,
                              uint16_t* bins, UnresolvedValues& unresolved) {
  const auto bin_shift = hn::Set(kCellTag, table.bin_shift);
  const KeyVector missing_bin = hn::Set(kKeyTag, table.get_missing_bin());
  const uint32_t* cells = table.cells.data();
  SubgridInputs pending;
  for (size_t index = 0; index < count; index += kLaneCount) {
    hwy::Prefetch(bins + index + 2 * kBatchSize);
    const auto entries = load_table_entries(kCellTag, cells, &batch.cells[index]);
    const auto sums = hn::Add(entries, hn::BitCast(kCellTag, hn::Load(kKeyTag, &batch.keys[index])));
    const KeyVector values = hn::BitCast(kKeyTag, hn::Shr(sums, bin_shift));
    const KeyMask has_subgrid = hn::Gt(values, missing_bin);
    if (HWY_UNLIKELY(!hn::AllFalse(kKeyTag, has_subgrid)))
      pending.add_lanes(hn::Iota(kKeyTag, index), values, has_subgrid);
    if constexpr (std::is_same_v<Keys, DoubleKeys>) {
      // An edge between a value and its rounded form has the key as its threshold, so the next key carries into the
      // bin.
      const auto next_values = hn::BitCast(kKeyTag, hn::Shr(hn::Add(sums, hn::Set(kCellTag, 1)), bin_shift));
      const KeyMask is_unresolved = hn::And(hn::Or(has_subgrid, hn::Ne(values, next_values)), inputs.is_rounded(index));
      if (HWY_UNLIKELY(!hn::AllFalse(kKeyTag, is_unresolved))) unresolved.add_lanes(index, is_unresolved);
    }
    store_bins(values, bins + index);
  }
  search_subgrids(table, batch, pending, bins);
}

// Writes the number of thresholds below each key, for a table with cells.
template <typename Keys>
HWY_NOINLINE HWY_FLATTEN void search_cells(const BinLookupTable& HWY_RESTRICT table, const Keys& HWY_RESTRICT inputs,
                                           size_t count, uint16_t* HWY_RESTRICT bins,
                                           UnresolvedValues& HWY_RESTRICT unresolved) {
  CellBatch batch;
  if (table.interval_shift) {
    const KeyVector shift = hn::Set(kKeyTag, *table.interval_shift);
    locate_cells(table, inputs, count, batch, [&](KeyGroup keys) HWY_ATTR {
      for (KeyVector& key : keys) key = hn::And(hn::Shr(key, shift), hn::Set(kKeyTag, kIntervalCount - 1));
      return keys;
    });
  } else {
    locate_cells(table, inputs, count, batch, [&](const KeyGroup& keys) HWY_ATTR { return find_paths(table, keys); });
  }
  look_up_cells(table, inputs, batch, count, bins, unresolved);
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
