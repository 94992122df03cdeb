#pragma once

#include <memory>
#include <vector>

#include "jobs/checks/column_scan_step.h"
#include "jobs/validation/strata_step.h"

namespace exactsplit {

// The steps that check the treatment.check_columns of a training job for confounding and for dependent rows. It has the
// contracts of JobProgram.
class CheckedColumns {
 public:
  // Follows the validation of the rows, whose counts are `stratum_counts`. `context` must outlive this object. Throws
  // as check_outcome_filter does.
  CheckedColumns(const JobContext& context, const StratumCounts& stratum_counts);

  [[nodiscard]] std::unique_ptr<Step> create_step(double progress);
  // Throws kRefused if a column fails.
  void apply_decision(const ResultEntries& decision);

 private:
  enum class Stage : uint8_t { kScan, kWeights, kDone };

  void check_scan_decision(const ResultEntries& decision);

  const JobContext& context_;
  ColumnScan scan_;
  Stage stage_ = Stage::kScan;
};

}  // namespace exactsplit
