#include "counting/coarse_bin_map.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/coarse_bin_map.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "counting/prefix_sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using BinTag = hn::CappedTag<uint16_t, 32>;

// The arguments are copies, so that the compiler keeps them in registers across the stores of the caller's loop.
template <size_t kIsolatedCount>
HWY_INLINE hn::Vec<BinTag> map_vector(hn::Vec<BinTag> bins, std::array<CoarseBinMap::Line, 3> lines,
                                      uint16_t last_value_bin, uint16_t last_coarse_bin,
                                      std::array<uint16_t, kIsolatedCount> isolated_bins) {
  const BinTag tag;
  const hn::RebindToSigned<BinTag> signed_tag;
  const auto is_upper_half = hn::Gt(bins, hn::Set(tag, last_value_bin / 2));
  // The missing bin has the distance -1, which no line is below.
  const auto distance =
      hn::BitCast(signed_tag, hn::MaskedSubOr(bins, is_upper_half, hn::Set(tag, last_value_bin), bins));
  auto minimum = distance;
  for (const CoarseBinMap::Line& line : lines) {
    minimum = hn::Min(minimum, hn::ShiftRightSame(distance, line.shift) + hn::Set(signed_tag, line.intercept));
  }
  auto coarse_bins = hn::BitCast(tag, minimum);
  coarse_bins = hn::MaskedSubOr(coarse_bins, is_upper_half, hn::Set(tag, last_coarse_bin), coarse_bins);
  for (const uint16_t bin : isolated_bins) {
    coarse_bins = hn::MaskedAddOr(coarse_bins, hn::Ge(bins, hn::Set(tag, bin)), coarse_bins, hn::Set(tag, 1));
    coarse_bins = hn::MaskedAddOr(coarse_bins, hn::Gt(bins, hn::Set(tag, bin)), coarse_bins, hn::Set(tag, 1));
  }
  return coarse_bins;
}

template <size_t kIsolatedCount = 0>
void map_vectors(const CoarseBinMap::Formula& formula, std::span<const uint16_t> bins, uint16_t* coarse_bins) {
  if constexpr (kIsolatedCount < CoarseBinMap::kMaxIsolatedBinCount) {
    if (formula.isolated_bins.size() > kIsolatedCount)
      return map_vectors<kIsolatedCount + 1>(formula, bins, coarse_bins);
  }
  const BinTag tag;
  const auto lines = formula.lines;
  const uint16_t last_value_bin = formula.last_value_bin;
  const uint16_t last_coarse_bin = formula.last_coarse_bin;
  std::array<uint16_t, kIsolatedCount> isolated_bins;
  std::copy_n(formula.isolated_bins.begin(), kIsolatedCount, isolated_bins.begin());
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= bins.size(); index += hn::Lanes(tag)) {
    hn::StoreU(map_vector(hn::LoadU(tag, &bins[index]), lines, last_value_bin, last_coarse_bin, isolated_bins), tag,
               coarse_bins + index);
  }
  if (index == bins.size()) return;
  const auto last_bins = hn::LoadN(tag, &bins[index], bins.size() - index);
  hn::StoreN(map_vector(last_bins, lines, last_value_bin, last_coarse_bin, isolated_bins), tag, coarse_bins + index,
             bins.size() - index);
}

void apply_formula(const CoarseBinMap::Formula& formula, std::span<const uint16_t> bins, uint16_t* coarse_bins) {
  map_vectors(formula, bins, coarse_bins);
}

void accumulate_counts(std::span<uint32_t> counts) {
  const hn::CappedTag<uint32_t, 16> tag;
  auto carry = hn::Zero(tag);
  for (size_t bin = 0; bin < counts.size(); bin += hn::Lanes(tag)) {
    carry = store_prefix_sums(tag, hn::LoadU(tag, &counts[bin]), carry, &counts[bin]);
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(apply_formula);
HWY_EXPORT(accumulate_counts);

CoarseBinMap::CoarseBinMap(uint32_t bin_count, uint32_t max_coarse_bin_count, std::vector<uint16_t> isolated_bins)
    : formula_{.last_value_bin = static_cast<uint16_t>(bin_count - 2), .isolated_bins = std::move(isolated_bins)} {
  // Each half of the column gets under 1/4 + 7/32 of the coarse bins. The rest is for the missing and isolated bins.
  const uint32_t max_distance = formula_.last_value_bin / 2;
  Line line{static_cast<int>(std::bit_width(max_distance / (max_coarse_bin_count / 4))),
            static_cast<int16_t>(max_coarse_bin_count * 7 / 32)};
  uint32_t middle_coarse_bin = max_distance;
  for (Line& element : formula_.lines) {
    element = line;
    middle_coarse_bin = std::min<uint32_t>(middle_coarse_bin, (max_distance >> line.shift) + line.intercept);
    line = {std::max(line.shift - 2, 0), static_cast<int16_t>(line.intercept / 4)};
  }
  formula_.last_coarse_bin = 2 * middle_coarse_bin + 1;

  std::vector<uint16_t> bins(bin_count);
  std::iota(bins.begin(), bins.end(), 0);
  map_bins(bins, bins.data());
  run_lengths_.resize(bins.back() + 1);
  for (auto run_begin = bins.begin(); run_begin != bins.end(); run_begin += run_lengths_[*run_begin]) {
    run_lengths_[*run_begin] =
        std::find_if(run_begin, bins.end(), [&](uint16_t bin) { return bin != *run_begin; }) - run_begin;
  }
}

std::string CoarseBinMap::format_key() const {
  return fmt::format("{}:{}", formula_.lines.front().intercept, fmt::join(formula_.isolated_bins, ","));
}

void CoarseBinMap::map_bins(std::span<const uint16_t> bins, uint16_t* coarse_bins) const {
  HWY_DYNAMIC_DISPATCH(apply_formula)(formula_, bins, coarse_bins);
}

template <typename Count>
void CoarseBinMap::subtract_prefix_sums(const Count* prefix_sums, std::span<Count> coarse_counts) const {
  auto output = coarse_counts.begin();
  size_t end_bin = 0;
  Count previous_sum = 0;
  for (const uint16_t run_length : run_lengths_) {
    end_bin += run_length;
    const Count sum = end_bin == 0 ? 0 : prefix_sums[end_bin - 1];
    *output++ = sum - std::exchange(previous_sum, sum);
  }
  std::fill(output, coarse_counts.end(), 0);
}

void CoarseBinMap::sum_counts(std::span<uint32_t> counts, std::span<uint32_t> coarse_counts) const {
  HWY_DYNAMIC_DISPATCH(accumulate_counts)(counts);
  subtract_prefix_sums(counts.data(), coarse_counts);
}

void CoarseBinMap::sum_counts(std::span<uint64_t> counts, std::span<uint64_t> coarse_counts) const {
  std::inclusive_scan(counts.begin(), counts.end(), counts.begin());
  subtract_prefix_sums(counts.data(), coarse_counts);
}

}  // namespace exactsplit
#endif
