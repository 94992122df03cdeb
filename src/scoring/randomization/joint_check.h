#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "scoring/class_counts.h"
#include "scoring/randomization/outcome_levels.h"

// The check for confounding that is spread over many columns. Each row gets an outcome score and a propensity score:
// the mean, over the columns, of a residual of the other rows in the row's group. Comparing the treatments on a score
// is one test however the columns are correlated. See journal/joint-confounding.md. Thread-safe.
namespace exactsplit {

struct Residuals {
  double outcome = 0;     // The level's value, from 0 to 1, minus its mean in the row's stratum and treatment.
  double propensity = 0;  // 0 for the control and else 1, minus the mean of that in the row's stratum.
};

// One column adds the effect, minus `own_weight` times the row's own residual, to each score of a row in this group.
struct GroupEffect {
  float outcome = 0;
  float propensity = 0;
  float own_weight = 0;
};

// The row counts of the checked rows, by stratum, treatment and level.
struct LevelTotals {
  CountSpan counts;
  size_t treatment_count = 0;
  const OutcomeLevels& levels;

  [[nodiscard]] size_t get_stratum_size() const { return treatment_count * levels.get_level_count(); }
};

// The result is indexed like totals.counts.
std::vector<Residuals> compute_residuals(const LevelTotals& totals);

// `counts` are those of the group, indexed like `residuals`. `row_count` is that of all groups.
GroupEffect compute_group_effect(CountSpan counts, std::span<const Residuals> residuals, uint64_t row_count);

// Integer sums of scores, so that they do not depend on the order of the rows.
struct ScoreSums {
  static constexpr size_t kCounterCount = 4;

  // Adds `score`, from -2 to 2, to kCounterCount `counters`. They may be summed modulo 2^64, for up to 2^36 rows.
  static void add_score(float score, uint64_t* counters) {
    const auto units = static_cast<int64_t>(score * kUnitsPerScore);
    const auto square = static_cast<uint64_t>(units * units);
    ++counters[0];
    counters[1] += static_cast<uint64_t>(units);
    counters[2] += square >> kLowBitCount;
    counters[3] += square % (uint64_t{1} << kLowBitCount);
  }

  // Adds `score` as an amount, within the limit on w y.
  static void add_weighted_score(float score, uint32_t weight, TreatmentSums& sums) {
    sums.add_row(weight, static_cast<int64_t>(score * 0x1p19F));
  }

  static constexpr float kUnitsPerScore = 0x1p26F;
  static constexpr int kLowBitCount = 27;
};

// Returns the weighted differences between treated and control rows in the sum of the effects of some groups, such as
// those of one column. The first is the propensity's, of all treatments together. The outcome's follow for each
// treatment but the control. They add over columns, so they need no row's score.
// Each of `groups` has its counts in the layout of `totals`, and its effect.
std::vector<double> compute_score_differences(const LevelTotals& totals,
                                              std::span<const std::pair<CountSpan, GroupEffect>> groups);

// The input of the check.
struct JointSums {
  LevelTotals totals;
  std::span<const double> differences;  // Of all columns, at the scale of the summed scores.
  CountSpan counters;                   // The ScoreSums by score, stratum, treatment and level.
  // By score, stratum and treatment. With weights, they replace `differences`. Otherwise there are none.
  SumSpan weighted_sums;
  double design_effect = 1;
};

struct JointImbalance {
  std::optional<uint32_t> treatment;  // Absent for the propensity score, which pools all but the control.
  double z_score = 0;                 // Of the treatment's mean score minus the control's, within strata.
};

// Returns the first comparison that fails the check. The counters have all rows.
std::optional<JointImbalance> find_joint_imbalance(const JointSums& sums);

// Returns true only if find_joint_imbalance will find nothing. The counters may have any subset of the rows, whose
// squared deviations are a lower bound on those of all rows. Requires rows without weights.
bool proves_joint_balance(const JointSums& sums);

}  // namespace exactsplit
