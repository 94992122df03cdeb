#include "counting/counter_increments.h"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <type_traits>
#include <utility>
#include <variant>

#include "counting/pending_prefetch.h"
#include "encoding/bit_packing.h"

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
constexpr size_t kMinPrefetchingRowCount = 4 * kGroupSize;
constexpr size_t kCheckPeriod = 8;
constexpr size_t kPrefetchRowCount = 2048;

// Prefetches `bytes` in `part_count` parts, because a burst of prefetches stalls the core.
class Prefetcher {
 public:
  HWY_INLINE Prefetcher(std::span<const std::byte> bytes, uint32_t part_count)
      : line_(bytes.data()), step_(hwy::DivCeil<uint32_t, uint32_t>(bytes.size(), std::max(part_count, 1U))) {}

  HWY_INLINE void prefetch_part() {
    for (size_t offset = 0; offset < step_; offset += kCacheLineSize) prefetch_to_level_2(line_ + offset);
    line_ += step_;
  }

 private:
  const std::byte* line_;
  size_t step_;
};

// The two sources of bins. Rows count from the current group of kGroupSize rows.
struct UnpackedBins {
  void skip_groups(size_t group_count) { bins += group_count * kGroupSize; }
  [[nodiscard]] uint32_t get_bin(size_t row) const { return bins[row]; }

  template <typename Tag>
  [[nodiscard]] HWY_INLINE hn::Vec<Tag> load_bins(Tag tag, size_t lane) const {
    return hn::LoadU(tag, bins + lane);
  }

  // Returns the bytes to prefetch while `row_count` rows are counted. A short batch is followed by the rest of its
  // caller's bins.
  static std::span<const std::byte> take_later_bytes(size_t row_count) {
    return row_count < kMinPrefetchingRowCount ? std::span<const std::byte>() : std::exchange(pending_prefetch, {});
  }

  const uint16_t* bins;
};

// A group is one stripe of bit_packing.h, so its bins end at the same bit of their words.
struct PackedBins {
  static constexpr size_t kWordBits = 16;
  static_assert(kGroupSize * sizeof(uint16_t) == kStripeSize);

  void skip_groups(size_t group_count) { last_bit += group_count * bit_width; }
  [[nodiscard]] size_t get_last_bit(size_t row) const { return last_bit + row / kGroupSize * bit_width; }
  [[nodiscard]] const uint16_t* get_last_words(size_t row) const {
    return words + get_last_bit(row) / kWordBits * kGroupSize;
  }

  [[nodiscard]] uint32_t get_bin(size_t row) const {
    const uint16_t* const word = get_last_words(row) + row % kGroupSize;
    const uint32_t bits = uint32_t{*word} << kWordBits | *(word - kGroupSize);
    return bits << (kWordBits - 1 - get_last_bit(row) % kWordBits) >> (2 * kWordBits - bit_width);
  }

  // Like get_bin. The two halves of a product shift a pair of words to the left.
  template <typename Tag>
  [[nodiscard]] HWY_INLINE hn::Vec<Tag> load_bins(Tag tag, size_t lane) const {
    static constexpr auto kFactors = [] {
      std::array<uint16_t, kWordBits> factors{};
      for (size_t bit = 0; bit < kWordBits; ++bit) factors[bit] = 1U << (kWordBits - 1 - bit);
      return factors;
    }();
    const uint16_t* const word = get_last_words(0) + lane;
    const auto factors = hn::Set(tag, kFactors[last_bit % kWordBits]);
    const auto bits =
        hn::Or(hn::Mul(hn::LoadU(tag, word), factors), hn::MulHigh(hn::LoadU(tag, word - kGroupSize), factors));
    return hn::ShiftRightSame(bits, static_cast<int>(kWordBits - bit_width));
  }

  [[nodiscard]] std::span<const std::byte> take_later_bytes(size_t row_count) const {
    return std::as_bytes(std::span(get_last_words(kPrefetchRowCount), get_last_words(kPrefetchRowCount + row_count)));
  }

  const uint16_t* words;
  size_t bit_width;
  size_t last_bit = bit_width - 1;  // Of each lane's bin in the current group.
};

// The following functions append the index of each row's counter, counted from the table with the offset 1. With
// kSkipsRows they omit the skipped bin and listed rows. `offsets` begins with that of the first row.

template <typename Bins, typename Index, typename Offset>
HWY_INLINE Index* append_row_indices(Bins bins, Range rows, const Offset* offsets, uint32_t stride,
                                     uint32_t skipped_bin, Index* end) {
  for (size_t row = rows.begin; row < rows.end; ++row, ++offsets) {
    const uint32_t bin = bins.get_bin(row);
    *end = (*offsets - 1) * stride + bin;
    end += size_t{bin != skipped_bin} & size_t{*offsets != 0};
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

// Advances `bins`. Bins, offsets and `stride` are less than 2^15. The order of the indices is not that of the rows.
template <bool kSkipsRows, typename Bins, typename Index, typename Offset>
HWY_INLINE Index* append_group_indices(Bins& bins, size_t group_count, const Offset* offsets,
                                       const CounterTables& layout, Index* end) {
  const uint32_t stride = layout.stride;
  const uint32_t skipped_bin = layout.skipped_bin;
  // Older targets compress 16-bit lanes in two halves of eight.
  const hn::CappedTag<int16_t, HWY_TARGET <= HWY_AVX3_DL ? kGroupSize : 16> tag;
  const hn::RepartitionToWide<decltype(tag)> word_tag;
  const auto copies =
      hn::Mul(hn::And(hn::Iota(tag, 0), hn::Set(tag, kCounterCopyCount - 1)), hn::Set(tag, layout.copy_stride));
  for (; group_count > 0; --group_count, bins.skip_groups(1), offsets += kGroupSize) {
    HWY_UNROLL(4)
    for (size_t lane = 0; lane < kGroupSize; lane += hn::Lanes(tag)) {
      const auto bin_vector = hn::BitCast(tag, bins.load_bins(hn::RebindToUnsigned<decltype(tag)>(), lane));
      const auto tables = load_tables<kSkipsRows>(tag, offsets + lane, bin_vector, skipped_bin);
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

// Returns whether the counter has overflowed. Compilers would add an instruction for the address.
template <typename Counter>
HWY_INLINE bool increment_counter(Counter& counter) {
  bool is_zero = false;
  bool is_negative = false;
#if HWY_ARCH_X86_64 && !HWY_IS_SANITIZER
  if constexpr (sizeof(Counter) == 4) {  // NOLINT(bugprone-branch-clone): the check ignores the instructions.
    asm("addl $1, %0" : "+m"(counter));
  } else if constexpr (sizeof(Counter) == 2) {
    asm("addw $1, %0" : "+m"(counter));
  } else if constexpr (std::is_signed_v<Counter>) {
    static_assert(sizeof(Counter) == 1);
    asm("addb $1, %0" : "+m"(counter), "=@ccs"(is_negative));
  } else {
    static_assert(sizeof(Counter) == 1);
    asm("addb $1, %0" : "+m"(counter), "=@ccz"(is_zero));
  }
#else
  counter = static_cast<Counter>(counter + 1);
  is_zero = counter == 0;
  is_negative = std::cmp_less(counter, 0);
#endif
  return sizeof(Counter) == 1 && (std::is_signed_v<Counter> ? is_negative : is_zero);
}

// Increments the counters of the current run.
template <typename Counter, typename Index>
class Incrementer {
 public:
  HWY_INLINE explicit Incrementer(const CounterTables& tables)
      : base_((tables.run->base_index + 1) * tables.stride),
        counters_(std::get<Counter*>(tables.counters) + base_),
        overflow_end_(tables.overflow_end) {}

  [[nodiscard]] uint32_t* get_overflow_end() const { return overflow_end_; }

  HWY_INLINE void increment_index(size_t index, bool is_sampled = true) {
    const bool has_overflowed = increment_counter(counters_[index]);
    if (!is_sampled && std::is_signed_v<Counter>) return;
    if (__builtin_expect_with_probability(has_overflowed, true, 0.001)) {
      if constexpr (std::is_signed_v<Counter>) counters_[index] &= INT8_MAX;
      *overflow_end_++ = base_ + index;
    }
  }

  // Loads and stores limit the loop, so one load fetches two indices.
  HWY_INLINE void increment_group(const Index* indices) {
    HWY_UNROLL(16)
    for (size_t lane = 0; lane < kGroupSize; lane += 2) {
      hwy::UnsignedFromSize<2 * sizeof(Index)> pair = 0;
      std::memcpy(&pair, indices + lane, sizeof(pair));
      increment_index(static_cast<Index>(pair), /*is_sampled=*/false);
      increment_index(pair >> 8 * sizeof(Index), /*is_sampled=*/lane % kCheckPeriod == 0);
    }
  }

 private:
  const uint32_t base_;
  Counter* const counters_;
  uint32_t* overflow_end_;
};

template <typename Counter, typename Index>
HWY_NOINLINE void increment_indices(std::span<const Index> indices, std::span<const std::byte> later_bins,
                                    std::span<const std::byte> later_offsets, CounterTables& tables) {
  Incrementer<Counter, Index> incrementer(tables);
  Prefetcher bin_prefetcher(later_bins, indices.size() / kGroupSize);
  Prefetcher offset_prefetcher(later_offsets, indices.size() / kGroupSize);
  const Index* next = indices.data();
  const Index* const end = next + indices.size();
  for (; next + kGroupSize <= end; next += kGroupSize) {
    bin_prefetcher.prefetch_part();
    offset_prefetcher.prefetch_part();
    incrementer.increment_group(next);
  }
  for (; next < end; ++next) incrementer.increment_index(*next);
  tables.overflow_end = incrementer.get_overflow_end();
  tables.increment_count += indices.size();
}

#if HWY_TARGET != HWY_SCALAR
// Counts whole groups without skipped rows. The vector units compute later indices during the increments.
template <typename Counter, typename Index, typename Bins, typename Offset>
HWY_NOINLINE void count_full_groups(Bins bins, size_t row_count, const Offset* offsets, CounterTables& tables) {
  constexpr size_t kLeadSize = 3 * kGroupSize;
  constexpr size_t kRingSize = 8 * kGroupSize;
  HWY_ALIGN std::array<Index, kRingSize> ring;
  const CounterTables layout = tables;  // Increments cannot alias the copy.
  Incrementer<Counter, Index> incrementer(tables);
  [[maybe_unused]] Prefetcher prefetcher(bins.take_later_bytes(row_count), row_count / kGroupSize);
  append_group_indices<false>(bins, std::min(kLeadSize, row_count) / kGroupSize, offsets, layout, ring.data());
  for (size_t row = kLeadSize; row < row_count + kLeadSize; row += kGroupSize) {
    if constexpr (std::is_same_v<Bins, PackedBins>) {
      hwy::Prefetch(bins.get_last_words(0) + kPrefetchRowCount / 2);
    } else {
      prefetcher.prefetch_part();
    }
    hwy::Prefetch(offsets + row + kPrefetchRowCount);
    if (row < row_count) [[likely]]
      append_group_indices<false>(bins, 1, offsets + row, layout, &ring[row % kRingSize]);
    incrementer.increment_group(&ring[(row - kLeadSize) % kRingSize]);
  }
  tables.overflow_end = incrementer.get_overflow_end();
  tables.increment_count += row_count;
}
#endif

// Counts at least one of `rows`, which begin in the current group and lie in the current run. Returns their number.
template <typename Counter, typename Index, typename Offset, typename Bins>
size_t count_batch(Bins bins, Range rows, CounterTables& tables) {
  HWY_ALIGN std::array<Index, kMaxBatchSize + kGroupSize> buffer;
  const TableRun& run = *tables.run;
  const Offset* const offsets = std::get<const Offset*>(run.offsets) + (tables.position - run.positions.begin);
  const size_t row_count = std::min(rows.end, rows.begin > 0 ? kGroupSize : kMaxBatchSize) - rows.begin;
  size_t vector_row_count = 0;
  Index* end = buffer.data();
#if HWY_TARGET != HWY_SCALAR
  if (row_count >= kGroupSize && tables.stride <= INT16_MAX && run.max_offset <= INT16_MAX) {
    if (tables.skipped_bin == kNoFrequentBin && !run.has_listed_rows) {
      vector_row_count = hwy::RoundDownTo(rows.size(), kGroupSize);
      count_full_groups<Counter, Index>(bins, vector_row_count, offsets, tables);
      return vector_row_count;
    }
    vector_row_count = hwy::RoundDownTo(row_count, kGroupSize);
    Bins group_bins = bins;
    end = append_group_indices<true>(group_bins, row_count / kGroupSize, offsets, tables, end);
  }
#endif
  end = append_row_indices(bins, {rows.begin + vector_row_count, rows.begin + row_count}, offsets + vector_row_count,
                           tables.stride, tables.skipped_bin, end);
  increment_indices<Counter, Index>({buffer.data(), end}, bins.take_later_bytes(row_count),
                                    std::as_bytes(std::span(offsets + kPrefetchRowCount, row_count)), tables);
  return row_count;
}

template <typename Counter, typename Bins>
size_t count_run_batch(Bins bins, Range rows, CounterTables& tables) {
  const TableRun& run = *tables.run;
  if (std::holds_alternative<const uint16_t*>(run.offsets))
    return count_batch<Counter, uint32_t, uint16_t>(bins, rows, tables);
  if (run.max_offset * tables.stride > UINT16_MAX) return count_batch<Counter, uint32_t, uint8_t>(bins, rows, tables);
  return count_batch<Counter, uint16_t, uint8_t>(bins, rows, tables);
}

template <typename Bins>
void count_rows(Bins bins, Range rows, CounterTables& tables) {
  while (!rows.empty()) {
    if (tables.position == tables.run->positions.end) ++tables.run;
    Bins group_bins = bins;
    group_bins.skip_groups(rows.begin / kGroupSize);
    const size_t lane = rows.begin % kGroupSize;
    const Range run_rows{lane, lane + std::min(rows.size(), tables.run->positions.end - tables.position)};
    const size_t row_count = std::visit([&]<typename Counter>(Counter* /*counters*/)
                                            HWY_ATTR { return count_run_batch<Counter>(group_bins, run_rows, tables); },
                                        tables.counters);
    rows.begin += row_count;
    tables.position += row_count;
  }
}

void count_unpacked_rows(std::span<const uint16_t> bins, CounterTables& tables) {
  count_rows(UnpackedBins{bins.data()}, {0, bins.size()}, tables);
}

void count_packed_rows(const BinColumnView& column, Range rows, CounterTables& tables) {
  count_rows(PackedBins{column.get_words(), column.get_bit_width()}, rows, tables);
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(count_unpacked_rows);
HWY_EXPORT(count_packed_rows);

void increment_counters(std::span<const uint16_t> bins, CounterTables& tables) {
  HWY_DYNAMIC_DISPATCH(count_unpacked_rows)(bins, tables);
}

void increment_counters(const BinColumnView& column, Range rows, CounterTables& tables) {
  HWY_DYNAMIC_DISPATCH(count_packed_rows)(column, rows, tables);
}

}  // namespace exactsplit
#endif
