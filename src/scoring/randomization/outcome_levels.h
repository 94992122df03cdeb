#pragma once

#include <cstdint>
#include <vector>

#include "model/sums.h"

namespace exactsplit {

// The outcome as the checks of randomization and of independent rows count it: each row has one of a few levels, and
// each level a value. A label has two levels, and an amount has one for each range of its values. Level counts are
// indexed by treatment and then level, so those of a label are its class counts. Thread-safe.
struct OutcomeLevels {
  // Ascending from 0, in any unit. There are at least two, and none exceeds 2^20.
  std::vector<int64_t> values = {0, 1};

  [[nodiscard]] size_t get_level_count() const { return values.size(); }
  // Returns the value, from 0 to 1, of the level that level count `index` has.
  [[nodiscard]] double get_scaled_value(size_t index) const {
    return static_cast<double>(values[index % values.size()]) / static_cast<double>(values.back());
  }
  // Returns class counts, in which only the first level is negative.
  [[nodiscard]] ClassCounts convert_to_classes(CountSpan level_counts) const;
  // Returns those class counts, and the sums of rows with the weight 1 whose amount is their level's value.
  [[nodiscard]] Totals convert_to_totals(CountSpan level_counts) const;
  // Returns the sums of rows with these W and A, which have the level of level count `index`.
  [[nodiscard]] TreatmentSums sum_rows(size_t index, Int128 weight, Int128 squared_weight) const;
};

}  // namespace exactsplit
