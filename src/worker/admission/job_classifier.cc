#include "worker/admission/job_classifier.h"

#include <algorithm>

namespace exactsplit {

void JobClassifier::set_job(TaskQueue& queue, const wire::JobSummary& job, uint64_t shard_rows) {
  jobs_[&queue] = {
      {static_cast<JobPriority>(job.priority()), job.submitter(), count_cells(job), job.submission_time_ms()},
      compute_thread_scratch_bytes(shard_rows)};
  classify_jobs();
}

void JobClassifier::remove_job(TaskQueue& queue) {
  if (jobs_.erase(&queue) != 0) classify_jobs();
}

void JobClassifier::classify_jobs() {
  double max_cell_count = 0;
  int max_level = 0;
  bool are_all_high = true;
  for (const auto& [queue, job] : jobs_) {
    max_cell_count = std::max(max_cell_count, job.job_class.cell_count);
    max_level = std::max(max_level, get_priority_level(job.job_class.priority));
    are_all_high &= job.job_class.priority == JobPriority::kHigh;
  }
  uint64_t scratch_bytes = 0;
  for (auto& [queue, job] : jobs_) {
    JobClass& job_class = job.job_class;
    job_class.is_urgent = get_priority_level(job_class.priority) == max_level &&
                          (is_small_job(job_class.cell_count, max_cell_count) ||
                           (job_class.priority == JobPriority::kHigh && !are_all_high));
    if (job_class.is_urgent) scratch_bytes = std::max(scratch_bytes, job.scratch_bytes);
  }
  transport_.set_urgent_job(scratch_bytes != 0);
  if (scratch_bytes == 0 || scratch_bytes > reserved_bytes_) {
    const uint64_t thread_count =
        scratch_bytes == 0
            ? 0
            : std::clamp<uint64_t>(budget_.get_urgent_scratch_bytes() / scratch_bytes, 1, budget_.get_thread_count());
    std::shared_ptr<void> memory =
        thread_count == 0 ? nullptr : budget_.try_reserve_memory(thread_count * scratch_bytes, cache_);
    reserved_bytes_ = memory ? scratch_bytes : 0;
    pool_.replace_urgent_threads(std::move(memory), thread_count);
  }
  for (const auto& [queue, job] : jobs_) queue->set_class(job.job_class);
}

}  // namespace exactsplit
