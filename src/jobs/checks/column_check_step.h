#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/rational.h"
#include "jobs/checks/cell_key_histogram.h"
#include "step/job_context.h"
#include "step/summary_step.h"

namespace exactsplit {

// The number of ranges into which the confounding check merges the bins of numbers, and of times.
inline constexpr uint64_t kCheckedRangeCount = 16;

// The confounding check of columns that have no manifest, and whose cells may have any type. Its histograms have a
// counter for each stratum and class. The methods are thread-safe.
struct ColumnCheck {
  std::vector<std::string> column_names;
  std::vector<std::optional<std::string>> strata;  // Of all rows, in byte order. One nullopt without treatment.strata.

  // Returns the step that reads the columns, or null if there is none. It follows the validation step. `context`
  // must outlive it.
  [[nodiscard]] std::unique_ptr<Step> create_step(const JobContext& context, ProgressRange progress) const;

  // Throws kRefused for the worst column of the first stratum that has a confounded one, naming the `option` that skips
  // the check.
  void check_decision(const ResultEntries& decision, std::string_view option) const;

  // Returns the stratum index of each row of `shard`, or nothing if there is only one stratum.
  [[nodiscard]] std::vector<uint8_t> list_stratum_indices(const JobContext& context, RowRange shard) const;

  [[nodiscard]] CellKeyHistogram create_histogram(const JobContext& context) const;
  // Returns the consumer that adds the rows of `shard` that pass the filter to `histogram`, which must outlive it.
  [[nodiscard]] CellKeyConsumer create_key_counter(const JobContext& context, RowRange shard,
                                                   CellKeyHistogram& histogram) const;
  // Returns those of the `bins` of a histogram that have rows of the stratum, with only its class counts.
  [[nodiscard]] std::vector<KeyBin> select_stratum_bins(std::span<const KeyBin> bins, size_t stratum_index) const;
};

// Returns the counters of the first confounded grouping of the `bins` of one stratum: their ranges, and then the bins
// themselves. Skips a grouping with more than `max_group_count` groups. Returns nothing if none is confounded.
std::vector<std::vector<uint64_t>> find_confounded_grouping(const std::vector<KeyBin>& bins,
                                                            const Rational& design_effect,
                                                            size_t max_group_count = SIZE_MAX);

}  // namespace exactsplit
