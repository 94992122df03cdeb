#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "jobs/inspect/cell_key_histogram.h"
#include "scoring/randomization/outcome_levels.h"
#include "step/job_context.h"

namespace exactsplit {

// The number of ranges into which the confounding check merges the bins of numbers, and of times.
inline constexpr uint64_t kCheckedRangeCount = 16;
// The ranges of numbers and of times, and the missing cells.
inline constexpr size_t kMaxCoarseGroupCount = 2 * kCheckedRangeCount + 1;

// Columns that have no manifest, and whose cells may have any type. Their histograms have a counter for each stratum,
// treatment and outcome level. The methods are thread-safe.
struct ColumnCheck {
  std::vector<std::string> column_names;
  std::vector<std::optional<std::string>> strata;  // Of all rows, in byte order. One nullopt without treatment.strata.
  OutcomeLevels levels;

  // Returns the stratum index of each row of `shard`, or nothing if there is only one stratum.
  [[nodiscard]] std::vector<uint8_t> list_stratum_indices(const JobContext& context, RowRange shard) const;

  [[nodiscard]] CellKeyHistogram create_histogram(const JobContext& context) const;
  // Returns those of the `bins` of a histogram that have rows of the stratum, with only its level counts.
  [[nodiscard]] std::vector<KeyBin> select_stratum_bins(std::span<const KeyBin> bins, size_t stratum_index) const;
};

}  // namespace exactsplit
