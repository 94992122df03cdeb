#include "input/synthetic/random_streams.h"

#include <algorithm>
#include <array>
#include <vector>

namespace exactsplit::synthetic {
namespace {

constexpr size_t kQuantileCount = 4096;

// Ends with a copy of its first entries, so that a block can begin at any quantile.
using NormalTable = std::array<int16_t, kQuantileCount + kBlockRowCount>;

// Uses the centered binomial distribution with the standard deviation kNormalScale, which needs only integers.
NormalTable create_normal_table() {
  constexpr uint64_t kHalfTrialCount = uint64_t{2} * kNormalScale * kNormalScale;
  uint64_t mass = uint64_t{1} << 36;
  std::vector<uint64_t> cumulative_masses = {mass / 2};  // By magnitude.
  for (uint64_t magnitude = 1; mass != 0; ++magnitude) {
    mass = mass * (kHalfTrialCount - magnitude + 1) / (kHalfTrialCount + magnitude);
    cumulative_masses.push_back(cumulative_masses.back() + mass);
  }
  NormalTable table{};
  for (size_t index = 1; index < kQuantileCount; index += 2) {
    const auto quantile =
        std::ranges::lower_bound(cumulative_masses, cumulative_masses.back() * index / kQuantileCount);
    table[index] = static_cast<int16_t>(quantile - cumulative_masses.begin());
    table[index - 1] = static_cast<int16_t>(-table[index]);
  }
  shuffle_values(0, std::span(table).first(kQuantileCount));
  std::copy_n(table.begin(), kBlockRowCount, table.begin() + kQuantileCount);
  return table;
}

}  // namespace

const int16_t* get_normal_variates(uint64_t key, uint64_t first_row) {
  static const NormalTable kTable = create_normal_table();
  return &kTable[draw_bits(key, first_row / kBlockRowCount) % kQuantileCount + first_row % kBlockRowCount];
}

}  // namespace exactsplit::synthetic
