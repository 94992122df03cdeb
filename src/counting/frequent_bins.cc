#include "counting/frequent_bins.h"

#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/frequent_bins.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

// Copies `bins` to `output`, which may overlap them from below, replacing `bin` by `first_counter` plus its lane.
void redirect_bin(std::span<const uint16_t> bins, uint16_t bin, uint16_t first_counter, uint16_t* output) {
  const hn::CappedTag<uint16_t, FrequentBins::kCountersPerBin> tag;
  const auto frequent = hn::Set(tag, bin);
  const auto counters = hn::Iota(tag, first_counter);
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= bins.size(); index += hn::Lanes(tag)) {
    const auto values = hn::LoadU(tag, &bins[index]);
    hn::StoreU(hn::IfThenElse(hn::Eq(values, frequent), counters, values), tag, output + index);
  }
  for (; index < bins.size(); ++index) output[index] = bins[index];
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(redirect_bin);

FrequentBins::FrequentBins(const BinColumnView& column, const CoarseBinMap* coarse_map, size_t stride,
                           size_t counted_row_count)
    : stride_(stride) {
  constexpr size_t kMinRowCount = 4096;
  constexpr size_t kMaxCounterCount = 65536;
  if (counted_row_count < kMinRowCount || stride_ + kMaxBinCount * kCountersPerBin > kMaxCounterCount) return;

  // A few groups of consecutive positions cause fewer cache misses than single positions.
  constexpr size_t kSampleSize = 128;
  constexpr size_t kGroupSize = 32;
  std::array<uint32_t, kSampleSize> positions;
  for (size_t index = 0; index < kSampleSize; ++index) {
    positions[index] = index / kGroupSize * (column.position_count / (kSampleSize / kGroupSize)) + index % kGroupSize;
  }
  std::array<uint16_t, kSampleSize> sample;
  gather_bins(column, positions, sample);
  if (coarse_map != nullptr) coarse_map->map_bins(sample, sample.data());
  std::array<uint8_t, 1024> frequencies{};
  for (const uint16_t bin : sample) {
    const bool is_frequent = ++frequencies[(bin ^ bin >> 7) % frequencies.size()] == kSampleSize / 8;
    if (is_frequent && frequent_count_ < kMaxBinCount) frequent_bins_[frequent_count_++] = bin;
  }
}

std::span<const uint16_t> FrequentBins::map_to_counters(std::span<const uint16_t> bins, ChunkBuffer& buffer) const {
  for (size_t index = 0; index < frequent_count_; ++index) {
    const uint16_t first_counter = stride_ + index * kCountersPerBin;
    HWY_DYNAMIC_DISPATCH(redirect_bin)(bins, frequent_bins_[index], first_counter, buffer.bins.data());
    bins = std::span(buffer.bins).first(bins.size());
  }
  return bins;
}

std::span<uint32_t> FrequentBins::fold_counters(std::span<uint32_t> counters) const {
  for (size_t index = 0; index < frequent_count_; ++index) {
    const auto spare_counters = counters.subspan(stride_ + index * kCountersPerBin, kCountersPerBin);
    counters[frequent_bins_[index]] += std::reduce(spare_counters.begin(), spare_counters.end());
  }
  return counters.first(stride_);
}

}  // namespace exactsplit
#endif
