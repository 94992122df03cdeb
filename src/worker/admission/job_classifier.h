#pragma once

#include <map>
#include <memory>

#include "net/peer/transport.h"
#include "worker/admission/memory_budget.h"
#include "worker/tasks/task_pool.h"

namespace exactsplit {

// Marks the urgent jobs of this worker, and gives them the network, and threads of their own if memory allows. A job is
// urgent if no other has a higher priority, and it is far smaller than another, or has a high priority and another does
// not. Not thread-safe.
class JobClassifier {
 public:
  // The referenced objects must outlive the classifier.
  JobClassifier(TaskPool& pool, MemoryBudget& budget, Cache& cache, Transport& transport)
      : pool_(pool), budget_(budget), cache_(cache), transport_(transport) {}

  // Adds or updates the job that has `queue`. `shard_rows` is the size of its largest shard on this worker.
  void set_job(TaskQueue& queue, const wire::JobSummary& job, uint64_t shard_rows);
  void remove_job(TaskQueue& queue);

 private:
  struct ClassifiedJob {
    JobClass job_class;
    uint64_t scratch_bytes = 0;  // Of one thread.
  };

  void classify_jobs();

  TaskPool& pool_;
  MemoryBudget& budget_;
  Cache& cache_;
  Transport& transport_;
  std::map<TaskQueue*, ClassifiedJob> jobs_;
  uint64_t reserved_bytes_ = 0;  // For each thread of urgent jobs.
};

}  // namespace exactsplit
