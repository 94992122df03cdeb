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

  // Returns the index of the range of each row of `shard`. That of a row that `classes` mark as filtered is
  // unspecified. Throws as Dataset's reads do.
  [[nodiscard]] std::vector<uint8_t> list_row_ranges(const JobContext& context, RowRange shard,
                                                     std::span<const uint8_t> classes) const;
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
  // Returns up to four labels that a record of the amount may reveal. A row is positive in the ranges
  // with an odd index. They tell whether its amount is above the median, the most frequent one, one of the frequent
  // ones, and above all of those. A profit has a frequent amount for each treatment, the negative of its cost.
  [[nodiscard]] std::vector<AmountRanges> list_labels(size_t treatment_count) const;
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
