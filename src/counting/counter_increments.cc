#include "counting/counter_increments.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <type_traits>
#include <utility>
#include <variant>

#include "counting/pending_prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/counter_increments.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "counting/compress_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

constexpr size_t kMaxBatchSize = 2 * kChunkRowCount;
constexpr size_t kGroupSize = 32;
constexpr size_t kMinPrefetchingGroupCount = 4;

template <typename Tag, typename Value>
HWY_INLINE hn::Vec<Tag> load_promoted(Tag tag, const Value* values) {
  if constexpr (sizeof(Value) == sizeof(hn::TFromD<Tag>)) {
    return hn::LoadU(tag, values);
  } else {
    return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<Value, Tag>(), values));
  }
}

// Appends the index of each row's counter, from the run's base table. With kSkipsRows it omits the skipped bin and
// listed rows.
template <bool kSkipsRows, typename Index, typename Offset>
HWY_INLINE Index* append_indices(std::span<const uint16_t> bins, const Offset* offsets, uint32_t stride,
                                 uint32_t skipped_bin, Index* end) {
  const std::conditional_t<kSkipsRows, CompressTag<Index>, hn::CappedTag<Index, kGroupSize>> tag;
  size_t row = 0;
  for (; row + kGroupSize <= bins.size(); row += kGroupSize) {
    HWY_UNROLL(4)
    for (size_t lane = 0; lane < kGroupSize; lane += hn::Lanes(tag)) {
      const auto table_vector = load_promoted(tag, offsets + row + lane);
      const auto bin_vector = load_promoted(tag, &bins[row + lane]);
      const auto indices = hn::MulAdd(table_vector, hn::Set(tag, static_cast<Index>(stride)), bin_vector);
      if constexpr (kSkipsRows) {
        // With 16-bit indices no bin is UINT16_MAX, to which kNoFrequentBin is truncated.
        const auto is_skipped = hn::Or(hn::Eq(bin_vector, hn::Set(tag, static_cast<Index>(skipped_bin))),
                                       hn::Eq(table_vector, hn::Zero(tag)));
        const uint64_t bits = hn::BitsFromMask(tag, is_skipped) ^ ((uint64_t{1} << hn::Lanes(tag)) - 1);
        hn::StoreU(compress_lanes(tag, indices, bits), tag, end);
        end += hwy::PopCount(bits);
      } else {
        hn::StoreU(indices, tag, end);
        end += hn::Lanes(tag);
      }
    }
  }
  for (; row < bins.size(); ++row) {
    *end = offsets[row] * stride + bins[row];
    end += size_t{bins[row] != skipped_bin} & size_t{offsets[row] != 0};
  }
  return end;
}

// Returns whether the counter wrapped. Compilers would add an instruction for the address.
template <typename Counter>
HWY_INLINE bool increment_counter(Counter& counter) {
  bool is_zero = false;
#if HWY_ARCH_X86_64 && !HWY_IS_SANITIZER
  asm("add%z0 $1, %0" : "+m"(counter), "=@ccz"(is_zero));
#else
  is_zero = ++counter == 0;
#endif
  return sizeof(Counter) == 1 && is_zero;
}

// Loads and stores limit the loop, so one load fetches two indices. Meanwhile it prefetches `next_offsets` and
// pending_prefetch.
template <typename Counter, typename Index>
HWY_NOINLINE void increment_indices(std::span<const Index> indices, std::span<const std::byte> next_offsets,
                                    CounterTables& tables) {
  constexpr size_t kIndexBits = 8 * sizeof(Index);
  const uint32_t base = tables.run->base_index * tables.stride;
  Counter* const counters = std::get<Counter*>(tables.counters) + base;
  uint32_t* overflow_end = tables.overflow_end;
  const auto increment_index = [&](size_t index) __attribute__((always_inline)) {
    if (increment_counter(counters[index])) [[unlikely]]
      *overflow_end++ = base + index;
  };
  const Index* next = indices.data();
  const Index* const end = next + indices.size();
  const uint32_t group_count = indices.size() / kGroupSize;
  // A short batch is followed by the rest of its caller's bins.
  const std::span<const std::byte> next_bins =
      group_count < kMinPrefetchingGroupCount ? std::span<const std::byte>() : std::exchange(pending_prefetch, {});
  const uint32_t offset_step = hwy::DivCeil<uint32_t, uint32_t>(next_offsets.size(), std::max(group_count, 1U));
  const uint32_t bin_step = hwy::DivCeil<uint32_t, uint32_t>(next_bins.size(), std::max(group_count, 1U));
  const std::byte* offset_line = next_offsets.data();
  const std::byte* bin_line = next_bins.data();
  for (; next + kGroupSize <= end; next += kGroupSize, offset_line += offset_step, bin_line += bin_step) {
    hwy::Prefetch(offset_line);
    for (size_t offset = 0; offset < bin_step; offset += kCacheLineSize) prefetch_to_level_2(bin_line + offset);
    HWY_UNROLL(16)
    for (size_t lane = 0; lane < kGroupSize; lane += 2) {
      hwy::UnsignedFromSize<2 * sizeof(Index)> pair = 0;
      std::memcpy(&pair, next + lane, sizeof(pair));
      increment_index(static_cast<Index>(pair));
      increment_index(pair >> kIndexBits);
    }
  }
  for (; next < end; ++next) increment_index(*next);
  tables.overflow_end = overflow_end;
  tables.increment_count += indices.size();
}

template <typename Index, typename Offset>
void count_batch(std::span<const uint16_t> bins, CounterTables& tables) {
  HWY_ALIGN std::array<Index, kMaxBatchSize + kGroupSize> buffer;
  const TableRun& run = *tables.run;
  const Offset* const offsets = std::get<const Offset*>(run.offsets) + (tables.position - run.positions.begin);
  const Index* const end = tables.skipped_bin != kNoFrequentBin || run.has_listed_rows
                               ? append_indices<true>(bins, offsets, tables.stride, tables.skipped_bin, buffer.data())
                               : append_indices<false>(bins, offsets, tables.stride, kNoFrequentBin, buffer.data());
  const std::span<const Index> indices(buffer.data(), end);
  const auto next_offsets = std::as_bytes(std::span(offsets + kMaxBatchSize, bins.size()));
  if (std::holds_alternative<uint8_t*>(tables.counters))
    return increment_indices<uint8_t>(indices, next_offsets, tables);
  increment_indices<uint32_t>(indices, next_offsets, tables);
}

void increment_counters(std::span<const uint16_t> bins, CounterTables& tables) {
  while (!bins.empty()) {
    if (tables.position == tables.run->positions.end) ++tables.run;
    const TableRun& run = *tables.run;
    const size_t count = std::min({bins.size(), kMaxBatchSize, run.positions.end - tables.position});
    if (std::holds_alternative<const uint16_t*>(run.offsets)) {
      count_batch<uint32_t, uint16_t>(bins.first(count), tables);
    } else if ((run.max_offset + 1) * tables.stride > UINT16_MAX) {
      count_batch<uint32_t, uint8_t>(bins.first(count), tables);
    } else {
      count_batch<uint16_t, uint8_t>(bins.first(count), tables);
    }
    bins = bins.subspan(count);
    tables.position += count;
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(increment_counters);

void increment_counters(std::span<const uint16_t> bins, CounterTables& tables) {
  HWY_DYNAMIC_DISPATCH(increment_counters)(bins, tables);
}

}  // namespace exactsplit
#endif
