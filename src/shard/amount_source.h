#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "counting/summed_rows.h"
#include "shard/bin_source.h"
#include "shard/shared_row_array.h"

namespace exactsplit {

// Returns the amounts and weights of `shard` in counting order, from the cache or else from the input. Requires a job
// with sums, after its validation step. Throws as Dataset's reads do. Thread-safe.
RowAmounts get_row_amounts(const BinSource& source, RowRange shard);

// Gives one step's tasks the rows that they sum. It asks a shard's member for the amounts and weights, and answers such
// requests. Create and destroy it between steps. Thread-safe.
class AmountSource {
 public:
  // `source` must outlive this object.
  explicit AmountSource(const BinSource& source);
  AmountSource(const AmountSource&) = delete;
  AmountSource& operator=(const AmountSource&) = delete;
  ~AmountSource();

  // Starts to fetch what get_summed_rows needs of another member.
  void prefetch_amounts(RowRange shard) const;

  // `segments` are those of `node_indices` in `shard`. If `is_shared`, the result is cached until the step ends.
  // Returns null in a job without sums.
  [[nodiscard]] std::shared_ptr<const SummedRows> get_summed_rows(RowRange shard, const RowSegments& segments,
                                                                  std::span<const uint32_t> node_indices,
                                                                  bool is_shared) const;

 private:
  const BinSource& source_;
  mutable std::optional<SharedRowArray> encoded_amounts_;  // Absent in a job without sums.
};

}  // namespace exactsplit
