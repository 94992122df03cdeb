#include "encoding/reductions.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "encoding/reductions.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using CountTag = hn::CappedTag<uint32_t, 16>;

std::ranges::min_max_result<uint32_t> find_count_range(std::span<const uint32_t> counts) {
  const CountTag tag;
  const size_t lane_count = hn::Lanes(tag);
  auto minimum = hn::LoadU(tag, counts.data());
  auto maximum = minimum;
  for (size_t index = 0; index < counts.size(); index += 4 * lane_count) {
    const auto first = hn::LoadU(tag, &counts[index]);
    const auto second = hn::LoadU(tag, &counts[index + lane_count]);
    const auto third = hn::LoadU(tag, &counts[index + 2 * lane_count]);
    const auto fourth = hn::LoadU(tag, &counts[index + 3 * lane_count]);
    minimum = hn::Min(minimum, hn::Min(hn::Min(first, second), hn::Min(third, fourth)));
    maximum = hn::Max(maximum, hn::Max(hn::Max(first, second), hn::Max(third, fourth)));
  }
  return {hn::ReduceMin(tag, minimum), hn::ReduceMax(tag, maximum)};
}

uint64_t sum_counts(std::span<const uint32_t> counts) {
  const CountTag tag;
  auto wrapped_sums = hn::Zero(tag);
  auto high_sums = hn::Zero(tag);
  for (size_t index = 0; index < counts.size(); index += 2 * hn::Lanes(tag)) {
    const auto first = hn::LoadU(tag, &counts[index]);
    const auto second = hn::LoadU(tag, &counts[index + hn::Lanes(tag)]);
    wrapped_sums = hn::Add(wrapped_sums, hn::Add(first, second));
    high_sums = hn::Add(high_sums, hn::Add(hn::ShiftRight<16>(first), hn::ShiftRight<16>(second)));
  }
  // The sums of the high and of the low 16 bits of 65,536 counts each fit in 32 bits.
  const uint64_t high_sum = uint64_t{hn::ReduceSum(tag, high_sums)} << 16;
  return high_sum + static_cast<uint32_t>(hn::ReduceSum(tag, wrapped_sums) - high_sum);
}

size_t find_nonzero_counts(std::span<const uint32_t> counts, std::span<uint32_t> indices) {
  const CountTag tag;
  size_t found_count = 0;
  for (size_t index = 0; index < counts.size(); index += hn::Lanes(tag)) {
    const auto is_nonzero = hn::Ne(hn::LoadU(tag, &counts[index]), hn::Zero(tag));
    found_count += hn::CompressStore(hn::Iota(tag, index), is_nonzero, tag, &indices[found_count]);
  }
  return found_count;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(find_count_range);
HWY_EXPORT(sum_counts);
HWY_EXPORT(find_nonzero_counts);

std::ranges::min_max_result<uint32_t> find_count_range(std::span<const uint32_t> counts) {
  return HWY_DYNAMIC_DISPATCH(find_count_range)(counts);
}

uint64_t sum_counts(std::span<const uint32_t> counts) { return HWY_DYNAMIC_DISPATCH(sum_counts)(counts); }

size_t find_nonzero_counts(std::span<const uint32_t> counts, std::span<uint32_t> indices) {
  return HWY_DYNAMIC_DISPATCH(find_nonzero_counts)(counts, indices);
}

}  // namespace exactsplit
#endif
