#include "quantile/quantile_distinct.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <numeric>
#include <tuple>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "quantile/quantile_distinct.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "binning/table_lookup-inl.h"
#include "quantile/value_batches-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

using KeyCounts = std::vector<std::pair<uint64_t, uint64_t>>;

// A linear-probing hash set of values. Its load is so low that a vector's first probes usually all succeed.
template <typename Value>
class ValueSet {
 public:
  ValueSet(size_t capacity, ValueCounts value_counts)
      : capacity_(capacity),
        index_bits_(std::bit_width(8 * (capacity + kBatchSize))),
        slots_(size_t{1} << index_bits_, kEmptyBits),
        counts_(value_counts == ValueCounts::kCompute ? std::max(slots_.size(), kMinCounterCount) : 0) {}

  // The size must not exceed the capacity before the call.
  HWY_NOINLINE void add_batch(const Value* values) {
    if (get_size() <= kMaxComparedCount && count_known_values(values)) return;
    HWY_ALIGN SlotIndices slots;
    for (size_t index = 0; index < kBatchSize; index += hn::Lanes(kValueTag)) {
      hn::Store(hash_values(hn::LoadU(kValueTag, values + index)), kIndexTag, &slots[index]);
    }
    insert_values(values, slots);
    if (!counts_.empty()) count_slots(slots);
  }

  [[nodiscard]] size_t get_capacity() const { return capacity_; }
  [[nodiscard]] size_t get_size() const { return used_slots_.size(); }

  void append_counts(KeyCounts& key_counts) const {
    for (const size_t slot : used_slots_) {
      const auto counters = std::span(counts_).subspan(slot * get_counters_per_slot(), get_counters_per_slot());
      key_counts.emplace_back(convert_to_key(get_value(slot)), std::reduce(counters.begin(), counters.end()));
    }
  }

 private:
  using Bits = hwy::MakeUnsigned<Value>;
  using SlotIndices = std::array<hwy::MakeSigned<Value>, kBatchSize>;
  using ValueTag = hn::CappedTag<Value, kMaxLaneCount>;
  static constexpr ValueTag kValueTag{};
  static constexpr hn::RebindToUnsigned<ValueTag> kBitsTag{};
  static constexpr hn::RebindToSigned<ValueTag> kIndexTag{};
  static constexpr Bits kEmptyBits = ~Bits{0};
  static constexpr auto kNanBits = std::bit_cast<Bits>(std::numeric_limits<Value>::quiet_NaN());
  // Up to this size, one comparison for each member costs less than a probe.
  static constexpr size_t kMaxComparedCount = hn::MaxLanes(kValueTag) / 2;
  // A small set has several counters for each slot, because increments of one counter wait for each other.
  static constexpr size_t kMinCounterCount = size_t{1} << 16;

  // Returns the same bits for every NaN, and for both zeros.
  static HWY_INLINE auto normalize_values(hn::Vec<ValueTag> values) {
    return hn::IfThenElse(hn::RebindMask(kBitsTag, hn::IsNaN(values)), hn::Set(kBitsTag, kNanBits),
                          hn::BitCast(kBitsTag, hn::Add(values, hn::Zero(kValueTag))));
  }

  [[nodiscard]] Value get_value(size_t slot) const { return std::bit_cast<Value>(slots_[slot]); }
  [[nodiscard]] size_t get_counters_per_slot() const { return counts_.size() >> index_bits_; }

  [[nodiscard]] HWY_INLINE auto hash_values(hn::Vec<ValueTag> values) const {
    constexpr int kBitCount = 8 * sizeof(Bits);
    constexpr auto kMultiplier = static_cast<Bits>(0x9E3779B97F4A7C15ULL >> (64 - kBitCount));
    const auto bits = normalize_values(values);
    const auto hashes = hn::Mul(hn::Xor(bits, hn::ShiftRight<kBitCount / 2>(bits)), hn::Set(kBitsTag, kMultiplier));
    return hn::BitCast(kIndexTag, hn::ShiftRightSame(hashes, kBitCount - index_bits_));
  }

  // Counts the batch and returns true if each of its values is a member or NaN.
  HWY_INLINE bool count_known_values(const Value* values) {
    size_t known_count = 0;
    for (size_t index = 0; index < kBatchSize; index += hn::Lanes(kValueTag)) {
      hwy::Prefetch(values + index + 2 * kBatchSize);
      known_count += hn::CountTrue(kValueTag, hn::IsNaN(hn::LoadU(kValueTag, values + index)));
    }
    std::array<uint32_t, kMaxLaneCount> member_counts;
    for (size_t member = 0; member < get_size(); ++member) {
      const auto member_value = hn::Set(kValueTag, get_value(used_slots_[member]));
      size_t count = 0;
      for (size_t index = 0; index < kBatchSize; index += hn::Lanes(kValueTag)) {
        count += hn::CountTrue(kValueTag, hn::Eq(hn::LoadU(kValueTag, values + index), member_value));
      }
      member_counts[member] = count;
      known_count += count;
    }
    if (known_count != kBatchSize) return false;
    for (size_t member = 0; member < get_size() && !counts_.empty(); ++member) {
      counts_[used_slots_[member] * get_counters_per_slot()] += member_counts[member];
    }
    return true;
  }

  // Replaces the hashes of `values` in `indices` by their slots.
  HWY_INLINE void insert_values(const Value* values, SlotIndices& indices) {
    HWY_ALIGN std::array<Bits, kBatchSize> displaced_bits;
    SlotIndices displaced_indices;
    size_t displaced_count = 0;
    const Bits* const slots = slots_.data();
    for (size_t index = 0; index < kBatchSize; index += hn::Lanes(kBitsTag)) {
      hwy::Prefetch(values + index + 2 * kBatchSize);
      const auto bits = normalize_values(hn::LoadU(kValueTag, values + index));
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

  size_t insert_bits(Bits bits, size_t slot) {
    while (slots_[slot] != bits && slots_[slot] != kEmptyBits) slot = (slot + 1) & (slots_.size() - 1);
    if (slots_[slot] == kEmptyBits && bits != kNanBits) used_slots_.push_back(slot);
    slots_[slot] = bits;
    return slot;
  }

  // Overwrites `slots`.
  HWY_INLINE void count_slots(SlotIndices& slots) {
    const int shift = std::countr_zero(get_counters_per_slot());
    const auto offsets = hn::And(hn::Iota(kIndexTag, 0), hn::Set(kIndexTag, get_counters_per_slot() - 1));
    for (size_t index = 0; index < kBatchSize; index += hn::Lanes(kIndexTag)) {
      hn::Store(hn::Or(hn::ShiftLeftSame(hn::Load(kIndexTag, &slots[index]), shift), offsets), kIndexTag,
                &slots[index]);
    }
    uint32_t* const counts = counts_.data();
    HWY_UNROLL(8)
    for (const auto counter_index : slots) ++counts[counter_index];
  }

  size_t capacity_;
  int index_bits_;
  std::vector<Bits> slots_;
  std::vector<uint32_t> counts_;
  std::vector<size_t> used_slots_;  // Of the values other than NaN.
};

// Keeps a set for each type, and replaces a full set with an empty and larger one.
class DistinctCounter {
 public:
  DistinctCounter(size_t max_count, ValueCounts value_counts) : max_count_(max_count), value_counts_(value_counts) {}

  template <typename Value>
  void add_batch(const Value* values) {
    constexpr size_t kFirstCapacity = 448;
    if (has_too_many_) return;
    auto& set = std::get<std::optional<ValueSet<Value>>>(sets_);
    if (!set) set.emplace(kFirstCapacity, value_counts_);
    set->add_batch(values);
    has_too_many_ = set->get_size() > max_count_;
    if (has_too_many_ || set->get_size() <= set->get_capacity()) return;
    set->append_counts(key_counts_);
    const size_t capacity = std::min(16 * set->get_capacity(), max_count_);
    set.emplace(capacity, value_counts_);
  }

  // A key may occur several times.
  std::optional<KeyCounts> take_counts() {
    if (has_too_many_) return std::nullopt;
    if (const auto& set = std::get<0>(sets_)) set->append_counts(key_counts_);
    if (const auto& set = std::get<1>(sets_)) set->append_counts(key_counts_);
    return std::move(key_counts_);
  }

 private:
  size_t max_count_;
  ValueCounts value_counts_;
  bool has_too_many_ = false;
  std::tuple<std::optional<ValueSet<float>>, std::optional<ValueSet<double>>> sets_;
  KeyCounts key_counts_;  // Of the replaced sets.
};

std::optional<KeyCounts> count_keys(const ValueReader& read_values, size_t max_count, ValueCounts value_counts) {
  DistinctCounter counter(max_count, value_counts);
  add_batches(read_values, counter);
  return counter.take_counts();
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(count_keys);

std::optional<std::vector<KeyHistogram::Bucket>> find_distinct_values(const ValueReader& read_values, size_t max_count,
                                                                      ValueCounts value_counts) {
  auto key_counts = HWY_DYNAMIC_DISPATCH(count_keys)(read_values, max_count, value_counts);
  if (!key_counts) return std::nullopt;
  std::ranges::sort(*key_counts);
  std::vector<KeyHistogram::Bucket> buckets;
  uint64_t cumulative_count = 0;
  for (const auto& [key, count] : *key_counts) {
    if (buckets.empty() || buckets.back().first_key != key) buckets.emplace_back();
    cumulative_count += count;
    buckets.back() = {key, cumulative_count};
  }
  if (buckets.size() > max_count) return std::nullopt;
  return buckets;
}

}  // namespace exactsplit
#endif
