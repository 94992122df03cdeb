#pragma once

#include <memory>
#include <vector>

#include "jobs/checks/cell_tally.h"
#include "jobs/checks/column_findings.h"
#include "jobs/inspect/amount_distribution.h"
#include "scoring/randomization/joint_check.h"
#include "step/counter_step.h"

namespace exactsplit {

// What the scan step yields for one column.
struct ColumnResults {
  Bytes findings;  // Encoded ColumnFindings.
  Bytes effects;   // The result of summarize_column_effects.
};

// The input of the checks that a job applies to each column. No check depends on a column's name.
struct ColumnScan {
  ColumnCheck check;          // All checked columns.
  size_t required_count = 0;  // The first of them, which are features or scores, and so cannot be excluded.
  size_t named_count = 0;     // Those and the next ones, which are filter columns or treatment.check_columns.
  Counters totals;            // The evaluated rows by stratum and class, and after the level steps by row code.
  bool is_training = false;   // The groupings are then those of the specification.
  // Set if its filter is the policy's, and selects rows of the input, but none of the evaluated rows.
  std::optional<JobContext> training_context;
  std::string rows_digest;  // Set by identify_rows.

  std::optional<AmountRanges> amount_ranges;  // Of check.levels. Only with an outcome.
  bool has_level_totals = false;
  double mean_propensity = 0;  // Positive once it is computed. Only with propensities.

  // An outcome needs two steps that set its levels and `totals`, and propensities one for their mean. They follow the
  // setting of the members above.
  [[nodiscard]] bool needs_level_step(const JobContext& context) const;
  // Returns null if none is left. `context` and this object must outlive the step.
  [[nodiscard]] std::unique_ptr<Step> create_level_step(const JobContext& context, double progress) const;
  void apply_level_decision(const JobContext& context, const ResultEntries& decision);

  [[nodiscard]] LevelTotals get_level_totals() const {
    return {totals, totals.size() / (check.strata.size() * check.levels.get_level_count()), check.levels};
  }

  // Call it once the other members are set.
  void identify_rows(const JobContext& context);
  // Returns a digest of everything that decides the checks of one column.
  [[nodiscard]] std::string identify_column(const JobContext& context, size_t column_index) const;

  // Returns each row's code of a RowCodeLayout. `has_training_rows` requires training_context.
  [[nodiscard]] std::shared_ptr<const std::vector<uint16_t>> get_row_codes(const JobContext& context, RowRange shard,
                                                                           bool has_training_rows) const;

  // Returns each row's w. Requires a job with weights.
  static std::shared_ptr<const std::vector<uint32_t>> get_row_weights(const JobContext& context, RowRange shard);

  // A worker keeps the results of each column that is not confounded, so that later jobs on these rows do not read it.
  // `results` are those of the scan step, and the column must have passed the byte step too.
  void keep_passed_column(const JobContext& context, size_t column_index, ColumnResults results) const;
  [[nodiscard]] std::shared_ptr<const ColumnResults> find_passed_column(const JobContext& context,
                                                                        size_t column_index) const;
};

// Appends the column's cells in `shard` to `tally`, which has the codes of these rows. Throws as Dataset's reads do.
void tally_shard(const JobContext& context, const std::string& column_name, RowRange shard, CellTally& tally);

// Returns the step that reads each column once, or null if there is none. It checks the column's value bins for
// confounding, and a sample of its values for dependent rows. The references must outlive the step.
std::unique_ptr<Step> create_column_scan_step(const JobContext& context, const ColumnScan& scan,
                                              ProgressRange progress);

// Returns the results of each of check.column_names.
std::vector<ColumnResults> read_column_scan_decision(const ResultEntries& decision);

ColumnFindings decode_findings(ByteView bytes);

}  // namespace exactsplit
