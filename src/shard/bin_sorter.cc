#include "shard/bin_sorter.h"

#include <hwy/cache_control.h>

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "shard/bin_sorter.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kGroupSize = SortPlan::kGroupSize;
constexpr size_t kBatchSize = SortPlan::kBatchSize;

// Sets output[i] to bins[lanes[i]] for one group.
HWY_INLINE void permute_group(const uint16_t* bins, const uint8_t* lanes, uint16_t* output) {
#if HWY_TARGET == HWY_SCALAR
  for (size_t index = 0; index < kGroupSize; ++index) output[index] = bins[lanes[index]];
#elif HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3
  const hn::FixedTag<uint16_t, kGroupSize / 2> tag;
  const auto lower = hn::LoadU(tag, bins);
  const auto upper = hn::LoadU(tag, bins + hn::Lanes(tag));
  for (size_t index = 0; index < kGroupSize; index += hn::Lanes(tag)) {
    const auto indices = hn::PromoteTo(tag, hn::LoadU(hn::Rebind<uint8_t, decltype(tag)>(), lanes + index));
    hn::Store(hn::TwoTablesLookupLanes(tag, lower, upper, hn::IndicesFromVec(tag, indices)), tag, output + index);
  }
#else
  // A shuffle selects among 16 bytes, so the bins' first and second bytes are separated to halve the shuffles.
  const hn::CappedTag<uint8_t, kGroupSize> tag;
  const hn::Repartition<uint64_t, decltype(tag)> word_tag;
  const auto separation = hn::Dup128VecFromValues(tag, 0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15);
  const auto load_bins = [&](size_t index) HWY_ATTR {
    const auto bytes = hn::LoadDup128(tag, reinterpret_cast<const uint8_t*>(bins + index));
    return hn::BitCast(word_tag, hn::TableLookupBytes(bytes, separation));
  };
  using Plane = std::array<hn::Vec<decltype(tag)>, 4>;
  Plane first_bytes;
  Plane second_bytes;
  HWY_UNROLL(4)
  for (size_t quarter = 0; quarter < first_bytes.size(); ++quarter) {
    const auto lower = load_bins(16 * quarter);
    const auto upper = load_bins(16 * quarter + 8);
    first_bytes[quarter] = hn::BitCast(tag, hn::InterleaveLower(word_tag, lower, upper));
    second_bytes[quarter] = hn::BitCast(tag, hn::InterleaveUpper(word_tag, lower, upper));
  }
  HWY_UNROLL(4)
  for (size_t index = 0; index < kGroupSize; index += hn::Lanes(tag)) {
    const auto indices = hn::LoadU(tag, lanes + index);
    const auto offsets = hn::And(indices, hn::Set(tag, 15));
    const auto is_odd_quarter = hn::TestBit(indices, hn::Set(tag, 16));
    const auto is_upper_half = hn::TestBit(indices, hn::Set(tag, 32));
    const auto look_up_bytes = [&](const Plane& plane) HWY_ATTR {
      const auto look_up_half = [&](size_t quarter) HWY_ATTR {
        return hn::IfThenElse(is_odd_quarter, hn::TableLookupBytes(plane[quarter + 1], offsets),
                              hn::TableLookupBytes(plane[quarter], offsets));
      };
      return hn::IfThenElse(is_upper_half, look_up_half(2), look_up_half(0));
    };
    hn::StoreInterleaved2(look_up_bytes(first_bytes), look_up_bytes(second_bytes), tag,
                          reinterpret_cast<uint8_t*>(output + index));
  }
#endif
}

void sort_batch(const uint16_t* bins, const uint8_t* lanes, std::span<const uint32_t> moves, uint16_t* output) {
  constexpr size_t kPrefetchBytes = 2048;
  alignas(64) std::array<uint16_t, kBatchSize + SortPlan::kMoveSize> sorted_bins;
  for (size_t index = 0; index < kBatchSize; index += kGroupSize) {
    hwy::Prefetch(lanes + index + kPrefetchBytes);
    hwy::Prefetch(reinterpret_cast<const uint8_t*>(moves.data()) + index + kPrefetchBytes);
    permute_group(bins + index, lanes + index, &sorted_bins[index]);
  }
  const hn::CappedTag<uint16_t, SortPlan::kMoveSize> tag;
  HWY_UNROLL(4)
  for (const size_t move : moves) {
    for (size_t lane = 0; lane < SortPlan::kMoveSize; lane += hn::Lanes(tag))
      hn::StoreU(hn::LoadU(tag, &sorted_bins[move % kBatchSize + lane]), tag, output + move / kBatchSize + lane);
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(sort_batch);

void BinSorter::sort_bins(std::span<const uint16_t> bins) {
  for (size_t index = 0; index < bins.size(); index += SortPlan::kBatchSize, ++batch_count_) {
    const std::span<const uint32_t> moves(plan_.moves.data() + plan_.first_moves[batch_count_],
                                          plan_.moves.data() + plan_.first_moves.at(batch_count_ + 1));
    HWY_DYNAMIC_DISPATCH(sort_batch)(&bins[index], &plan_.lanes[batch_count_ * SortPlan::kBatchSize], moves,
                                     scratch_.data());
  }
}

void BinSorter::add_bins(std::span<const uint16_t> bins) {
  while (!bins.empty()) {
    size_t count = bins.size() - bins.size() % SortPlan::kBatchSize;
    if (pending_count_ == 0 && count > 0) {
      sort_bins(bins.first(count));
    } else {
      count = std::min(bins.size(), pending_bins_.size() - pending_count_);
      std::copy_n(bins.begin(), count, &pending_bins_[pending_count_]);
      pending_count_ = (pending_count_ + count) % pending_bins_.size();
      if (pending_count_ == 0) sort_bins(pending_bins_);
    }
    bins = bins.subspan(count);
  }
}

void BinSorter::pass_bins(size_t max_batch_size, const BinConsumer& consume) {
  if (pending_count_ > 0) sort_bins(pending_bins_);
  for (const Range run : plan_.runs) {
    for (size_t index = run.begin; index < run.end; index += max_batch_size)
      consume(scratch_.subspan(index, std::min<size_t>(max_batch_size, run.end - index)));
  }
}

}  // namespace exactsplit
#endif
