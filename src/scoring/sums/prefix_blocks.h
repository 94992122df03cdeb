#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "model/sums.h"
#include "scoring/sums/sum_bounds.h"
#include "scoring/sums/sum_histogram.h"

namespace exactsplit {

// The exact totals before each block of a numeric feature's value bins, and what bounds the means within the blocks.
// Its memory is reused for the next feature. Not thread-safe.
class PrefixBlocks {
 public:
  // Replaces the content. Throws kInternal unless the bins sum to `node`, which must outlive the content.
  void sum_histogram(const SumHistogram& histogram, TotalsView node);

  [[nodiscard]] uint32_t get_block_count() const { return block_count_; }
  [[nodiscard]] Range get_bins(uint32_t block) const;
  [[nodiscard]] const Totals& get_missing() const { return missing_; }

  // Sets `totals` to those of the bins before `block`, and of the missing values if `has_missing`.
  void copy_prefix(uint32_t block, bool has_missing, Totals& totals) const;

  // Sets the boxes, by treatment, that contain the children of all candidates in `blocks`.
  void bound_children(Range blocks, bool missing_goes_left, std::span<TreatmentBox> left,
                      std::span<TreatmentBox> right) const;

 private:
  // One treatment at the first bin of one block.
  struct Boundary {
    TreatmentSums sums;
    uint64_t negative_count = 0;
    uint64_t positive_count = 0;
    RealBounds residuals;  // The range of S - W times the node's mean, over the prefixes that end in the block.
  };

  [[nodiscard]] std::span<const Boundary> get_boundaries(uint32_t treatment) const {
    return std::span(boundaries_).subspan(size_t{treatment} * (block_count_ + 1), block_count_ + 1);
  }

  uint32_t value_bin_count_ = 0;
  uint32_t block_size_ = 0;
  uint32_t block_count_ = 0;
  std::vector<Boundary> boundaries_;     // By treatment, then block. One more follows the last block.
  std::vector<double> node_means_;       // By treatment.
  std::vector<double> residual_errors_;  // By treatment.
  TotalsView node_{CountSpan()};
  Totals missing_;
};

}  // namespace exactsplit
