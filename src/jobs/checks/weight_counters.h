#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "model/settings.h"
#include "scoring/randomization/outcome_levels.h"

// The counters from which the propensity check gets n, W and A of some rows. They may be summed for 2^37 rows.
namespace exactsplit {

inline constexpr size_t kWeightCounterCount = 4;
inline constexpr int kLowSquareBitCount = 24;

// Returns those of one row: 1, w, and the low and the high bits of w^2.
inline std::array<uint64_t, kWeightCounterCount> get_weight_counters(uint64_t weight) {
  return {1, weight, weight * weight % (uint64_t{1} << kLowSquareBitCount), weight * weight >> kLowSquareBitCount};
}

inline void add_weight_counters(uint64_t weight, uint64_t* counters) {
  for (const uint64_t counter : get_weight_counters(weight)) *counters++ += counter;
}

// Returns W and A of one result of those functions. Its first counter is the row count.
inline TreatmentSums read_weight_sums(const uint64_t* counters) {
  return {counters[1], (Int128{counters[3]} << kLowSquareBitCount) + counters[2]};
}

// Which rows of a job with weights share their counters: those of one row code, or with propensities, whose check
// ignores the outcome, those of one stratum and treatment. Thread-safe.
class WeightCodes {
 public:
  // `levels` must outlive this object.
  WeightCodes(const Settings& settings, const OutcomeLevels& levels)
      : levels_(levels),
        merged_level_count_(settings.sums && settings.sums->propensity_column ? levels.get_level_count() : 1) {}

  // Also takes a number of row codes, such as the code of the skipped rows.
  [[nodiscard]] uint16_t convert_row_code(uint16_t code) const { return code / merged_level_count_; }

  // `counters` are those of one stratum. The row counts become those of the negative label.
  [[nodiscard]] Totals read_counters(std::span<const uint64_t> counters) const {
    const size_t code_count = counters.size() / kWeightCounterCount;
    const size_t level_count = levels_.get_level_count() / merged_level_count_;
    Totals totals{ClassCounts(count_classes(code_count / level_count)), SumVector(code_count / level_count)};
    for (size_t code = 0; code < code_count; ++code) {
      const uint64_t* sums = &counters[code * kWeightCounterCount];
      totals.counts[get_class_index(code / level_count, kNegativeLabel)] += sums[0];
      const TreatmentSums weights = read_weight_sums(sums);
      totals.sums[code / level_count] += levels_.sum_rows(code % level_count, weights.weight, weights.squared_weight);
    }
    return totals;
  }

 private:
  const OutcomeLevels& levels_;
  uint16_t merged_level_count_;
};

}  // namespace exactsplit
