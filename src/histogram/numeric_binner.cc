#include "histogram/numeric_binner.h"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <type_traits>

#include "histogram/bin_lookup_table.h"
#include "histogram/indexed_access.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "histogram/numeric_binner.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kMaxLaneCount = 16;
constexpr size_t kBatchSize = 512;
constexpr int32_t kInfinityKey = 0x7F800000;

using KeyTag = hn::CappedTag<int32_t, kMaxLaneCount>;
using KeyVector = hn::Vec<KeyTag>;
constexpr KeyTag kKeyTag;
constexpr hn::RebindToUnsigned<KeyTag> kCellTag;

template <typename FloatVector>
HWY_INLINE auto compute_keys(FloatVector values) {
  const hn::RebindToSigned<hn::DFromV<FloatVector>> tag;
  const auto magnitudes = hn::BitCast(tag, hn::Abs(values));
  return hn::IfNegativeThenElse(hn::BitCast(tag, values), hn::Neg(magnitudes), magnitudes);
}

HWY_INLINE KeyVector load_keys(const float* values) {
  return compute_keys(hn::LoadU(hn::RebindToFloat<KeyTag>(), values));
}

HWY_INLINE KeyVector load_keys(const int32_t* keys) { return hn::Load(kKeyTag, keys); }

// Writes the key of the greatest float32 that does not exceed each value.
void round_down_to_keys(const double* values, size_t count, int32_t* keys) {
  const hn::CappedTag<double, kMaxLaneCount> tag;
  const hn::Rebind<float, decltype(tag)> float_tag;
  const hn::Rebind<int32_t, decltype(tag)> key_tag;
  for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
    const auto exact = hn::LoadU(tag, values + index);
    const auto nearest = hn::DemoteTo(float_tag, exact);
    const auto is_above = hn::DemoteMaskTo(float_tag, tag, hn::Gt(hn::PromoteTo(tag, nearest), exact));
    const auto correction = hn::VecFromMask(key_tag, hn::RebindMask(key_tag, is_above));
    hn::Store(hn::Add(compute_keys(nearest), correction), key_tag, keys + index);
  }
}

// Returns table[indices], for indices below kSize. A whole vector must be readable at `table`.
template <size_t kSize, typename Tag = KeyTag>
HWY_INLINE KeyVector look_up_lanes(const int32_t* table, hn::Vec<Tag> indices) {
  constexpr Tag kTag;
  constexpr size_t kLaneCount = HWY_HAVE_SCALABLE ? 1 : hn::MaxLanes(kTag);
  if constexpr (kSize <= kLaneCount) {
    return hn::TableLookupLanes(hn::LoadU(kTag, table), hn::IndicesFromVec(kTag, indices));
  } else if constexpr (kSize == 2 * kLaneCount && kLaneCount > 1) {
    return hn::TwoTablesLookupLanes(kTag, hn::LoadU(kTag, table), hn::LoadU(kTag, table + kLaneCount),
                                    hn::IndicesFromVec(kTag, indices));
  } else {
    return hn::GatherIndex(kTag, table, indices);
  }
}

// Maps indices among the kLevelSize nodes of one level of the pivot tree to indices in the next level.
template <size_t kLevelSize>
HWY_INLINE KeyVector descend_level(const BinLookupTable& table, KeyVector keys, KeyVector nodes) {
  const KeyVector pivots = look_up_lanes<kLevelSize>(&table.pivot_tree[kLevelSize], nodes);
  return hn::Sub(hn::Add(nodes, nodes), hn::VecFromMask(kKeyTag, hn::Gt(keys, pivots)));
}

HWY_INLINE KeyVector find_intervals(const BinLookupTable& table, KeyVector keys) {
  const KeyVector nodes = hn::IfThenElseZero(hn::Gt(keys, hn::Set(kKeyTag, table.pivot_tree[1])), hn::Set(kKeyTag, 1));
  return descend_level<8>(table, keys, descend_level<4>(table, keys, descend_level<2>(table, keys, nodes)));
}

HWY_INLINE KeyVector clamp_keys(const BinLookupTable& table, KeyVector keys) {
  return hn::Clamp(keys, hn::Set(kKeyTag, table.min_key), hn::Set(kKeyTag, table.max_key));
}

HWY_INLINE KeyVector find_cells(const BinLookupTable& table, KeyVector keys) {
  constexpr int kShiftBits = BinLookupTable::kParameterShiftBits;
  const KeyVector parameters =
      look_up_lanes<BinLookupTable::kIntervalCount>(table.interval_parameters.data(), find_intervals(table, keys));
  const KeyVector shifts = hn::And(parameters, hn::Set(kKeyTag, (1 << kShiftBits) - 1));
  const KeyVector cells = hn::Add(hn::Shr(keys, shifts), hn::ShiftRight<kShiftBits>(parameters));
  return hn::And(cells, hn::Set(kKeyTag, (1 << (32 - kShiftBits)) - 1));
}

HWY_INLINE hn::Mask<KeyTag> is_missing(KeyVector keys) { return hn::Gt(hn::Abs(keys), hn::Set(kKeyTag, kInfinityKey)); }

HWY_INLINE void store_bins(KeyVector keys, KeyVector value_bins, KeyVector missing_bin, uint16_t* bins) {
  const hn::Rebind<uint16_t, KeyTag> bin_tag;
  hn::StoreU(hn::DemoteTo(bin_tag, hn::IfThenElse(is_missing(keys), missing_bin, value_bins)), bin_tag, bins);
}

// Writes the number of thresholds below the key of each of `inputs`. For an input in a cell with several thresholds,
// writes a lower bound and appends its index to `unresolved`. Returns the number of those.
template <typename Input>
size_t look_up_bins(const BinLookupTable& HWY_RESTRICT table, const Input* inputs, size_t count,
                    uint16_t* HWY_RESTRICT bins, int32_t* HWY_RESTRICT unresolved) {
  const size_t lane_count = hn::Lanes(kKeyTag);
  const KeyVector missing_bin = hn::Set(kKeyTag, static_cast<int32_t>(table.edges.size() + 1));
  if (table.cells.empty()) {
    for (size_t index = 0; index < count; index += lane_count) {
      const KeyVector keys = load_keys(inputs + index);
      store_bins(keys, find_intervals(table, keys), missing_bin, bins + index);
    }
    return 0;
  }
  HWY_ALIGN std::array<uint32_t, kBatchSize> cells;
  for (size_t index = 0; index < count; index += lane_count) {
    const KeyVector keys = clamp_keys(table, load_keys(inputs + index));
    hn::Store(hn::BitCast(kCellTag, find_cells(table, keys)), kCellTag, &cells[index]);
  }
  replace_by_table_entries(table.cells.data(), {cells.data(), count});
  size_t unresolved_count = 0;
  for (size_t index = 0; index < count; index += lane_count) {
    const KeyVector keys = load_keys(inputs + index);
    const KeyVector sums = hn::Add(hn::BitCast(kKeyTag, hn::Load(kCellTag, &cells[index])), clamp_keys(table, keys));
    const KeyVector unmarked = hn::And(sums, hn::Set(kKeyTag, std::numeric_limits<int32_t>::max()));
    store_bins(keys, hn::ShiftRightSame(unmarked, table.bin_shift), missing_bin, bins + index);
    if (HWY_UNLIKELY(!hn::AllFalse(kKeyTag, hn::IsNegative(sums)))) {
      const auto is_unresolved = hn::AndNot(is_missing(keys), hn::IsNegative(sums));
      unresolved_count +=
          hn::CompressStore(hn::Iota(kKeyTag, index), is_unresolved, kKeyTag, unresolved + unresolved_count);
    }
  }
  return unresolved_count;
}

// Adds `step` to `bin` if at least bin + step of the non-empty `edges` are below `value`.
HWY_INLINE void advance_bin(std::span<const double> edges, double value, size_t step, uint16_t& bin) {
  const size_t candidate = std::min(bin + step, edges.size());
  bin += (candidate - bin) & -static_cast<size_t>(edges[candidate - 1] < value);
}

// `count` is a multiple of kMaxLaneCount and at most kBatchSize.
template <typename Value>
void bin_batch(const BinLookupTable& table, const Value* values, size_t count, uint16_t* bins) {
  std::array<int32_t, kBatchSize> unresolved;
  size_t unresolved_count = 0;
  if constexpr (std::is_same_v<Value, float>) {
    unresolved_count = look_up_bins(table, values, count, bins, unresolved.data());
  } else {
    HWY_ALIGN std::array<int32_t, kBatchSize> keys;
    round_down_to_keys(values, count, keys.data());
    unresolved_count = look_up_bins(table, keys.data(), count, bins, unresolved.data());
    if (table.edges.empty()) return;
    // An edge between a value and its rounded form has the value's key as its threshold. A resolved cell has at most
    // one.
    for (size_t index = 0; index < count; ++index) advance_bin(table.edges, values[index], 1, bins[index]);
  }
  // The binary searches advance together, so that their loads overlap.
  for (size_t step = std::bit_floor(table.max_cell_threshold_count); step > 0 && unresolved_count > 0; step /= 2) {
    for (const int32_t index : std::span(unresolved).first(unresolved_count)) {
      advance_bin(table.edges, values[index], step, bins[index]);
    }
  }
}

template <typename Value>
void bin_all_values(const BinLookupTable& table, std::span<const Value> values, uint16_t* bins) {
  const size_t whole_count = values.size() - values.size() % kMaxLaneCount;
  for (size_t index = 0; index < whole_count; index += kBatchSize) {
    bin_batch(table, &values[index], std::min(kBatchSize, whole_count - index), bins + index);
  }
  if (whole_count == values.size()) return;
  std::array<Value, kMaxLaneCount> padded_values{};
  std::array<uint16_t, kMaxLaneCount> padded_bins{};
  std::ranges::copy(values.subspan(whole_count), padded_values.begin());
  bin_batch(table, padded_values.data(), kMaxLaneCount, padded_bins.data());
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

size_t NumericBinner::get_memory_size() const { return sizeof(BinLookupTable) + std::span(table_->cells).size_bytes(); }

}  // namespace exactsplit
#endif
