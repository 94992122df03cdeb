#include "scoring/randomization/joint_check.h"

#include <algorithm>
#include <cmath>

namespace exactsplit {
namespace {

// Each group is shrunk by this share of all rows, so that small groups give the scores no heavy tail.
constexpr double kPriorRowFraction = 1.0 / 64;
constexpr double kMinSquaredZScore = 20;
// In standard errors of the uplift. It is below 1 because the noise of the scores hides most of the bias.
constexpr double kMinExplainedBias = 0.25;

struct Moments {
  double row_count = 0;
  double sum = 0;
  double square_sum = 0;

  Moments operator+(const Moments& other) const {
    return {row_count + other.row_count, sum + other.sum, square_sum + other.square_sum};
  }
  [[nodiscard]] double compute_mean() const { return sum / row_count; }
  [[nodiscard]] double sum_squared_deviations() const { return std::max(0.0, square_sum - sum * compute_mean()); }
  [[nodiscard]] double compute_variance() const { return sum_squared_deviations() / row_count; }
};

class ScoreTable {
 public:
  ScoreTable(CountSpan totals, CountSpan counters) : totals_(totals), counters_(counters) {}

  // `index` is that of the treatment's negative class in `totals`.
  [[nodiscard]] Moments get_treatment_moments(size_t index) const {
    return get_moments(index) + get_moments(index + 1);
  }

  // Returns the correlation of score and label within strata and treatments.
  [[nodiscard]] double compute_label_correlation() const {
    const std::vector<double> residuals = compute_label_residuals(totals_);
    double product_sum = 0;
    double score_square_sum = 0;
    double label_square_sum = 0;
    for (size_t index = 0; index < totals_.size(); ++index) {
      if (totals_[index] == 0) continue;
      const Moments moments = get_moments(index);
      product_sum += residuals[index] * moments.sum;
      label_square_sum += residuals[index] * residuals[index] * moments.row_count;
      const double mean = get_treatment_moments(index / 2 * 2).compute_mean();
      score_square_sum += moments.square_sum - mean * moments.sum;
    }
    return score_square_sum * label_square_sum > 0 ? product_sum / std::sqrt(score_square_sum * label_square_sum) : 0;
  }

 private:
  [[nodiscard]] Moments get_moments(size_t index) const {
    const CountSpan counters = counters_.subspan(index * ScoreSums::kCounterCount);
    return {static_cast<double>(totals_[index]), static_cast<double>(static_cast<int64_t>(counters[0])),
            std::ldexp(static_cast<double>(counters[1]), ScoreSums::kLowBitCount) + static_cast<double>(counters[2])};
  }

  CountSpan totals_;
  CountSpan counters_;
};

}  // namespace

std::vector<double> compute_label_residuals(CountSpan totals) {
  std::vector<double> residuals(totals.size());
  for (size_t index = 0; index < totals.size(); index += 2) {
    const uint64_t row_count = std::max<uint64_t>(1, totals[index] + totals[index + 1]);
    const double rate = static_cast<double>(totals[index + 1]) / static_cast<double>(row_count);
    residuals[index] = -rate;
    residuals[index + 1] = 1 - rate;
  }
  return residuals;
}

GroupEffect compute_group_effect(CountSpan counts, std::span<const double> residuals, uint64_t row_count) {
  const double residual_sum = std::inner_product(counts.begin(), counts.end(), residuals.begin(), 0.0);
  const double weight =
      1 / (static_cast<double>(count_rows(counts)) + kPriorRowFraction * static_cast<double>(row_count));
  return {static_cast<float>(residual_sum * weight), static_cast<float>(weight)};
}

std::optional<JointImbalance> find_joint_imbalance(CountSpan totals, CountSpan score_counters, size_t class_count) {
  const ScoreTable table(totals, score_counters);
  const double correlation = table.compute_label_correlation();
  for (uint32_t treatment = 1; 2 * size_t{treatment} < class_count; ++treatment) {
    double difference = 0;
    double variance = 0;
    for (size_t first_index = 0; first_index < totals.size(); first_index += class_count) {
      const Moments control = table.get_treatment_moments(first_index);
      const Moments treated = table.get_treatment_moments(first_index + 2 * size_t{treatment});
      if (control.row_count == 0 || treated.row_count == 0) continue;
      const double weight = control.row_count * treated.row_count / (control.row_count + treated.row_count);
      difference += weight * (treated.compute_mean() - control.compute_mean());
      // The pooled variance is too small if a small treatment has an outlier, and Welch's if it has none.
      const double welch_variance =
          control.compute_variance() / control.row_count + treated.compute_variance() / treated.row_count;
      variance += std::max(weight * (control + treated).compute_variance(), weight * weight * welch_variance);
    }
    if (variance == 0) continue;
    const double z_score = difference / std::sqrt(variance);
    if (z_score * z_score > kMinSquaredZScore && std::abs(z_score) * correlation > kMinExplainedBias) {
      return JointImbalance{treatment, z_score};
    }
  }
  return std::nullopt;
}

}  // namespace exactsplit
