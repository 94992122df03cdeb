#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/sums.h"
#include "shard/amount_reader.h"
#include "step/counter_step.h"

// The exact sums from which a value is estimated (docs/amounts.md#evaluation). A row has an amount y, a weight w, and a
// sampling weight k, which is w without the propensity.
namespace exactsplit {

struct RowTerms {
  int64_t amount = 0;
  int64_t weight = 1;
  int64_t sampling_weight = 1;
};

// The sums over some rows of one treatment.
struct RowMoments {
  TreatmentSums weighted;  // With w.
  TreatmentSums sampled;   // With k instead of w.
  TreatmentSums mixed;     // With k w instead of w^2. Its `weight` is the row count, and its `amount` counts y != 0.

  [[nodiscard]] uint64_t get_row_count() const { return static_cast<uint64_t>(mixed.weight); }
  [[nodiscard]] uint64_t get_nonzero_row_count() const { return static_cast<uint64_t>(mixed.amount); }
  void add_row(RowTerms row);
  RowMoments& operator+=(const RowMoments& other);
  RowMoments& operator-=(const RowMoments& other);
};

// The moments of a group of rows, by the treatment that they got.
using GroupMoments = std::vector<RowMoments>;

// Adds `group` to `total`, which may be empty.
void accumulate_moments(const GroupMoments& group, GroupMoments& total);
// Returns the sum of k.
Int128 sum_sampling_weights(const GroupMoments& group);

// The amounts and weights of one chunk. Thread-safe.
class ChunkMoments {
 public:
  // Follows the validation step. `classes` must outlive the object. Throws as Dataset's reads do.
  ChunkMoments(const JobContext& context, RowRange rows, std::span<const uint8_t> classes);

  // These take an unfiltered row. Without an outcome, its amount is its label.
  [[nodiscard]] RowTerms get_terms(size_t offset) const {
    return {
        chunk_.amounts.empty() ? int64_t{get_class_label(classes_[offset]) == kPositiveLabel} : chunk_.amounts[offset],
        chunk_.weights.empty() ? 1 : chunk_.weights[offset], sampling_weights_.empty() ? 1 : sampling_weights_[offset]};
  }
  void add_row(size_t offset, GroupMoments& group) const {
    group[get_class_treatment(classes_[offset])].add_row(get_terms(offset));
  }

 private:
  std::span<const uint8_t> classes_;
  ChunkAmounts chunk_;
  std::vector<uint32_t> sampling_weights_;  // Empty without a weight column.
};

uint64_t count_moment_counters(uint64_t group_count, uint32_t treatment_count);
// Returns counters that may be summed over chunks and shards.
Counters encode_moments(std::span<const GroupMoments> groups);
std::vector<GroupMoments> decode_moments(std::span<const uint64_t> counters, uint32_t treatment_count);

}  // namespace exactsplit
