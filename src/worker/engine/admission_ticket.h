#pragma once

#include <optional>

#include "worker/engine/memory_budget.h"

namespace exactsplit {

// One job's admission to one worker. Destruction releases it. Not thread-safe.
class AdmissionTicket {
 public:
  // `budget` and `cache` must outlive the ticket.
  AdmissionTicket(MemoryBudget& budget, JobCache& cache) : budget_(budget), cache_(cache) {}

  // Reserves the job's memory, unless that is done or other jobs leave no room. A member of a plan is `is_forced`.
  void request_admission(const wire::JobSummary& job, bool is_forced) {
    if (!admission_) admission_ = budget_.admit_job(job, cache_, is_forced);
  }
  void release_admission() { admission_.reset(); }

  // Returns nothing unless the job is admitted.
  [[nodiscard]] std::optional<wire::Capacity> get_capacity() const {
    return admission_ ? std::optional(admission_->capacity) : std::nullopt;
  }

 private:
  MemoryBudget& budget_;
  JobCache& cache_;
  std::optional<JobAdmission> admission_;
};

}  // namespace exactsplit
