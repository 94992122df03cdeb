#include "worker/job_store/job_batch.h"

#include <algorithm>

#include "store/store.h"

namespace exactsplit {

ListedJob* JobBatch::find_job(std::string_view job_id) {
  const auto job = std::ranges::lower_bound(jobs, job_id, {}, &ListedJob::get_id);
  return job != jobs.end() && job->get_id() == job_id ? &*job : nullptr;
}

void visit_job_batches(Store& store, size_t max_batch_size, const std::function<void(JobBatch&)>& visit_batch) {
  std::string last_visited_id;
  for (bool has_more_jobs = true; std::exchange(has_more_jobs, false);) {
    JobBatch batch;
    std::deque<ListedJob>& jobs = batch.jobs;  // A max-heap of the least ids, until it is sorted.
    store.visit_entries(kRecordPrefix, /*is_probe=*/false, [&](const StoreEntry& entry) {
      const std::string_view job_id = std::string_view(entry.key).substr(kRecordPrefix.size());
      if (!is_job_id(job_id)) return;
      ++batch.total_job_count;
      if (job_id <= last_visited_id) return;
      jobs.push_back({.time_ms = entry.modification_time.time_since_epoch() / std::chrono::milliseconds(1)});
      std::ranges::copy(job_id, jobs.back().id.begin());
      std::ranges::push_heap(jobs, {}, &ListedJob::get_id);
      if (jobs.size() <= max_batch_size) return;
      std::ranges::pop_heap(jobs, {}, &ListedJob::get_id);
      jobs.pop_back();
      has_more_jobs = true;
    });
    std::ranges::sort(jobs, {}, &ListedJob::get_id);
    jobs.erase(std::ranges::unique(jobs, {}, &ListedJob::get_id).begin(), jobs.end());
    if (has_more_jobs) last_visited_id = jobs.back().get_id();
    visit_batch(batch);
  }
}

void keep_latest_jobs(std::deque<ListedJob>& jobs, size_t limit) {
  std::ranges::sort(jobs, std::greater(), [](const ListedJob& job) { return std::pair(job.time_ms, job.get_id()); });
  jobs.resize(std::min(jobs.size(), limit));
}

}  // namespace exactsplit
