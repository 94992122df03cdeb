#include "quantile/quantile_distinct.h"

#include <algorithm>
#include <bit>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "quantile/quantile_distinct.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "binning/table_lookup-inl.h"
#include "quantile/quantile_blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// A linear-probing hash set of values. Its load is so low that a vector's first probes usually all succeed.
template <typename Value>
class ValueSet {
 public:
  explicit ValueSet(size_t max_size)
      : index_bits_(std::bit_width(8 * max_size + 2 * kValueBlockSize)), slots_(size_t{1} << index_bits_, kEmptyBits) {}

  [[nodiscard]] HWY_INLINE auto hash_values(hn::Vec<ValueTag<Value>> values) const {
    constexpr int kBitCount = 8 * sizeof(Bits);
    constexpr auto kMultiplier = static_cast<Bits>(0x9E3779B97F4A7C15ULL >> (64 - kBitCount));
    const auto bits = normalize_values(values);
    const auto hashes = hn::Mul(hn::Xor(bits, hn::ShiftRight<kBitCount / 2>(bits)), hn::Set(kBitsTag, kMultiplier));
    return hn::BitCast(kIndexTag, hn::ShiftRightSame(hashes, kBitCount - index_bits_));
  }

  // Inserts a block of values, and replaces their hashes in `indices` by their slots. The size must not exceed max_size
  // before the call.
  HWY_INLINE void insert_block(const Value* values, BlockIndices<Value>& indices) {
    HWY_ALIGN std::array<Bits, kValueBlockSize> displaced_bits;
    BlockIndices<Value> displaced_indices;
    size_t displaced_count = 0;
    const Bits* const slots = slots_.data();
    for (size_t index = 0; index < kValueBlockSize; index += hn::Lanes(kBitsTag)) {
      prefetch_later_block(values + index);
      const auto bits = normalize_values(hn::LoadU(ValueTag<Value>(), values + index));
      const auto is_displaced = hn::Ne(bits, load_table_entries(kBitsTag, slots, &indices[index]));
      if (HWY_LIKELY(hn::AllFalse(kBitsTag, is_displaced))) continue;
      hn::StoreU(hn::Compress(bits, is_displaced), kBitsTag, &displaced_bits[displaced_count]);
      displaced_count += hn::CompressStore(hn::Iota(kIndexTag, index), hn::RebindMask(kIndexTag, is_displaced),
                                           kIndexTag, &displaced_indices[displaced_count]);
    }
    for (size_t index = 0; index < displaced_count; ++index) {
      auto& slot = indices[displaced_indices[index]];
      slot = insert_bits(displaced_bits[index], slot);
    }
  }

  [[nodiscard]] size_t get_slot_count() const { return slots_.size(); }
  // Returns the slots of the values other than NaN.
  [[nodiscard]] std::span<const size_t> get_used_slots() const { return used_slots_; }
  [[nodiscard]] Value get_value(size_t slot) const { return std::bit_cast<Value>(slots_[slot]); }

 private:
  using Bits = hwy::MakeUnsigned<Value>;
  static constexpr hn::RebindToUnsigned<ValueTag<Value>> kBitsTag{};
  static constexpr hn::RebindToSigned<ValueTag<Value>> kIndexTag{};
  static constexpr Bits kEmptyBits = ~Bits{0};
  static constexpr auto kNanBits = std::bit_cast<Bits>(std::numeric_limits<Value>::quiet_NaN());

  // Returns the same bits for every NaN, and for both zeros.
  static HWY_INLINE auto normalize_values(hn::Vec<ValueTag<Value>> values) {
    const ValueTag<Value> tag;
    return hn::IfThenElse(hn::RebindMask(kBitsTag, hn::IsNaN(values)), hn::Set(kBitsTag, kNanBits),
                          hn::BitCast(kBitsTag, hn::Add(values, hn::Zero(tag))));
  }

  size_t insert_bits(Bits bits, size_t slot) {
    while (slots_[slot] != bits && slots_[slot] != kEmptyBits) slot = (slot + 1) & (slots_.size() - 1);
    if (slots_[slot] == kEmptyBits && bits != kNanBits) used_slots_.push_back(slot);
    slots_[slot] = bits;
    return slot;
  }

  int index_bits_;
  std::vector<Bits> slots_;
  std::vector<size_t> used_slots_;
};

// Sets `buckets` to the key and the count of each distinct value, in any order. The counts are 0 unless `needs_counts`.
// Returns false if there are more than `max_count`.
template <typename Value>
bool hash_distinct_values(std::span<const Value> values, size_t max_count, bool needs_counts,
                          std::vector<KeyHistogram::Bucket>& buckets) {
  ValueSet<Value> set(std::min(max_count, values.size()));
  std::vector<uint32_t> counts(needs_counts ? set.get_slot_count() : 0);
  const auto hash_values = [&](hn::Vec<ValueTag<Value>> vector, size_t /*index*/)
                               HWY_ATTR { return set.hash_values(vector); };
  visit_blocks(values, hash_values, [&](const Value* block, BlockIndices<Value>& indices, bool /*is_padded*/) HWY_ATTR {
    set.insert_block(block, indices);
    if (needs_counts) {
      HWY_UNROLL(8)
      for (const auto slot : indices) ++counts[slot];
    }
    return set.get_used_slots().size() <= max_count;
  });
  if (set.get_used_slots().size() > max_count) return false;
  for (const size_t slot : set.get_used_slots()) {
    buckets.push_back({convert_to_key(set.get_value(slot)), needs_counts ? counts[slot] : 0});
  }
  return true;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

template <typename Value>
std::optional<std::vector<KeyHistogram::Bucket>> find_distinct_values(std::span<const Value> values, size_t max_count,
                                                                      ValueCounts value_counts) {
  std::vector<KeyHistogram::Bucket> buckets;
  HWY_EXPORT_T(Table, hash_distinct_values<Value>);
  if (!HWY_DYNAMIC_DISPATCH_T(Table)(values, max_count, value_counts == ValueCounts::kCompute, buckets))
    return std::nullopt;
  std::ranges::sort(buckets, {}, &KeyHistogram::Bucket::first_key);
  for (size_t index = 1; index < buckets.size(); ++index) {
    buckets[index].cumulative_count += buckets[index - 1].cumulative_count;
  }
  return buckets;
}

template std::optional<std::vector<KeyHistogram::Bucket>> find_distinct_values(std::span<const float>, size_t,
                                                                               ValueCounts);
template std::optional<std::vector<KeyHistogram::Bucket>> find_distinct_values(std::span<const double>, size_t,
                                                                               ValueCounts);

}  // namespace exactsplit
#endif
