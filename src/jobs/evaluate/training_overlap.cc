#include "jobs/evaluate/training_overlap.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "jobs/checks/disjoint_filters.h"

namespace exactsplit {
namespace {

// New rows reach this evidence with a probability of at most about exp(-12).
constexpr double kMinEvidence = 12;
constexpr double kMinCellCount = 8;
// With fewer rows that have y != 0, or of either label, a mean is too discrete or too skewed.
constexpr uint64_t kMinRowsOfLabel = 3;

// The mean of y in the rows of one leaf and treatment.
struct CellMean {
  double mean = 0;
  double variance = 0;
};

// Without `sums`, y is the label and rows have no weights.
std::optional<CellMean> estimate_mean(CountSpan counts, size_t treatment, const TreatmentSums* sums) {
  const uint64_t positive_count = count_positives(counts, treatment);
  if (positive_count < kMinRowsOfLabel || (sums == nullptr && count_negatives(counts, treatment) < kMinRowsOfLabel))
    return std::nullopt;
  const auto row_count = static_cast<double>(count_treatment_rows(counts, treatment));
  if (sums == nullptr) {
    const double rate = static_cast<double>(positive_count) / row_count;
    return CellMean{rate, rate * (1 - rate) / row_count};
  }
  const auto weight = static_cast<double>(sums->weight);
  const double mean = static_cast<double>(sums->amount) / weight;
  const auto square_sum = static_cast<double>(sums->squared_amount);
  const double deviation_sum = square_sum - 2 * mean * static_cast<double>(sums->cross_product) +
                               mean * mean * static_cast<double>(sums->squared_weight);
  // Constant amounts leave only rounding errors.
  if (deviation_sum <= square_sum * 0x1p-40) return std::nullopt;
  return CellMean{mean, deviation_sum / (weight * weight)};
}

// Compares the evaluated rows with the training rows, which the policy records by their totals.
class TotalsComparison {
 public:
  TotalsComparison(const Policy& policy, const Settings& settings, const DecisionCounts& counts,
                   std::span<const GroupMoments> moments)
      : policy_(policy), counts_(counts), moments_(moments) {
    const Settings& training = policy.settings;
    has_equal_outcome_ = settings.has_outcome() == training.has_outcome() &&
                         (!settings.has_outcome() || (settings.label.column == training.label.column &&
                                                      settings.sums->resolution == training.sums->resolution));
    compares_sums_ = has_equal_outcome_ && settings.has_outcome();
    has_equal_weights_ = compares_sums_ && settings.sums->weight_column == training.sums->weight_column &&
                         settings.sums->propensity_column == training.sums->propensity_column;
  }

  // Compares only what the roles of the rows have in common with those of training.
  [[nodiscard]] bool has_identical_totals() const {
    for (size_t index = 0; index < policy_.nodes.size(); ++index) {
      const PolicyNode& node = policy_.nodes[index];
      if (node.split) continue;
      if (!are_counts_equal(node.counts, counts_.leaves[index])) return false;
      if (has_equal_weights_ && !std::ranges::equal(node.sums, moments_[index], {}, {}, &RowMoments::weighted))
        return false;
    }
    return std::ranges::equal(policy_.cutoffs, counts_.selections,
                              std::bind_front(&TotalsComparison::are_counts_equal, this), &PolicyCutoff::counts);
  }

  // Returns whether the means of the leaves' treatments are closer to those of training than new rows can be. The
  // squares of their z scores then have a mean of at least 1, which drift, overfitting and dependent rows only raise.
  [[nodiscard]] bool has_similar_means() const {
    if (!has_equal_outcome_) return false;
    double cell_count = 0;
    double square_sum = 0;
    for (size_t index = 0; index < policy_.nodes.size(); ++index) {
      const PolicyNode& node = policy_.nodes[index];
      for (size_t treatment = 0; !node.split && treatment < count_treatments(node.counts); ++treatment) {
        const auto training = estimate_mean(node.counts, treatment, compares_sums_ ? &node.sums[treatment] : nullptr);
        const auto evaluated = estimate_mean(counts_.leaves[index], treatment,
                                             compares_sums_ ? &moments_[index][treatment].weighted : nullptr);
        if (!training || !evaluated) continue;
        const double difference = training->mean - evaluated->mean;
        // Equal means are likely among few rows, so their differences count as at least half a step of one row.
        const double min_square = 1 / (4 * static_cast<double>(count_positives(node.counts, treatment)));
        square_sum += std::max(min_square, difference * difference / (training->variance + evaluated->variance));
        ++cell_count;
      }
    }
    if (cell_count < kMinCellCount) return false;
    // The exponent of the Chernoff bound on the lower tail of the chi-squared distribution.
    const double ratio = square_sum / cell_count;
    return ratio < 1 && cell_count / 2 * (ratio - 1 - std::log(ratio)) >= kMinEvidence;
  }

 private:
  [[nodiscard]] bool are_counts_equal(CountSpan training_counts, CountSpan counts) const {
    if (has_equal_outcome_) return std::ranges::equal(training_counts, counts);
    for (size_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
      if (count_treatment_rows(training_counts, treatment) != count_treatment_rows(counts, treatment)) return false;
    }
    return true;
  }

  const Policy& policy_;
  const DecisionCounts& counts_;
  std::span<const GroupMoments> moments_;
  bool has_equal_outcome_ = false;
  bool compares_sums_ = false;
  bool has_equal_weights_ = false;
};

}  // namespace

const char* classify_training_overlap(const Policy& policy, const Settings& settings, const DecisionCounts& counts,
                                      std::span<const GroupMoments> moments) {
  const TotalsComparison comparison(policy, settings, counts, moments);
  if (comparison.has_identical_totals()) return "identical_counts";
  if (comparison.has_similar_means()) return "similar_counts";
  return are_filters_disjoint(policy.settings, settings) ? "disjoint_filters" : "unknown";
}

}  // namespace exactsplit
