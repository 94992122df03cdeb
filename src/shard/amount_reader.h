#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/range_set.h"
#include "shard/class_summary.h"
#include "step/job_context.h"

namespace exactsplit {

// The cells of one numeric column in consecutive rows, or ones if the job lacks it.
class OptionalNumberColumn {
 public:
  // `classes` are as in read_chunk_amounts. Throws as Dataset's reads do.
  OptionalNumberColumn(const JobContext& context, const std::optional<std::string>& name, RowRange rows,
                       std::span<const uint8_t> classes);

  [[nodiscard]] double get_value(size_t offset) const { return values_.empty() ? 1 : values_[offset]; }

 private:
  std::vector<double> values_;
};

// The integers of consecutive rows, in input order. A filtered or invalid row has y = 0.
struct ChunkAmounts {
  std::vector<int64_t> amounts;   // Empty unless the job has an outcome.
  std::vector<uint32_t> weights;  // Empty unless the job has weights.
  InvalidAmounts invalid;
  std::vector<uint32_t> invalid_offsets;
};

// Reads and rounds the outcome, weight and propensity columns of `rows`. `classes` has an element for each, and marks
// the filtered ones. With `omits_propensities`, the weights are k instead of w. Throws as Dataset's reads do.
// Thread-safe.
ChunkAmounts read_chunk_amounts(const JobContext& context, RowRange rows, std::span<const uint8_t> classes,
                                bool omits_propensities = false);

// Returns the remedy for weights that are too small or too large.
std::string describe_weight_scaling(const Settings& settings);

// Throws kRefused, naming the first row, its cells and their remedy. Requires invalid.row_count > 0.
[[noreturn]] void throw_invalid_amounts(const JobContext& context, const InvalidAmounts& invalid);

}  // namespace exactsplit
