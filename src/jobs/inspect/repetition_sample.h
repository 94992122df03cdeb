#pragma once

#include <nlohmann/json.hpp>

#include "jobs/inspect/distinct_sample.h"
#include "model/settings.h"
#include "scoring/randomization/outcome_levels.h"
#include "shard/row_classes.h"

namespace exactsplit {

// How a sample of one column's values repeats in the rows that pass the filter.
struct RepetitionStatistics {
  uint64_t value_count = 0;
  uint64_t row_count = 0;
  uint64_t minority_row_count = 0;  // Rows outside the most frequent treatment.
  uint64_t repeated_value_count = 0;
  // The probability that two rows of one repeated value have the same treatment, with equal weight on each value.
  double treatment_agreement = 0;
  // The same probability if the treatments were independent of the values.
  double expected_agreement = 0;
  uint64_t control_value_count = 0;  // Repeated values with rows of the control.
  // The evidence that rows of one value and treatment have correlated outcomes.
  double label_z_score = 0;
  double design_effect = 1;  // The factor by which that correlation multiplies the variance of a mean outcome.

  [[nodiscard]] double get_rows_per_value() const { return static_cast<double>(row_count) / value_count; }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RepetitionStatistics, value_count, row_count, minority_row_count,
                                   repeated_value_count, treatment_agreement, expected_agreement, control_value_count,
                                   label_z_score, design_effect)

// A uniform sample of one column's values, each with its exact row count for each class. Not thread-safe.
class RepetitionSample {
 public:
  static constexpr size_t kCapacity = 2048;  // Pairs of a value and a class.
  // Added to the class of a row that counts only if its value also has rows without this offset.
  static constexpr uint8_t kLinkedRowOffset = kMaxClassCount;

  static constexpr int kClassBitCount = 8;

  // add_row ignores a value if its shift_hash exceeds get_max_value_hash.
  static uint64_t shift_hash(uint64_t value_hash) { return value_hash * kRowClassCount; }
  [[nodiscard]] uint64_t get_max_value_hash() const { return pairs_.get_max_hash(); }

  // `row_class` is an element of RowClasses.
  void add_row(uint64_t value_hash, uint8_t row_class) {
    const uint64_t hash = shift_hash(value_hash) + row_class;
    // The hash is tested first, because that branch is predictable and the filter's is not.
    if (pairs_.accepts_hash(hash) && row_class != kFilteredRowClass) pairs_.add_hash(hash, 1);
  }

  // `row_class` is the index of a treatment and level, below kLinkedRowOffset, possibly plus that offset.
  void add_rows(uint64_t value_hash, uint8_t row_class, uint64_t row_count) {
    pairs_.add_hash(shift_hash(value_hash) + row_class, row_count);
  }

  void encode_sample(ByteWriter& writer) const { pairs_.encode_sample(writer); }
  void add_encoded_sample(ByteReader& reader) { pairs_.add_encoded_sample(reader); }

  [[nodiscard]] RepetitionStatistics compute_statistics(const OutcomeLevels& levels = {}) const;

 private:
  // The low bits of a hash are the class, so the pairs of one value are adjacent.
  static constexpr uint64_t kRowClassCount = 2 * uint64_t{kLinkedRowOffset};
  static_assert(kRowClassCount == 1 << kClassBitCount);
  DistinctSample pairs_{kCapacity};
};

}  // namespace exactsplit
