#pragma once

#include <nlohmann/json.hpp>

#include "jobs/inspect/distinct_sample.h"
#include "model/settings.h"
#include "shard/row_classes.h"

namespace exactsplit {

// How a sample of one column's values repeats in the rows that pass the filter.
struct RepetitionStatistics {
  uint64_t value_count = 0;
  uint64_t row_count = 0;
  uint64_t repeated_value_count = 0;
  // The probability that two rows of one repeated value have the same treatment, with equal weight on each value.
  double treatment_agreement = 0;
  // The same probability if the treatments were independent of the values.
  double expected_agreement = 0;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RepetitionStatistics, value_count, row_count, repeated_value_count,
                                   treatment_agreement, expected_agreement)

// A uniform sample of one column's values, each with its exact row count for each treatment. Not thread-safe.
class RepetitionSample {
 public:
  static constexpr size_t kCapacity = 1024;  // Pairs of a value and a treatment.

  // `row_class` is an element of RowClasses.
  void add_row(uint64_t value_hash, uint8_t row_class) {
    const uint64_t hash = value_hash * kMaxTreatmentCount + row_class / 2;
    // The hash is tested first, because that branch is predictable and the filter's is not.
    if (pairs_.accepts_hash(hash) && row_class != kFilteredRowClass) pairs_.add_hash(hash, 1);
  }

  void encode_sample(ByteWriter& writer) const { pairs_.encode_sample(writer); }
  void add_encoded_sample(ByteReader& reader) { pairs_.add_encoded_sample(reader); }

  [[nodiscard]] RepetitionStatistics compute_statistics() const;

 private:
  // The low bits of a hash are the treatment, so the pairs of one value are adjacent.
  static_assert(std::has_single_bit(size_t{kMaxTreatmentCount}));
  DistinctSample pairs_{kCapacity};
};

}  // namespace exactsplit
