#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "step/summary_step.h"

namespace exactsplit {

using Counters = std::vector<uint64_t>;

Bytes encode_counters(const Counters& counters);
// Returns the sums of one or more results of encode_counters, all of one size.
Counters sum_encoded_counters(std::span<const ByteView> partials);

// A step that sums a fixed number of counters over all shards.
class CounterStep final : public SummaryStep {
 public:
  // `count_shard` has the contract of compute_partial.
  CounterStep(std::string phase, ProgressRange progress, std::function<Counters(RowRange)> count_shard)
      : SummaryStep(std::move(phase), progress), count_shard_(std::move(count_shard)) {}

  // Returns the sums in the step's decision.
  static Counters read_decision(const ResultEntries& decision);

  Bytes compute_partial(const TileTask& task, RowRange shard) override;
  Bytes merge_partials(const TileTask& task, std::span<const ByteView> partials) override;

 private:
  std::function<Counters(RowRange)> count_shard_;
};

}  // namespace exactsplit
