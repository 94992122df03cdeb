#include "counting/counter_increments.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <cstring>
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

// The following functions append the index of each row's counter, counted from the table with the offset 1. With
// kSkipsRows they omit the skipped bin and listed rows. Those with vectors take whole groups of rows.

template <typename Index, typename Offset>
HWY_INLINE Index* append_row_indices(std::span<const uint16_t> bins, const Offset* offsets, uint32_t stride,
                                     uint32_t skipped_bin, Index* end) {
  for (size_t row = 0; row < bins.size(); ++row) {
    *end = (offsets[row] - 1) * stride + bins[row];
    end += size_t{bins[row] != skipped_bin} & size_t{offsets[row] != 0};
  }
  return end;
}

#if HWY_TARGET != HWY_SCALAR
// Returns each offset minus 1, or -1 for a row that is omitted. No bin equals the truncated kNoFrequentBin.
template <bool kSkipsRows, typename Tag, typename Offset>
HWY_INLINE hn::Vec<Tag> load_tables(Tag tag, const Offset* offsets, hn::Vec<Tag> bins, uint32_t skipped_bin) {
  const auto offset_vector = hn::LoadU(hn::Rebind<Offset, Tag>(), offsets);
  auto tables = hn::Set(tag, -1);
  if constexpr (sizeof(Offset) == 1) {
    tables = hn::Add(tables, hn::PromoteTo(tag, offset_vector));
  } else {
    tables = hn::Add(tables, hn::BitCast(tag, offset_vector));
  }
  if constexpr (!kSkipsRows) return tables;
  return hn::Or(tables, hn::VecFromMask(tag, hn::Eq(bins, hn::Set(tag, static_cast<int16_t>(skipped_bin)))));
}

// Appends the `indices` whose lanes of `signs` are not negative.
template <bool kSkipsRows, typename Tag, typename Index>
HWY_INLINE Index* append_vector(Tag tag, hn::Vec<Tag> indices, hn::Vec<Tag> signs, Index* end) {
  auto* const output = reinterpret_cast<hn::TFromD<Tag>*>(end);
  if constexpr (!kSkipsRows) {
    hn::StoreU(indices, tag, output);
    return end + hn::Lanes(tag);
  }
  const auto is_counted = hn::Gt(signs, hn::Set(tag, -1));
  if constexpr (sizeof(Index) == 2 && hn::MaxLanes(Tag()) == 16) {
    const hn::Half<Tag> half_tag;
    const uint64_t bits = hn::BitsFromMask(tag, is_counted);
    hn::StoreU(compress_lanes(half_tag, hn::LowerHalf(half_tag, indices), bits & 0xFF), half_tag, output);
    hn::StoreU(compress_lanes(half_tag, hn::UpperHalf(half_tag, indices), bits >> 8), half_tag,
               output + hwy::PopCount(bits & 0xFF));
    return end + hwy::PopCount(bits);
  }
  hn::StoreU(hn::Compress(indices, is_counted), tag, output);
  return end + hn::CountTrue(tag, is_counted);
}

// Bins, offsets and `stride` are less than 2^15. The order of the indices is not that of the rows.
template <bool kSkipsRows, typename Index, typename Offset>
HWY_INLINE Index* append_group_indices(std::span<const uint16_t> bins, const Offset* offsets,
                                       const CounterTables& layout, Index* end) {
  const uint32_t stride = layout.stride;
  const uint32_t skipped_bin = layout.skipped_bin;
  // Older targets compress 16-bit lanes in two halves of eight.
  const hn::CappedTag<int16_t, HWY_TARGET <= HWY_AVX3_DL ? kGroupSize : 16> tag;
  const hn::RepartitionToWide<decltype(tag)> word_tag;
  const auto copies =
      hn::Mul(hn::And(hn::Iota(tag, 0), hn::Set(tag, kCounterCopyCount - 1)), hn::Set(tag, layout.copy_stride));
  for (size_t row = 0; row < bins.size(); row += kGroupSize) {
    HWY_UNROLL(4)
    for (size_t lane = 0; lane < kGroupSize; lane += hn::Lanes(tag)) {
      const auto bin_vector = hn::LoadU(tag, reinterpret_cast<const int16_t*>(&bins[row + lane]));
      const auto tables = load_tables<kSkipsRows>(tag, offsets + row + lane, bin_vector, skipped_bin);
      const auto cells = hn::Add(bin_vector, copies);
      if constexpr (sizeof(Index) == 2) {
        end = append_vector<kSkipsRows>(tag, hn::MulAdd(tables, hn::Set(tag, stride), cells), tables, end);
      } else {
        // One instruction computes bin * 1 + table * stride, which is negative for the table -1.
        const auto factors = hn::BitCast(tag, hn::Set(word_tag, stride << 16 | 1));
        const auto lower = hn::WidenMulPairwiseAdd(word_tag, hn::InterleaveLower(tag, cells, tables), factors);
        const auto upper = hn::WidenMulPairwiseAdd(word_tag, hn::InterleaveUpper(tag, cells, tables), factors);
        end = append_vector<kSkipsRows>(word_tag, lower, lower, end);
        end = append_vector<kSkipsRows>(word_tag, upper, upper, end);
      }
    }
  }
  return end;
}
#endif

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

// Increments the counters of the current run, and prefetches between its groups.
template <typename Counter, typename Index>
class Incrementer {
 public:
  // It prefetches `later_offsets` and pending_prefetch over `group_count` groups.
  HWY_INLINE Incrementer(const CounterTables& tables, uint32_t group_count, std::span<const std::byte> later_offsets)
      : base_((tables.run->base_index + 1) * tables.stride),
        counters_(std::get<Counter*>(tables.counters) + base_),
        overflow_end_(tables.overflow_end),
        offset_line_(later_offsets.data()),
        offset_step_(hwy::DivCeil<uint32_t, uint32_t>(later_offsets.size(), std::max(group_count, 1U))) {
    // A short batch is followed by the rest of its caller's bins.
    if (group_count < kMinPrefetchingGroupCount) return;
    const std::span<const std::byte> later_bins = std::exchange(pending_prefetch, {});
    bin_line_ = later_bins.data();
    bin_step_ = hwy::DivCeil<uint32_t, uint32_t>(later_bins.size(), group_count);
  }

  [[nodiscard]] uint32_t* get_overflow_end() const { return overflow_end_; }

  HWY_INLINE void increment_index(size_t index) {
    if (increment_counter(counters_[index])) [[unlikely]]
      *overflow_end_++ = base_ + index;
  }

  // Loads and stores limit the loop, so one load fetches two indices.
  HWY_INLINE void increment_group(const Index* indices) {
    hwy::Prefetch(std::exchange(offset_line_, offset_line_ + offset_step_));
    for (size_t offset = 0; offset < bin_step_; offset += kCacheLineSize) prefetch_to_level_2(bin_line_ + offset);
    bin_line_ += bin_step_;
    HWY_UNROLL(16)
    for (size_t lane = 0; lane < kGroupSize; lane += 2) {
      hwy::UnsignedFromSize<2 * sizeof(Index)> pair = 0;
      std::memcpy(&pair, indices + lane, sizeof(pair));
      increment_index(static_cast<Index>(pair));
      increment_index(pair >> 8 * sizeof(Index));
    }
  }

 private:
  const uint32_t base_;
  Counter* const counters_;
  uint32_t* overflow_end_;
  const std::byte* offset_line_;
  const size_t offset_step_;
  const std::byte* bin_line_ = nullptr;
  size_t bin_step_ = 0;
};

template <typename Offset>
std::span<const std::byte> get_later_offsets(const Offset* offsets, size_t count) {
  return std::as_bytes(std::span(offsets + kMaxBatchSize, count));
}

template <typename Counter, typename Index>
HWY_NOINLINE void increment_indices(std::span<const Index> indices, std::span<const std::byte> later_offsets,
                                    CounterTables& tables) {
  Incrementer<Counter, Index> incrementer(tables, indices.size() / kGroupSize, later_offsets);
  const Index* next = indices.data();
  const Index* const end = next + indices.size();
  for (; next + kGroupSize <= end; next += kGroupSize) incrementer.increment_group(next);
  for (; next < end; ++next) incrementer.increment_index(*next);
  tables.overflow_end = incrementer.get_overflow_end();
  tables.increment_count += indices.size();
}

#if HWY_TARGET != HWY_SCALAR
// Counts whole groups without skipped rows. The vector units compute later indices during the increments.
template <typename Counter, typename Index, typename Offset>
HWY_NOINLINE void count_full_groups(std::span<const uint16_t> bins, const Offset* offsets, CounterTables& tables) {
  constexpr size_t kLeadSize = 3 * kGroupSize;
  HWY_ALIGN std::array<Index, 8 * kGroupSize> ring;
  const CounterTables layout = tables;  // Increments cannot alias the copy.
  Incrementer<Counter, Index> incrementer(tables, bins.size() / kGroupSize, get_later_offsets(offsets, bins.size()));
  append_group_indices<false>(bins.first(std::min(kLeadSize, bins.size())), offsets, layout, ring.data());
  for (size_t row = 0; row < bins.size(); row += kGroupSize) {
    if (const size_t later_row = row + kLeadSize; later_row < bins.size()) [[likely]] {
      append_group_indices<false>(bins.subspan(later_row, kGroupSize), offsets + later_row, layout,
                                  &ring[later_row % ring.size()]);
    }
    incrementer.increment_group(&ring[row % ring.size()]);
  }
  tables.overflow_end = incrementer.get_overflow_end();
  tables.increment_count += bins.size();
}
#endif

template <typename Counter, typename Index, typename Offset>
void count_batch(std::span<const uint16_t> bins, CounterTables& tables) {
  HWY_ALIGN std::array<Index, kMaxBatchSize + kGroupSize> buffer;
  const TableRun& run = *tables.run;
  const Offset* const offsets = std::get<const Offset*>(run.offsets) + (tables.position - run.positions.begin);
  Index* end = buffer.data();
  size_t row = 0;
#if HWY_TARGET != HWY_SCALAR
  if (tables.stride <= INT16_MAX && run.max_offset <= INT16_MAX) {
    row = hwy::RoundDownTo(bins.size(), kGroupSize);
    if (tables.skipped_bin != kNoFrequentBin || run.has_listed_rows) {
      end = append_group_indices<true>(bins.first(row), offsets, tables, end);
    } else {
      count_full_groups<Counter, Index>(bins.first(row), offsets, tables);
    }
  }
#endif
  end = append_row_indices(bins.subspan(row), offsets + row, tables.stride, tables.skipped_bin, end);
  if (end != buffer.data())
    increment_indices<Counter, Index>({buffer.data(), end}, get_later_offsets(offsets, bins.size()), tables);
}

template <typename Counter>
void count_run_batch(std::span<const uint16_t> bins, CounterTables& tables) {
  const TableRun& run = *tables.run;
  if (std::holds_alternative<const uint16_t*>(run.offsets))
    return count_batch<Counter, uint32_t, uint16_t>(bins, tables);
  if (run.max_offset * tables.stride > UINT16_MAX) return count_batch<Counter, uint32_t, uint8_t>(bins, tables);
  count_batch<Counter, uint16_t, uint8_t>(bins, tables);
}

void increment_counters(std::span<const uint16_t> bins, CounterTables& tables) {
  while (!bins.empty()) {
    if (tables.position == tables.run->positions.end) ++tables.run;
    const size_t count = std::min({bins.size(), kMaxBatchSize, tables.run->positions.end - tables.position});
    if (std::holds_alternative<uint8_t*>(tables.counters)) {
      count_run_batch<uint8_t>(bins.first(count), tables);
    } else {
      count_run_batch<uint32_t>(bins.first(count), tables);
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
