#include "scoring/randomization/joint_check.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace exactsplit {
namespace {

// Each group is shrunk by this share of all rows, so that small groups give the scores no heavy tail.
constexpr double kPriorRowFraction = 1.0 / 64;
constexpr double kMinSquaredZScore = 20;
// Each pair of rows enters the propensity statistic twice, which up to doubles its variance.
constexpr double kMinSquaredPropensityZScore = 2 * kMinSquaredZScore;
// The bias that a score must explain, in standard errors of the uplift. Its noise hides the rest.
constexpr double kMinOutcomeBias = 0.25;
constexpr double kMinPropensityBias = 0.5;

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

// Compares the control with the treatments from `begin` to before `end`, within strata.
struct ArmComparison {
  // `index` is one into the result of compute_score_differences.
  ArmComparison(size_t index, size_t treatment_count)
      : is_propensity(index == 0), begin(is_propensity ? 1 : index), end(is_propensity ? treatment_count : index + 1) {}

  // Calls visit_stratum(the index of its first count, the control's row count, the others') if both have rows.
  void visit_strata(const LevelTotals& totals, const auto& visit_stratum) const {
    const size_t level_count = totals.levels.get_level_count();
    for (size_t first_index = 0; first_index < totals.counts.size(); first_index += totals.get_stratum_size()) {
      const CountSpan counts = totals.counts.subspan(first_index);
      const auto control_count = static_cast<double>(count_rows(counts.first(level_count)));
      const auto treated_count =
          static_cast<double>(count_rows(counts.first(end * level_count).subspan(begin * level_count)));
      if (control_count > 0 && treated_count > 0) visit_stratum(first_index, control_count, treated_count);
    }
  }

  [[nodiscard]] double get_min_squared_z_score() const {
    return is_propensity ? kMinSquaredPropensityZScore : kMinSquaredZScore;
  }

  bool is_propensity;
  size_t begin;
  size_t end;
};

double compute_stratum_weight(double control_count, double treated_count) {
  return control_count * treated_count / (control_count + treated_count);
}

// The weighted mean of a score in some rows.
struct WeightedMean {
  explicit WeightedMean(const TreatmentSums& sums)
      : weight(static_cast<double>(sums.weight)),
        mean(static_cast<double>(sums.amount) / weight),
        inverse_row_count(static_cast<double>(sums.squared_weight) / (weight * weight)),
        variance(std::max(
            0.0, (static_cast<double>(sums.squared_amount) - 2 * mean * static_cast<double>(sums.cross_product)) /
                         (weight * weight) +
                     mean * mean * inverse_row_count)) {}

  double weight;
  double mean;
  double inverse_row_count;  // Of the effective rows.
  double variance;           // Of the mean.
};

// The sums of the score of one comparison.
class ScoreTable {
 public:
  ScoreTable(const JointSums& sums, size_t comparison_index)
      : comparison_(comparison_index, sums.totals.treatment_count),
        totals_(sums.totals),
        level_count_(sums.totals.levels.get_level_count()),
        counters_(sums.counters.subspan(comparison_.is_propensity ? sums.counters.size() / 2 : 0)),
        weighted_sums_(sums.weighted_sums.subspan(comparison_.is_propensity ? sums.weighted_sums.size() / 2 : 0)),
        difference_(sums.differences[comparison_index] * ScoreSums::kUnitsPerScore) {}

  [[nodiscard]] double compute_z_score() const {
    if (!weighted_sums_.empty()) return compute_weighted_z_score();
    double variance = 0;
    comparison_.visit_strata(totals_, [&](size_t first_index, double control_count, double treated_count) {
      const auto [control, treated] = get_arm_moments(first_index);
      const double weight = compute_stratum_weight(control_count, treated_count);
      // The pooled variance is too small if a small treatment has an outlier, and Welch's if it has none.
      const double welch_variance =
          control.compute_variance() / control_count + treated.compute_variance() / treated_count;
      variance += std::max(weight * (control + treated).compute_variance(), weight * weight * welch_variance);
    });
    return variance > 0 ? difference_ / std::sqrt(variance) : 0;
  }

  [[nodiscard]] bool proves_small_z_score() const {
    double min_variance = 0;
    comparison_.visit_strata(totals_, [&](size_t first_index, double control_count, double treated_count) {
      const auto [control, treated] = get_arm_moments(first_index);
      const Moments pooled = control + treated;
      // The margin exceeds the rounding errors of these deviations, and of those of all rows.
      const double row_count = control_count + treated_count;
      const double margin = row_count * ScoreSums::kUnitsPerScore * ScoreSums::kUnitsPerScore * 0x1p-40;
      if (pooled.row_count == 0 || pooled.sum_squared_deviations() <= margin) return;
      min_variance +=
          compute_stratum_weight(control_count, treated_count) * (pooled.sum_squared_deviations() - margin) / row_count;
    });
    return difference_ * difference_ <= comparison_.get_min_squared_z_score() * min_variance;
  }

  // Returns the correlation of score and outcome within strata and treatments.
  [[nodiscard]] double compute_label_correlation() const {
    const std::vector<Residuals> residuals = compute_residuals(totals_);
    double product_sum = 0;
    double score_square_sum = 0;
    double label_square_sum = 0;
    for (size_t index = 0; index < totals_.counts.size(); ++index) {
      if (totals_.counts[index] == 0) continue;
      const Moments moments = get_moments(index);
      product_sum += residuals[index].outcome * moments.sum;
      label_square_sum += residuals[index].outcome * residuals[index].outcome * moments.row_count;
      const double mean = get_treatment_moments(0, index / level_count_).compute_mean();
      score_square_sum += moments.square_sum - mean * moments.sum;
    }
    return score_square_sum * label_square_sum > 0 ? product_sum / std::sqrt(score_square_sum * label_square_sum) : 0;
  }

 private:
  // With equal weights, it differs from the unweighted z score only by the allowance for rounding.
  [[nodiscard]] double compute_weighted_z_score() const {
    double difference = 0;
    double variance = 0;
    comparison_.visit_strata(totals_, [&](size_t first_index, double control_count, double treated_count) {
      const SumSpan sums = weighted_sums_.subspan(first_index / level_count_);
      TreatmentSums pooled_sums;
      for (size_t index = comparison_.begin; index < comparison_.end; ++index) pooled_sums += sums[index];
      const WeightedMean treated(pooled_sums);
      const WeightedMean control(sums[0]);
      const WeightedMean pooled(pooled_sums += sums[0]);
      const double row_variance = pooled.variance / pooled.inverse_row_count;
      const double weight = 1 / (control.inverse_row_count + treated.inverse_row_count);
      // Rounding changes each w by up to 1/2, and so a mean by up to this many standard deviations.
      const double rounding_error = (control_count / control.weight + treated_count / treated.weight) / 2;
      difference += weight * (treated.mean - control.mean);
      variance += weight * weight *
                  (std::max(row_variance / weight, control.variance + treated.variance) +
                   row_variance * rounding_error * rounding_error / kMinSquaredZScore);
    });
    return variance > 0 ? difference / std::sqrt(variance) : 0;
  }

  // `first_index` is that of the stratum's first count in `totals`.
  [[nodiscard]] Moments get_treatment_moments(size_t first_index, size_t treatment) const {
    Moments moments;
    for (size_t level = 0; level < level_count_; ++level)
      moments = moments + get_moments(first_index + treatment * level_count_ + level);
    return moments;
  }

  // Returns those of the control, and of the compared treatments.
  [[nodiscard]] std::pair<Moments, Moments> get_arm_moments(size_t first_index) const {
    Moments treated;
    for (size_t index = comparison_.begin; index < comparison_.end; ++index)
      treated = treated + get_treatment_moments(first_index, index);
    return {get_treatment_moments(first_index, 0), treated};
  }

  [[nodiscard]] Moments get_moments(size_t index) const {
    const CountSpan counters = counters_.subspan(index * ScoreSums::kCounterCount);
    return {static_cast<double>(counters[0]), static_cast<double>(static_cast<int64_t>(counters[1])),
            std::ldexp(static_cast<double>(counters[2]), ScoreSums::kLowBitCount) + static_cast<double>(counters[3])};
  }

  ArmComparison comparison_;
  LevelTotals totals_;
  size_t level_count_;
  CountSpan counters_;
  SumSpan weighted_sums_;
  double difference_;
};

}  // namespace

std::vector<Residuals> compute_residuals(const LevelTotals& totals) {
  const auto compute_mean = [](double sum, CountSpan counts) {
    return sum / static_cast<double>(std::max<uint64_t>(1, count_rows(counts)));
  };
  const size_t level_count = totals.levels.get_level_count();
  std::vector<Residuals> residuals(totals.counts.size());
  for (size_t first_index = 0; first_index < residuals.size(); first_index += level_count) {
    const size_t offset = first_index % totals.get_stratum_size();
    const CountSpan stratum_counts = totals.counts.subspan(first_index - offset, totals.get_stratum_size());
    const double control_share =
        compute_mean(static_cast<double>(count_rows(stratum_counts.first(level_count))), stratum_counts);
    const CountSpan counts = stratum_counts.subspan(offset, level_count);
    double sum = 0;
    for (size_t level = 0; level < level_count; ++level)
      sum += static_cast<double>(counts[level]) * totals.levels.get_scaled_value(level);
    for (size_t level = 0; level < level_count; ++level) {
      residuals[first_index + level] = {totals.levels.get_scaled_value(level) - compute_mean(sum, counts),
                                        offset == 0 ? control_share - 1 : control_share};
    }
  }
  return residuals;
}

GroupEffect compute_group_effect(CountSpan counts, std::span<const Residuals> residuals, uint64_t row_count) {
  Residuals sums;
  for (size_t index = 0; index < counts.size(); ++index) {
    sums.outcome += static_cast<double>(counts[index]) * residuals[index].outcome;
    sums.propensity += static_cast<double>(counts[index]) * residuals[index].propensity;
  }
  const double fraction = static_cast<double>(count_rows(counts)) / static_cast<double>(row_count);
  const double weight = 1 / ((fraction + kPriorRowFraction) * static_cast<double>(row_count));
  // Residuals sum to 0, so the group's other rows already cancel `fraction` of a row's own.
  return {static_cast<float>(sums.outcome * weight), static_cast<float>(sums.propensity * weight),
          static_cast<float>((1 - fraction) * weight)};
}

std::vector<double> compute_score_differences(const LevelTotals& totals,
                                              std::span<const std::pair<CountSpan, GroupEffect>> groups) {
  const std::vector<Residuals> residuals = compute_residuals(totals);
  const size_t level_count = totals.levels.get_level_count();
  std::vector<Residuals> score_sums(residuals.size());
  for (const auto& [counts, effect] : groups) {
    for (size_t index = 0; index < counts.size(); ++index) {
      const auto row_count = static_cast<double>(counts[index]);
      score_sums[index].outcome += row_count * (effect.outcome - effect.own_weight * residuals[index].outcome);
      score_sums[index].propensity += row_count * (effect.propensity - effect.own_weight * residuals[index].propensity);
    }
  }
  std::vector<double> differences(totals.treatment_count);
  for (size_t index = 0; index < differences.size(); ++index) {
    const ArmComparison comparison(index, totals.treatment_count);
    comparison.visit_strata(totals, [&](size_t first_index, double control_count, double treated_count) {
      const auto sum_scores = [&](size_t begin, size_t end) {
        double sum = 0;
        for (size_t offset = begin * level_count; offset < end * level_count; ++offset) {
          const Residuals& sums = score_sums[first_index + offset];
          sum += comparison.is_propensity ? sums.propensity : sums.outcome;
        }
        return sum;
      };
      differences[index] +=
          compute_stratum_weight(control_count, treated_count) *
          (sum_scores(comparison.begin, comparison.end) / treated_count - sum_scores(0, 1) / control_count);
    });
  }
  return differences;
}

std::optional<JointImbalance> find_joint_imbalance(const JointSums& sums) {
  if (sums.differences.size() < 2) return std::nullopt;
  const double outcome_correlation = ScoreTable(sums, 1).compute_label_correlation();
  for (uint32_t treatment = 1; treatment < sums.differences.size(); ++treatment) {
    const double z_score = ScoreTable(sums, treatment).compute_z_score() / std::sqrt(sums.design_effect);
    if (z_score * z_score > kMinSquaredZScore && std::abs(z_score) * outcome_correlation > kMinOutcomeBias) {
      return JointImbalance{treatment, z_score};
    }
  }
  // The other rows of a row's subject enter its propensity score, which would then predict a treatment that they share.
  if (sums.design_effect > 1) return std::nullopt;
  const ScoreTable propensities(sums, 0);
  const double z_score = propensities.compute_z_score();
  const double correlation = std::abs(propensities.compute_label_correlation());
  if (z_score * z_score > kMinSquaredPropensityZScore && z_score * correlation > kMinPropensityBias) {
    return JointImbalance{std::nullopt, z_score};
  }
  return std::nullopt;
}

bool proves_joint_balance(const JointSums& sums) {
  return std::ranges::all_of(std::views::iota(size_t{0}, sums.differences.size()),
                             [&](size_t index) { return ScoreTable(sums, index).proves_small_z_score(); });
}

}  // namespace exactsplit
