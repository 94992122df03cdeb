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
  ArmComparison(size_t index, size_t class_count)
      : is_propensity(index == 0),
        begin(is_propensity ? 1 : index),
        end(is_propensity ? count_class_treatments(class_count) : index + 1) {}

  // Calls visit_stratum(the index of its first class, the control's row count, the others') if both have rows.
  void visit_strata(CountSpan totals, size_t class_count, const auto& visit_stratum) const {
    for (size_t first_index = 0; first_index < totals.size(); first_index += class_count) {
      const CountSpan counts = totals.subspan(first_index, class_count);
      const auto control_count = static_cast<double>(count_treatment_rows(counts, 0));
      double treated_count = 0;
      for (size_t index = begin; index < end; ++index)
        treated_count += static_cast<double>(count_treatment_rows(counts, index));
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

// The sums of the score of one comparison.
class ScoreTable {
 public:
  ScoreTable(const JointSums& sums, size_t comparison_index)
      : comparison_(comparison_index, sums.class_count),
        totals_(sums.totals),
        counters_(sums.counters.subspan(comparison_.is_propensity ? sums.counters.size() / 2 : 0)),
        class_count_(sums.class_count),
        difference_(sums.differences[comparison_index] * ScoreSums::kUnitsPerScore) {}

  [[nodiscard]] double compute_z_score() const {
    double variance = 0;
    comparison_.visit_strata(
        totals_, class_count_, [&](size_t first_index, double control_count, double treated_count) {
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
    comparison_.visit_strata(
        totals_, class_count_, [&](size_t first_index, double control_count, double treated_count) {
          const auto [control, treated] = get_arm_moments(first_index);
          const Moments pooled = control + treated;
          // The margin exceeds the rounding errors of these deviations, and of those of all rows.
          const double row_count = control_count + treated_count;
          const double margin = row_count * ScoreSums::kUnitsPerScore * ScoreSums::kUnitsPerScore * 0x1p-40;
          if (pooled.row_count == 0 || pooled.sum_squared_deviations() <= margin) return;
          min_variance += compute_stratum_weight(control_count, treated_count) *
                          (pooled.sum_squared_deviations() - margin) / row_count;
        });
    return difference_ * difference_ <= comparison_.get_min_squared_z_score() * min_variance;
  }

  // Returns the correlation of score and label within strata and treatments.
  [[nodiscard]] double compute_label_correlation() const {
    const std::vector<Residuals> residuals = compute_residuals(totals_, class_count_);
    double product_sum = 0;
    double score_square_sum = 0;
    double label_square_sum = 0;
    for (size_t index = 0; index < totals_.size(); ++index) {
      if (totals_[index] == 0) continue;
      const Moments moments = get_moments(index);
      product_sum += residuals[index].outcome * moments.sum;
      label_square_sum += residuals[index].outcome * residuals[index].outcome * moments.row_count;
      const size_t class_index = index % class_count_;
      const double mean = get_treatment_moments(index - class_index, get_class_treatment(class_index)).compute_mean();
      score_square_sum += moments.square_sum - mean * moments.sum;
    }
    return score_square_sum * label_square_sum > 0 ? product_sum / std::sqrt(score_square_sum * label_square_sum) : 0;
  }

 private:
  // `first_index` is that of the stratum's first class in `totals`.
  [[nodiscard]] Moments get_treatment_moments(size_t first_index, size_t treatment) const {
    return get_moments(first_index + get_class_index(treatment, kNegativeLabel)) +
           get_moments(first_index + get_class_index(treatment, kPositiveLabel));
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
  CountSpan totals_;
  CountSpan counters_;
  size_t class_count_;
  double difference_;
};

}  // namespace

std::vector<Residuals> compute_residuals(CountSpan totals, size_t class_count) {
  const auto compute_share = [](uint64_t part, uint64_t whole) {
    return static_cast<double>(part) / static_cast<double>(std::max<uint64_t>(1, whole));
  };
  std::vector<Residuals> residuals(totals.size());
  for (size_t first_index = 0; first_index < totals.size(); first_index += class_count) {
    const CountSpan counts = totals.subspan(first_index, class_count);
    const double control_share = compute_share(count_treatment_rows(counts, 0), count_rows(counts));
    for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
      const double rate = compute_share(count_positives(counts, treatment), count_treatment_rows(counts, treatment));
      const double propensity = treatment == 0 ? control_share - 1 : control_share;
      residuals[first_index + get_class_index(treatment, kNegativeLabel)] = {-rate, propensity};
      residuals[first_index + get_class_index(treatment, kPositiveLabel)] = {1 - rate, propensity};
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

std::vector<double> compute_score_differences(CountSpan totals, size_t class_count,
                                              std::span<const std::pair<CountSpan, GroupEffect>> groups) {
  const std::vector<Residuals> residuals = compute_residuals(totals, class_count);
  std::vector<Residuals> score_sums(totals.size());
  for (const auto& [counts, effect] : groups) {
    for (size_t index = 0; index < counts.size(); ++index) {
      const auto row_count = static_cast<double>(counts[index]);
      score_sums[index].outcome += row_count * (effect.outcome - effect.own_weight * residuals[index].outcome);
      score_sums[index].propensity += row_count * (effect.propensity - effect.own_weight * residuals[index].propensity);
    }
  }
  std::vector<double> differences(count_class_treatments(class_count));
  for (size_t index = 0; index < differences.size(); ++index) {
    const ArmComparison comparison(index, class_count);
    comparison.visit_strata(totals, class_count, [&](size_t first_index, double control_count, double treated_count) {
      const auto sum_scores = [&](size_t begin, size_t end) {
        double sum = 0;
        for (size_t offset = count_classes(begin); offset < count_classes(end); ++offset) {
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
