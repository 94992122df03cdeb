#include "quantile/grid_kernels.h"

#include <hwy/contrib/sort/vqsort.h>

#include <array>
#include <type_traits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "quantile/grid_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "binning/key_batch-inl.h"
#include "binning/pivot_tree-inl.h"
#include "binning/table_lookup-inl.h"
#include "quantile/value_batches-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

template <typename Value>
using BatchKeys = std::conditional_t<std::is_same_v<Value, float>, FloatKeys, DoubleKeys>;
using BatchIndices = std::array<int32_t, kBatchSize>;

struct LocatedValues {
  KeyVector cells;  // One less than the cell for the frequent value, and any cell for NaN.
  KeyMask is_frequent;
  KeyMask is_other;  // Neither the frequent value nor NaN.
};

// Has each segment's shift above its offset, so that one lookup finds both.
struct PackedGrid : ValueGrid {
  explicit PackedGrid(const ValueGrid& grid) : ValueGrid(grid) {
    std::ranges::transform(cell_shifts, cell_offsets, parameters.begin(), pack_cell_parameter);
  }

  std::array<int32_t, kSegmentCount> parameters{};
};

template <typename Keys>
HWY_INLINE LocatedValues locate_values(const PackedGrid& grid, const Keys& inputs, size_t index) {
  constexpr hn::RebindToFloat<KeyTag> kFloatTag;
  constexpr size_t kSegmentCount = ValueGrid::kSegmentCount;
  const KeyVector bits = inputs.load_bits(index);
  const KeyVector reduced = hn::Max(hn::Sub(get_magnitudes(bits), hn::Set(kKeyTag, grid.zero_gap)), hn::Zero(kKeyTag));
  const KeyVector keys = hn::Clamp(hn::IfNegativeThenNegOrUndefIfZero(bits, reduced), hn::Set(kKeyTag, grid.min_key),
                                   hn::Set(kKeyTag, grid.max_key));
  const KeyVector segments =
      hn::And(hn::Shr(keys, hn::Set(kKeyTag, grid.segment_shift)), hn::Set(kKeyTag, kSegmentCount - 1));
  const KeyVector cells = find_cells(keys, look_up_lanes<kSegmentCount>(grid.parameters.data(), segments));

  const auto values = hn::BitCast(kFloatTag, bits);
  const auto frequent_value = hn::Set(kFloatTag, grid.frequent_value);
  KeyMask is_greater = hn::RebindMask(kKeyTag, hn::Gt(values, frequent_value));
  KeyMask is_frequent = hn::RebindMask(kKeyTag, hn::Eq(values, frequent_value));
  if constexpr (std::is_same_v<Keys, DoubleKeys>) {
    is_greater = hn::Or(is_greater, hn::And(is_frequent, inputs.is_rounded(index)));
    is_frequent = hn::AndNot(is_greater, is_frequent);
  }
  return {hn::MaskedAddOr(cells, is_greater, cells, hn::Set(kKeyTag, 2)), is_frequent,
          hn::Or(is_greater, hn::RebindMask(kKeyTag, hn::Lt(values, frequent_value)))};
}

// Stores a whole vector at `output`, and returns the number of lanes in `mask`.
HWY_INLINE size_t append_lanes(KeyVector vector, KeyMask mask, int32_t* output) {
  hn::StoreU(hn::Compress(vector, mask), kKeyTag, output);
  return hn::CountTrue(kKeyTag, mask);
}

// The frequent value is counted in a register, because increments of one counter wait for each other. Only the low
// bytes of the counters are accessed often, so they stay in the cache.
class CellCounter {
 public:
  explicit CellCounter(const ValueGrid& grid)
      : grid_(grid), low_bytes_(grid.get_cell_count()), counts_(grid.get_cell_count() + 1) {}

  template <typename Value>
  HWY_NOINLINE void add_batch(const Value* values) {
    const BatchKeys<Value> inputs(values, kBatchSize);
    HWY_ALIGN BatchIndices cells;
    size_t other_count = 0;
    size_t frequent_count = 0;
    KeyMask is_rounded = hn::MaskFalse(kKeyTag);
    const PackedGrid grid = grid_;  // A local copy stays in registers.
    for (size_t index = 0; index < kBatchSize; index += kLaneCount) {
      const LocatedValues located = locate_values(grid, inputs, index);
      other_count += append_lanes(located.cells, located.is_other, &cells[other_count]);
      frequent_count += hn::CountTrue(kKeyTag, located.is_frequent);
      if constexpr (std::is_same_v<Value, double>) is_rounded = hn::Or(is_rounded, inputs.is_rounded(index));
    }
    counts_[grid_.frequent_cell] += frequent_count;
    if (!hn::AllFalse(kKeyTag, is_rounded)) counts_.back() = 1;
    uint8_t* const low_bytes = low_bytes_.data();
    HWY_UNROLL(8)
    for (size_t index = 0; index < other_count; ++index) {
      const auto cell = static_cast<uint32_t>(cells[index]);
      if (HWY_UNLIKELY(++low_bytes[cell] == 0)) counts_[cell] += 256;
    }
  }

  std::vector<uint32_t> take_counts() {
    std::ranges::transform(low_bytes_, counts_, counts_.begin(), std::plus());
    return std::move(counts_);
  }

 private:
  const PackedGrid grid_;
  std::vector<uint8_t> low_bytes_;
  std::vector<uint32_t> counts_;
};

// Copies the values of some cells. It counts, but drops, those that exceed the output.
template <typename Output>
class CellCopier {
 public:
  CellCopier(const ValueGrid& grid, std::span<const uint32_t> cells, std::span<Output> output)
      : grid_(grid), bitmap_(grid.get_cell_count() / 32 + 1), output_(output) {
    for (const uint32_t cell : cells) bitmap_[cell / 32] |= 1U << cell % 32;
  }

  template <typename Value>
  HWY_NOINLINE void add_batch(const Value* values) {
    const BatchKeys<Value> inputs(values, kBatchSize);
    const KeyVector unused_cell = hn::Set(kKeyTag, grid_.get_cell_count());
    const KeyVector frequent_cell = hn::Set(kKeyTag, grid_.frequent_cell);
    HWY_ALIGN BatchIndices word_indices;
    HWY_ALIGN BatchIndices bits;
    HWY_ALIGN BatchIndices selected_indices;
    const PackedGrid grid = grid_;  // A local copy stays in registers.
    const uint32_t* const bitmap = bitmap_.data();
    size_t count = 0;
    const auto locate_vector = [&](size_t index) HWY_ATTR {
      const LocatedValues located = locate_values(grid, inputs, index);
      const KeyVector cells = hn::IfThenElse(located.is_other, located.cells,
                                             hn::IfThenElse(located.is_frequent, frequent_cell, unused_cell));
      hn::Store(hn::ShiftRight<5>(cells), kKeyTag, &word_indices[index]);
      hn::Store(hn::Shl(hn::Set(kKeyTag, 1), hn::And(cells, hn::Set(kKeyTag, 31))), kKeyTag, &bits[index]);
    };
    const auto select_vector = [&](size_t index) HWY_ATTR {
      const auto words = load_table_entries(hn::RebindToUnsigned<KeyTag>(), bitmap, &word_indices[index]);
      const KeyMask is_selected = hn::TestBit(hn::BitCast(kKeyTag, words), hn::Load(kKeyTag, &bits[index]));
      count += append_lanes(hn::Iota(kKeyTag, index), is_selected, &selected_indices[count]);
    };
    // The loads of one vector overlap the arithmetic of a later one.
    constexpr size_t kLag = 4 * kLaneCount;
    for (size_t index = 0; index < kBatchSize + kLag; index += kLaneCount) {
      if (index < kBatchSize) locate_vector(index);
      if (index >= kLag) select_vector(index - kLag);
    }
    value_count_ += count;
    if (value_count_ > output_.size()) return;
    Output* const output = output_.data() + value_count_ - count;
    for (size_t index = 0; index < count; ++index) output[index] = static_cast<Output>(values[selected_indices[index]]);
  }

  [[nodiscard]] size_t get_value_count() const { return value_count_; }

 private:
  const PackedGrid grid_;
  std::vector<uint32_t> bitmap_;
  std::span<Output> output_;
  size_t value_count_ = 0;
};

std::vector<uint32_t> count_cells(const ValueGrid& grid, const ValueReader& read_values) {
  CellCounter counter(grid);
  add_batches(read_values, counter);
  return counter.take_counts();
}

template <typename Output>
size_t copy_cells(const ValueGrid& grid, const ValueReader& read_values, std::span<const uint32_t> cells,
                  std::span<Output> output) {
  CellCopier<Output> copier(grid, cells, output);
  add_batches(read_values, copier);
  return copier.get_value_count();
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(count_cells);

std::vector<uint32_t> count_cell_values(const ValueGrid& grid, const ValueReader& read_values) {
  return HWY_DYNAMIC_DISPATCH(count_cells)(grid, read_values);
}

template <typename Value>
void sort_cell_values(const ValueGrid& grid, const ValueReader& read_values, std::span<const uint32_t> cells,
                      std::span<Value> output) {
  if (output.empty()) return;
  HWY_EXPORT_T(Table, copy_cells<Value>);
  const size_t value_count = HWY_DYNAMIC_DISPATCH_T(Table)(grid, read_values, cells, output);
  if (value_count != output.size()) {
    throw_internal("cannot select quantile candidates: value_count={}, expected {}", value_count, output.size());
  }
  hwy::VQSort(output.data(), output.size(), hwy::SortAscending());
}

template void sort_cell_values(const ValueGrid&, const ValueReader&, std::span<const uint32_t>, std::span<float>);
template void sort_cell_values(const ValueGrid&, const ValueReader&, std::span<const uint32_t>, std::span<double>);

}  // namespace exactsplit
#endif
