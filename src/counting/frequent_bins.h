#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "counting/bin_column_view.h"
#include "counting/coarse_bin_map.h"

namespace exactsplit {

// Increments of one counter form a dependency chain of about 7 cycles each. This class redirects the bins that hold a
// large share of the rows to spare counters after the stride (journal/counting.md). The sample only affects speed.
// Immutable.
class FrequentBins {
 public:
  static constexpr size_t kMaxBinCount = 4;
  static constexpr size_t kCountersPerBin = 32;

  // Samples `column`, unless `counted_row_count` is too small to repay that. With a `coarse_map`, all bins of this
  // class are coarse bins. They are below `stride`.
  FrequentBins(const BinColumnView& column, const CoarseBinMap* coarse_map, size_t stride, size_t counted_row_count);

  // Returns the stride plus the number of spare counters.
  [[nodiscard]] size_t get_counter_count() const { return stride_ + frequent_count_ * kCountersPerBin; }

  // Returns the counter index of each of `bins`, which are at most one chunk and may lie in `buffer`.
  [[nodiscard]] std::span<const uint16_t> map_to_counters(std::span<const uint16_t> bins, ChunkBuffer& buffer) const;

  // Adds the spare counters to the counters of their bins, and returns the first `stride` counters.
  [[nodiscard]] std::span<uint32_t> fold_counters(std::span<uint32_t> counters) const;

 private:
  size_t stride_;
  size_t frequent_count_ = 0;
  std::array<uint16_t, kMaxBinCount> frequent_bins_{};
};

}  // namespace exactsplit
