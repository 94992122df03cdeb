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

// The sums over some rows of one treatment.
struct RowMoments {
  TreatmentSums weighted;  // With w.
  TreatmentSums sampled;   // With k instead of w.
  TreatmentSums mixed;     // With k w instead of w^2. Its `weight` is the row count, and its `amount` counts y != 0.

  [[nodiscard]] uint64_t get_row_count() const { return static_cast<uint64_t>(mixed.weight); }
  [[nodiscard]] uint64_t get_nonzero_row_count() const { return static_cast<uint64_t>(mixed.amount); }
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
  // Follows the validation step of a job with sums. `classes` must outlive the object. Throws as Dataset's reads do.
  ChunkMoments(const JobContext& context, RowRange rows, std::span<const uint8_t> classes);

  // Adds an unfiltered row.
  void add_row(size_t offset, GroupMoments& group) const;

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
