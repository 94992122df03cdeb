#include "scoring/sums/propensity_calibration.h"

#include <algorithm>

#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

constexpr int kBinCount = kPropensityBinCount;
constexpr int kMaxSquaredZScore = 40;

// Sums of k times a factor, and of the square of that product.
struct WeightTotal {
  Rational sum;
  Rational square_sum;

  void add_bin(const TreatmentSums& bin, const Rational& factor) {
    sum += factor * convert_to_integer(bin.weight);
    square_sum += factor * factor * convert_to_integer(bin.squared_weight);
  }
  [[nodiscard]] Rational compute_typical_term() const { return sum == 0 ? sum : square_sum / sum; }
};

// Returns (1 - p) / p for p = bin / kBinCount, or 0 beyond 1.
Rational compute_odds(int bin) { return Rational(std::max(0, kBinCount - bin)) / bin; }

// Returns z^2 for the excess of `first` over `second`. The rows that `second` lacks have the weight `typical_weight`.
Rational compute_squared_z_score(const WeightTotal& first, const WeightTotal& second, const Rational& typical_weight) {
  if (first.sum <= second.sum) return 0;
  const Rational excess = first.sum - second.sum;
  return excess * excess / (first.square_sum + std::max<Rational>(second.square_sum, first.sum * typical_weight));
}

// Element b has the rows of the other treatments in the bins up to b.
std::vector<WeightTotal> accumulate_other_treatments(const CalibrationInput& input, uint32_t treatment) {
  std::vector<WeightTotal> totals(kBinCount + 1);
  for (int bin = 1; bin <= kBinCount; ++bin) {
    TreatmentSums sums = input.removed[bin];
    for (const PropensityHistogram& histogram : input.histograms) sums += histogram[bin];
    totals[bin] = totals[bin - 1];
    totals[bin].add_bin(sums - input.histograms[treatment][bin], 1);
  }
  return totals;
}

}  // namespace

std::optional<Miscalibration> find_miscalibration(const CalibrationInput& input, const Rational& design_effect) {
  const std::vector<PropensityHistogram>& histograms = input.histograms;
  const int tolerance =
      input.has_two_decimals ? 3 : 1;  // A cell is less than this many bins from the true probability.
  // Where a third treatment was possible, the propensities of the other two do not determine each other.
  WeightTotal implied_by_removed;
  for (int bin = 1; bin <= kBinCount; ++bin)
    implied_by_removed.add_bin(input.removed[bin], 1 + compute_odds(std::max(1, bin - 1 - tolerance)));
  std::optional<Miscalibration> finding;
  Rational max_squared_z_score = kMaxSquaredZScore * design_effect;
  for (uint32_t treatment = 0; treatment < histograms.size(); ++treatment) {
    const std::vector<WeightTotal> others = accumulate_other_treatments(input, treatment);
    WeightTotal own;
    WeightTotal least_implied;
    WeightTotal most_implied = implied_by_removed;
    for (int bin = kBinCount; bin > 0; --bin) {
      const TreatmentSums& sums = histograms[treatment][bin];
      const bool is_two_sided = histograms.size() == 2 && !input.may_lack_treatment && 2 * bin >= kBinCount;
      if (sums.weight == 0 && !is_two_sided) continue;
      own.add_bin(sums, 1);
      const Rational typical_weight = std::max(own.compute_typical_term(), others.back().compute_typical_term());
      const auto compare_totals = [&](const WeightTotal& implied, const WeightTotal& observed, bool is_lower_bound) {
        const Rational squared_z_score = is_lower_bound ? compute_squared_z_score(implied, observed, typical_weight)
                                                        : compute_squared_z_score(observed, implied, typical_weight);
        if (squared_z_score <= max_squared_z_score) return;
        max_squared_z_score = squared_z_score;
        finding = {treatment, static_cast<double>(bin - 1) / kBinCount, implied.sum.get_d(), observed.sum.get_d()};
      };
      least_implied.add_bin(sums, compute_odds(bin + tolerance));
      compare_totals(least_implied, others[std::min(kBinCount, kBinCount - bin + 2 * tolerance + 2)], true);
      if (!is_two_sided) continue;
      most_implied.add_bin(sums, compute_odds(bin - 1 - tolerance));
      compare_totals(most_implied, others[std::max(0, kBinCount - bin - 2 * tolerance)], false);
    }
  }
  return finding;
}

}  // namespace exactsplit
