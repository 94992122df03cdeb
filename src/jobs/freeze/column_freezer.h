#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>

#include "jobs/freeze/freezer.h"
#include "model/manifest.h"

namespace exactsplit {

// The rounds that freeze one column. The methods have the contracts of their counterparts in Step and JobProgram.
class ColumnFreezer {
 public:
  virtual ~ColumnFreezer() = default;

  [[nodiscard]] virtual uint64_t estimate_partial_bytes(uint64_t row_count) const = 0;
  [[nodiscard]] virtual Bytes compute_partial(RowRange shard) const = 0;
  [[nodiscard]] virtual Bytes merge_partials(std::span<const ByteView> partials) const = 0;
  [[nodiscard]] virtual Bytes compute_decision(std::span<const ByteView> partials) const = 0;

  // Returns the column if `decision` is its last.
  virtual std::optional<ManifestColumn> apply_decision(ByteView decision) = 0;
};

// All arguments must outlive the result.
std::unique_ptr<ColumnFreezer> create_categorical_freezer(const JobContext& context, const std::string& column_name);
std::unique_ptr<ColumnFreezer> create_numeric_freezer(const JobContext& context, const std::string& column_name,
                                                      const FrozenColumnCallback& on_frozen_column);

// Returns the rows of one worker if they are spread evenly, and at least 1.
uint64_t estimate_worker_row_count(const JobContext& context);

// Returns how many columns may be between their first and last round.
size_t compute_max_active_column_count(const JobContext& context);

// Returns whether numeric columns are frozen in one round, which caches nothing. That is so for inputs that usually fit
// in one shard. It does not depend on the actual shards, because a decision must be the same under every plan.
bool is_single_round_freeze(const JobContext& context);

}  // namespace exactsplit
