#pragma once

#include <functional>
#include <memory>

#include "jobs/freeze/shard_values.h"
#include "step/job_context.h"
#include "step/step.h"

namespace exactsplit {

struct ManifestColumn;

// Called, concurrently and possibly repeatedly, for each shard whose values are still in memory when a column's final
// edges are known. The callee can then bin the column without decoding it again. `values` has one element for each row.
// Those of filtered rows are unspecified.
using FrozenColumnCallback = std::function<void(RowRange shard, const ManifestColumn& column, NumericValueSpan values)>;

// The steps that compute the exact bin edges of the job's feature and score columns. A JobProgram runs them after its
// validation step. create_step and apply_decision have the contracts of JobProgram.
class Freezer {
 public:
  // `context` must outlive the freezer. `on_frozen_column` may be empty.
  Freezer(const JobContext& context, FrozenColumnCallback on_frozen_column);
  ~Freezer();

  // Returns the next step, or null after the last. The layouts have the phase "freeze", and their progress runs from
  // `progress_begin` to `progress_end` over all steps.
  std::unique_ptr<Step> create_step(double progress_begin, double progress_end);

  void apply_decision(const ResultEntries& decision);

  // Returns the manifest, which is not yet stored. Call it once, after create_step has returned null.
  Manifest take_manifest();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace exactsplit
