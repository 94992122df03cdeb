#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "scoring/class_counts.h"

// The check for confounding that is spread over many columns. It compares the treatments on each row's outcome score:
// the mean, over the columns, of the label residual of the other rows in the row's group. That is one test however the
// columns are correlated. See docs/analysis.md#confounded-rows and journal/joint-confounding.md. Thread-safe.
namespace exactsplit {

// One column adds effect - weight * (the row's own residual) to the score of a row in this group.
struct GroupEffect {
  float effect = 0;
  float weight = 0;

  void operator+=(GroupEffect other) { *this = {effect + other.effect, weight + other.weight}; }
};

// Returns the label minus the positive rate of the same stratum and treatment. Both the result and `totals` are indexed
// by stratum and class.
std::vector<double> compute_label_residuals(CountSpan totals);

// `counts` are those of the group, indexed like `residuals`. `row_count` is that of all groups.
GroupEffect compute_group_effect(CountSpan counts, std::span<const double> residuals, uint64_t row_count);

// Integer sums of scores, so that they do not depend on the order of the rows.
struct ScoreSums {
  static constexpr size_t kCounterCount = 3;

  // Adds `score`, from -2 to 2, to kCounterCount `counters`. They may be summed modulo 2^64, for up to 2^36 rows.
  static void add_score(float score, uint64_t* counters) {
    const auto units = static_cast<int64_t>(score * kUnitsPerScore);
    const auto square = static_cast<uint64_t>(units * units);
    counters[0] += static_cast<uint64_t>(units);
    counters[1] += square >> kLowBitCount;
    counters[2] += square % (uint64_t{1} << kLowBitCount);
  }

  static constexpr float kUnitsPerScore = 0x1p26F;
  static constexpr int kLowBitCount = 27;
};

struct JointImbalance {
  uint32_t treatment = 0;
  double z_score = 0;  // Of the treatment's mean score minus the control's, within strata.
};

// Returns the first treatment that fails the check. `totals` are the row counts by stratum and class, and
// `score_counters` has ScoreSums::kCounterCount counters for each of them.
std::optional<JointImbalance> find_joint_imbalance(CountSpan totals, CountSpan score_counters, size_t class_count);

}  // namespace exactsplit
