// Bounds on the best gain of a numeric feature, from its histogram of coarse bins. Compiled once for each SIMD target.
#if defined(EXACTSPLIT_SEARCH_COARSE_SCAN_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_SEARCH_COARSE_SCAN_INL_H
#undef EXACTSPLIT_SEARCH_COARSE_SCAN_INL_H
#else
#define EXACTSPLIT_SEARCH_COARSE_SCAN_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>

#include "scoring/feature_scan-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Implements SplitFilter::bound_feature. No choice depends on the vector width. A thread has at most one scan at a
// time.
template <typename Real, typename Count>
class CoarseScan {
 public:
  CoarseScan(const NodeConstants<Real>& node, HistogramView<const Count> histogram,
             std::span<const uint16_t> run_lengths)
      : node_(node),
        histogram_(histogram),
        run_lengths_(run_lengths.first(histogram.shape.get_missing_bin())),
        stride_(histogram.shape.get_stride() + kBlockBins) {
    thread_local ScratchBuffer<Real> scratch;
    upper_bounds_ = scratch.get_span((histogram.shape.class_count + 1) * stride_).data();
    boundaries_ = upper_bounds_ + stride_;
  }

  GainBounds bound_best_gain() {
    const uint32_t class_count = histogram_.shape.class_count;
    bool has_missing_values = false;
    for (uint32_t class_index = 0; class_index < class_count; ++class_index) {
      check_conservation(class_index, compute_boundaries(class_index, 0),
                         node_.treatments[class_index / 2].counts[class_index % 2]);
      has_missing_values |= get_missing_count(class_index) > 0;
    }
    bound_coarse_bins();
    if (!has_missing_values) return bounds_;
    for (uint32_t class_index = 0; class_index < class_count; ++class_index) {
      compute_boundaries(class_index, get_missing_count(class_index));
    }
    bound_coarse_bins();
    return bounds_;
  }

 private:
  [[nodiscard]] Real get_missing_count(uint32_t class_index) const {
    return static_cast<Real>(histogram_.get_class_counts(class_index)[histogram_.shape.get_missing_bin()]);
  }

  // Returns `first_boundary` plus all counts of the class.
  Real compute_boundaries(uint32_t class_index, Real first_boundary) {
    const RealTag<Real> tag;
    const std::span<const Count> counts = histogram_.get_class_counts(class_index);
    Real* boundaries = boundaries_ + class_index * stride_;
    boundaries[0] = first_boundary;
    auto carry = hn::Set(tag, first_boundary);
    for (size_t bin = 0; bin < counts.size(); bin += hn::Lanes(tag)) {
      carry = store_prefix_sums(tag, load_counts(tag, &counts[bin]), carry, boundaries + bin + 1);
    }
    return hn::GetLane(carry);
  }

  // Returns bounds for the last candidate of each coarse bin in the block that starts at `first_bin`.
  template <BoundKind kKind>
  [[nodiscard]] std::array<Real, kBlockBins> bound_last_candidates(size_t first_bin) const {
    std::array<Real, kBlockBins> bounds{};
    bound_columns<kKind>(node_, node_.criterion, boundaries_ + first_bin + 1, stride_, get_block(first_bin).size(),
                         bounds.data());
    return bounds;
  }

  [[nodiscard]] std::span<const uint16_t> get_block(size_t first_bin) const {
    return run_lengths_.subspan(first_bin, std::min(kBlockBins, run_lengths_.size() - first_bin));
  }

  void bound_coarse_bins() {
    bound_columns<BoundKind::kBlockUpper>(node_, node_.criterion, boundaries_, stride_, run_lengths_.size(),
                                          upper_bounds_);
    // A run of one bin has one candidate, whose own bound is much tighter at the ends of the column.
    for (size_t first_bin = 0; first_bin < run_lengths_.size(); first_bin += kBlockBins) {
      const std::span<const uint16_t> lengths = get_block(first_bin);
      if (std::ranges::count(lengths, 1) == 0) continue;
      const auto candidate_bounds = bound_last_candidates<BoundKind::kUpper>(first_bin);
      for (size_t index = 0; index < lengths.size(); ++index) {
        if (lengths[index] == 1) upper_bounds_[first_bin + index] = candidate_bounds[index];
      }
    }
    const size_t best_bin = std::max_element(upper_bounds_, upper_bounds_ + run_lengths_.size()) - upper_bounds_;
    const auto lower_bounds = bound_last_candidates<BoundKind::kLower>(hwy::RoundDownTo(best_bin, kBlockBins));
    bounds_.lower = std::max<double>(bounds_.lower, std::ranges::max(lower_bounds));
    bounds_.upper = std::max<double>(bounds_.upper, upper_bounds_[best_bin]);
  }

  const NodeConstants<Real>& node_;
  HistogramView<const Count> histogram_;
  std::span<const uint16_t> run_lengths_;  // Without the missing bin.
  size_t stride_;
  Real* upper_bounds_;  // By coarse bin.
  Real* boundaries_;    // [class_index * stride_ + coarse bin]: the left count before that bin.
  GainBounds bounds_;
};

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
