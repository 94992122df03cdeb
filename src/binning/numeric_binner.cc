#include "binning/numeric_binner.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <type_traits>
#include <utility>

#include "binning/bin_lookup_table.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "binning/numeric_binner.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "binning/key_batch-inl.h"
#include "binning/pivot_tree-inl.h"
#include "binning/table_lookup-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

constexpr size_t kMaxGroupValueCount = kGroupSize * kMaxLaneCount;
constexpr int32_t kInfinityKey = 0x7F800000;
constexpr hn::RebindToUnsigned<KeyTag> kCellTag;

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

// Returns the cell entry plus the key, for the vector of `batch` at `index`.
HWY_INLINE auto compute_cell_sums(const uint32_t* table_cells, const CellBatch& batch, size_t index) {
  return hn::Add(load_table_entries(kCellTag, table_cells, &batch.cells[index]),
                 hn::BitCast(kCellTag, hn::Load(kKeyTag, &batch.keys[index])));
}

// The inputs of a batch whose cells have subgrids. All descend one level together, so no branch depends on a key.
class SubgridSearch {
 public:
  explicit SubgridSearch(const BinLookupTable& table) : table_(table), missing_bin_(table.get_missing_bin()) {}

  // Adds the lanes of `mask`, in which the cells' `results` are not bins. `keys` is the address of a vector.
  HWY_INLINE void add_inputs(KeyVector indices, const int32_t* keys, KeyVector results, KeyMask mask) {
    const KeyVector subgrids = hn::Sub(results, hn::Set(kKeyTag, missing_bin_ + 1));
    hn::StoreU(hn::Compress(indices, mask), kKeyTag, &indices_[count_]);
    hn::StoreU(hn::Compress(hn::Load(kKeyTag, keys), mask), kKeyTag, &batch_.keys[count_]);
    hn::StoreU(hn::Compress(subgrids, mask), kKeyTag, &subgrids_[count_]);
    count_ += hn::CountTrue(kKeyTag, mask);
  }

  // Writes the number of thresholds below the key of each added input.
  HWY_INLINE void write_bins(uint16_t* bins) {
    while (count_ > 0) search_level(std::exchange(count_, 0), bins);
  }

 private:
  HWY_NOINLINE void search_level(size_t count, uint16_t* bins) {
    for (size_t index = count; index % kLaneCount != 0; ++index)
      indices_[index] = subgrids_[index] = batch_.keys[index] = 0;
    for (size_t index = 0; index < count; index += kLaneCount) {
      const auto load_field = [&](const std::vector<uint32_t>& field) HWY_ATTR {
        return hn::BitCast(kKeyTag, load_table_entries(kCellTag, field.data(), &subgrids_[index]));
      };
      const KeyVector keys = hn::Clamp(hn::Load(kKeyTag, &batch_.keys[index]), load_field(table_.subgrid_min_keys),
                                       load_field(table_.subgrid_max_keys));
      hn::Store(keys, kKeyTag, &batch_.keys[index]);
      hn::Store(find_cells(keys, load_field(table_.subgrid_parameters)), kKeyTag, &batch_.cells[index]);
    }
    HWY_ALIGN std::array<int32_t, kBatchSize> results;
    for (size_t index = 0; index < count; index += kLaneCount) {
      const auto sums = compute_cell_sums(table_.cells.data(), batch_, index);
      hn::Store(hn::BitCast(kKeyTag, hn::ShiftRightSame(sums, table_.bin_shift)), kKeyTag, &results[index]);
    }
    HWY_UNROLL(4)
    for (size_t index = 0; index < count; ++index) bins[indices_[index]] = results[index];
    for (size_t index = 0; index < count; index += kLaneCount) {
      const KeyVector values = hn::LoadN(kKeyTag, &results[index], count - index);
      const KeyMask mask = hn::Gt(values, hn::Set(kKeyTag, missing_bin_));
      if (!hn::AllFalse(kKeyTag, mask))
        add_inputs(hn::Load(kKeyTag, &indices_[index]), &batch_.keys[index], values, mask);
    }
  }

  HWY_ALIGN std::array<int32_t, kBatchSize> indices_;
  HWY_ALIGN std::array<int32_t, kBatchSize> subgrids_;
  CellBatch batch_;
  const BinLookupTable& table_;
  size_t count_ = 0;
  uint32_t missing_bin_;
};

// Writes the number of thresholds below each key of `batch`.
template <typename Keys>
HWY_INLINE void look_up_cells(const BinLookupTable& table, const Keys& inputs, const CellBatch& batch, size_t count,
                              uint16_t* bins, UnresolvedValues& unresolved) {
  const auto bin_shift = hn::Set(kCellTag, table.bin_shift);
  const KeyVector missing_bin = hn::Set(kKeyTag, table.get_missing_bin());
  const uint32_t* cells = table.cells.data();
  SubgridSearch subgrid_search(table);
  for (size_t index = 0; index < count; index += kLaneCount) {
    hwy::Prefetch(bins + index + 2 * kBatchSize);
    const auto sums = compute_cell_sums(cells, batch, index);
    const KeyVector values = hn::BitCast(kKeyTag, hn::Shr(sums, bin_shift));
    const KeyMask has_subgrid = hn::Gt(values, missing_bin);
    if (HWY_UNLIKELY(!hn::AllFalse(kKeyTag, has_subgrid))) {
      subgrid_search.add_inputs(hn::Iota(kKeyTag, index), &batch.keys[index], values, has_subgrid);
    }
    if constexpr (std::is_same_v<Keys, DoubleKeys>) {
      // An edge between a value and its rounded form has the key as its threshold, so the next key carries into the
      // bin.
      const auto next_values = hn::BitCast(kKeyTag, hn::Shr(hn::Add(sums, hn::Set(kCellTag, 1)), bin_shift));
      const KeyMask is_unresolved = hn::And(hn::Or(has_subgrid, hn::Ne(values, next_values)), inputs.is_rounded(index));
      if (HWY_UNLIKELY(!hn::AllFalse(kKeyTag, is_unresolved))) unresolved.add_lanes(index, is_unresolved);
    }
    store_bins(values, bins + index);
  }
  subgrid_search.write_bins(bins);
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

uint16_t NumericBinner::get_missing_bin() const { return table_->get_missing_bin(); }

size_t NumericBinner::get_memory_size() const {
  return sizeof(BinLookupTable) + std::span(table_->cells).size_bytes() +
         3 * table_->subgrid_parameters.capacity() * sizeof(uint32_t);
}

}  // namespace exactsplit
#endif
