#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "jobs/inspect/cell_keys.h"
#include "scoring/randomization/outcome_levels.h"
#include "step/job_context.h"
#include "step/summary_step.h"

// The distribution of an outcome's amounts, from which the checks get a few ranges of values. No range depends on where
// 0 lies. See journal/outcome-levels.md. Thread-safe.
namespace exactsplit {

// Consecutive ranges of amounts.
struct AmountRanges {
  std::vector<CellKey> edges;  // The first key of each range but the first.

  // Returns the index of the range of each row of `shard`. That of a filtered row is unspecified. Follows the
  // validation step, and throws as Dataset's reads do.
  [[nodiscard]] std::vector<uint8_t> list_row_ranges(const JobContext& context, RowRange shard) const;
};

class AmountDistribution {
 public:
  // Returns the step that counts the amounts, or null if the job has no outcome. It follows the validation step.
  // `context` must outlive it.
  static std::unique_ptr<Step> create_step(const JobContext& context, double progress);

  // Takes the decision of that step.
  explicit AmountDistribution(const ResultEntries& decision);

  // Returns at most `range_count` ranges. The cuts alternate between the one that explains the most variance of the
  // rows' ranks, which is the first, and of their amounts. So neither frequent nor large amounts get all ranges.
  [[nodiscard]] AmountRanges select_ranges(size_t range_count) const;
  // Returns three ranges, of which the second has the most frequent amount and those next to it.
  [[nodiscard]] AmountRanges isolate_mode() const;
  // Returns one level for each of the `ranges` from select_ranges, whose value is linear in the range's mean amount.
  [[nodiscard]] OutcomeLevels compute_levels(const AmountRanges& ranges) const;

 private:
  struct Bin {
    CellKey first_key = 0;
    double row_count = 0;
    double mean_amount = 0;  // Above that of the first bin, and winsorized.
    double mean_rank = 0;
  };

  std::vector<Bin> bins_;
};

}  // namespace exactsplit
