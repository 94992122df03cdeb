#pragma once

#include <memory>
#include <optional>

#include "jobs/checks/checked_columns.h"
#include "jobs/freeze/freezer.h"
#include "jobs/freeze/frozen_columns.h"
#include "jobs/validation/strata_step.h"
#include "jobs/validation/validation_step.h"
#include "step/job_context.h"
#include "step/staged_program.h"

namespace exactsplit {

// Validates the input, and freezes a manifest unless the job cites one. Its result is the digest of the stored
// manifest and a newline.
class FreezeProgram final : public StagedProgram {
 public:
  // `progress_end` is the fraction of the job that these stages take.
  FreezeProgram(JobContext context, double progress_end, FrozenColumnCallback on_frozen_column);

  JobOutput build_output() override;

  [[nodiscard]] const JobContext& get_context() const { return context_; }
  // These three are available after the last step.
  [[nodiscard]] const RowTotals& get_totals() const { return totals_; }
  [[nodiscard]] const StratumCounts& get_stratum_counts() const { return stratum_counts_; }
  [[nodiscard]] const Manifest& get_manifest() const { return *manifest_; }

 private:
  void add_subject_stage();
  // A stage without a step. It follows the validation, which overlaps with the manifest's transfer.
  void check_undeclared_categories() const;
  std::unique_ptr<Step> load_cited_manifest();
  std::unique_ptr<Step> create_lookup_step();
  std::unique_ptr<Step> create_freeze_step(double progress_end);

  JobContext context_;
  RowTotals totals_;
  StratumCounts stratum_counts_;
  std::optional<CheckedColumns> checked_columns_;
  std::optional<FrozenColumns> frozen_columns_;
  std::optional<Freezer> freezer_;
  std::shared_ptr<const Manifest> manifest_;
};

}  // namespace exactsplit
