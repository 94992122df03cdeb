#include "scoring/sums/prefix_blocks.h"

#include <algorithm>
#include <cmath>
#include <type_traits>

#include "scoring/class_counts.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMinBlockSize = 8;
// Bounds the memory, which is about 112 bytes for each.
constexpr uint32_t kMaxBoundaryCount = 4096;
// Covers the roundings of a sum of 2^16 residuals, relative to the sum of |w y|.
constexpr double kResidualMargin = 0x1p-34;

// `residuals` bound S - `center` W in all sets between the inner one and the outer one. `get_inner_sum` takes a member
// of TreatmentSums, because the loads that copy such a structure would wait for its narrower stores.
template <typename SumGetter>
TreatmentBox create_range_box(uint64_t inner_row_count, const SumGetter& get_inner_sum, uint64_t outer_row_count,
                              Int128 outer_weight, double center, RealBounds residuals) {
  const auto convert_count = [](auto count) { return static_cast<double>(static_cast<int64_t>(count)); };
  TreatmentBox box{.row_count = {convert_count(inner_row_count), convert_count(outer_row_count)},
                   .weight = {convert_count(get_inner_sum(&TreatmentSums::weight)), convert_count(outer_weight)},
                   .squared_weight = convert_to_double(get_inner_sum(&TreatmentSums::squared_weight)),
                   .cross_product = convert_to_double(get_inner_sum(&TreatmentSums::cross_product)),
                   .squared_amount = convert_to_double(get_inner_sum(&TreatmentSums::squared_amount))};
  // A set without rows has no mean.
  const double lower = residuals.lower / std::max(1.0, residuals.lower < 0 ? box.weight.lower : box.weight.upper);
  const double upper = residuals.upper / std::max(1.0, residuals.upper > 0 ? box.weight.lower : box.weight.upper);
  box.mean = center + (lower + upper) / 2;
  box.mean_radius = (upper - lower) / 2 + 2 * kSumMargin * (std::abs(center) + std::abs(lower) + std::abs(upper));
  return box;
}

double compute_residual(const TreatmentSums& sums, double center) {
  return convert_to_double(sums.amount) - center * static_cast<double>(static_cast<int64_t>(sums.weight));
}

}  // namespace

void PrefixBlocks::sum_histogram(const SumHistogram& histogram, TotalsView node) {
  const uint32_t treatment_count = histogram.get_treatment_count();
  node_ = node;
  value_bin_count_ = histogram.get_bin_count() - 1;
  block_size_ =
      std::max(kMinBlockSize, (value_bin_count_ * treatment_count + kMaxBoundaryCount - 1) / kMaxBoundaryCount);
  block_count_ = (value_bin_count_ + block_size_ - 1) / block_size_;
  boundaries_.resize(std::max<size_t>(boundaries_.size(), size_t{treatment_count} * (block_count_ + 1)));
  node_means_.resize(treatment_count);
  residual_errors_.resize(treatment_count);
  missing_ = histogram.sum_bins(value_bin_count_, value_bin_count_ + 1);
  for (uint32_t treatment = 0; treatment < treatment_count; ++treatment) {
    const TreatmentBox whole = create_point_box(count_treatment_rows(node.counts, treatment), node.sums[treatment]);
    const double center = node_means_[treatment] = whole.mean;
    residual_errors_[treatment] = kResidualMargin * std::sqrt(whole.row_count.upper * whole.squared_amount);
    Boundary* const boundaries = &boundaries_[size_t{treatment} * (block_count_ + 1)];
    histogram.visit_treatment(
        treatment, [&]<typename Cell>(const auto* negatives, const auto* positives, const Cell* cells) {
          Cell sums;
          uint64_t negative_count = 0;
          uint64_t positive_count = 0;
          double residual = 0;
          for (uint32_t block = 0;; ++block) {
            boundaries[block] = {expand_cell(sums, negative_count + positive_count), negative_count, positive_count};
            if (block == block_count_) break;
            RealBounds residuals{residual, residual};
            const Range bins = get_bins(block);
            for (size_t bin = bins.begin; bin < bins.end; ++bin) {
              sums += cells[bin];
              negative_count += negatives[bin];
              positive_count += positives[bin];
              residual += compute_residual(expand_cell(cells[bin], uint64_t{negatives[bin]} + positives[bin]), center);
              residuals = {std::min(residuals.lower, residual), std::max(residuals.upper, residual)};
            }
            boundaries[block].residuals = residuals;
          }
        });
  }
  Totals totals = missing_;
  copy_prefix(block_count_, /*has_missing=*/true, totals);
  check_sum_conservation(totals, node);
}

Range PrefixBlocks::get_bins(uint32_t block) const {
  return {uint64_t{block} * block_size_, std::min((block + 1) * block_size_, value_bin_count_)};
}

void PrefixBlocks::copy_prefix(uint32_t block, bool has_missing, Totals& totals) const {
  for (uint32_t treatment = 0; treatment < totals.sums.size(); ++treatment) {
    const Boundary& boundary = get_boundaries(treatment)[block];
    set_treatment_counts(totals.counts, treatment,
                         boundary.negative_count + (has_missing ? count_negatives(missing_.counts, treatment) : 0),
                         boundary.positive_count + (has_missing ? count_positives(missing_.counts, treatment) : 0));
    totals.sums[treatment] = boundary.sums;
    if (has_missing) totals.sums[treatment] += missing_.sums[treatment];
  }
}

void PrefixBlocks::bound_children(Range blocks, bool missing_goes_left, std::span<TreatmentBox> left,
                                  std::span<TreatmentBox> right) const {
  for (uint32_t treatment = 0; treatment < left.size(); ++treatment) {
    const std::span<const Boundary> boundaries = get_boundaries(treatment);
    const double center = node_means_[treatment];
    static constexpr TreatmentSums kEmptySums;
    const TreatmentSums& missing = missing_goes_left ? missing_.sums[treatment] : kEmptySums;
    const uint64_t missing_count = missing_goes_left ? count_treatment_rows(missing_.counts, treatment) : 0;
    RealBounds residuals = boundaries[blocks.begin].residuals;
    for (const Boundary& boundary : boundaries.subspan(blocks.begin, blocks.size()))
      residuals = {std::min(residuals.lower, boundary.residuals.lower),
                   std::max(residuals.upper, boundary.residuals.upper)};
    const double offset = compute_residual(missing, center);
    const double error = residual_errors_[treatment];
    residuals = {residuals.lower + offset - error, residuals.upper + offset + error};
    const Boundary& first = boundaries[blocks.begin];
    const Boundary& last = boundaries[blocks.end];
    const uint64_t first_count = missing_count + first.negative_count + first.positive_count;
    const uint64_t last_count = missing_count + last.negative_count + last.positive_count;
    const auto get_left_sum = [&](auto member) { return missing.*member + first.sums.*member; };
    left[treatment] =
        create_range_box(first_count, get_left_sum, last_count, missing.weight + last.sums.weight, center, residuals);
    const TreatmentSums& whole = node_.sums[treatment];
    const uint64_t row_count = count_treatment_rows(node_.counts, treatment);
    const auto get_right_sum = [&](auto member) { return whole.*member - missing.*member - last.sums.*member; };
    // The node's residual is 0, within the error.
    right[treatment] = create_range_box(row_count - last_count, get_right_sum, row_count - first_count,
                                        whole.weight - get_left_sum(&TreatmentSums::weight), center,
                                        {-residuals.upper, -residuals.lower});
  }
}

}  // namespace exactsplit
