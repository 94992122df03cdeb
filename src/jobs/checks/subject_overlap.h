#pragma once

#include <memory>
#include <optional>

#include "jobs/inspect/distinct_sample.h"
#include "step/job_context.h"

namespace exactsplit {

// The two steps that look for an evaluation's declared subjects among the training rows of the same input. The first
// samples the evaluated subjects, and the second counts their training rows. It has the contracts of JobProgram.
class SubjectOverlap {
 public:
  // The job of `context` has a subject column, and that of `training_context` the policy's filter. Both must outlive
  // this object.
  SubjectOverlap(const JobContext& context, const JobContext& training_context)
      : context_(context), training_context_(training_context) {}

  [[nodiscard]] std::unique_ptr<Step> create_step(double progress) const;
  // Throws kRefused if a sampled subject has a training row, whatever its treatments and outcomes are.
  void apply_decision(const ResultEntries& decision);

 private:
  const JobContext& context_;
  const JobContext& training_context_;
  std::optional<DistinctSample::Entries> subjects_;
  bool is_done_ = false;
};

}  // namespace exactsplit
