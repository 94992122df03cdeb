#pragma once

#include <array>
#include <deque>
#include <functional>
#include <string_view>

#include "worker/job_store/job_record.h"

namespace exactsplit {

class Store;

// What the listings of a store show about one job.
struct ListedJob {
  std::array<char, kJobIdSize> id{};
  int64_t time_ms = 0;  // The record's modification time, until a submission time replaces it.
  uint32_t cached_time_count = 0;
  bool is_indexed = false;
  bool has_outcome_object = false;
  bool has_save_marker = false;

  [[nodiscard]] std::string_view get_id() const { return {id.data(), id.size()}; }
};

// The jobs in one range of ids.
struct JobBatch {
  std::deque<ListedJob> jobs;  // Sorted by id.
  size_t total_job_count = 0;  // Of the store.

  // Returns null if the batch lacks `job_id`.
  ListedJob* find_job(std::string_view job_id);
};

// Passes each job that has a record to `visit_batch` once, in batches of at most `max_batch_size`. Lists the records
// for each batch.
void visit_job_batches(Store& store, size_t max_batch_size, const std::function<void(JobBatch&)>& visit_batch);

// Keeps the `limit` latest of `jobs`, the latest first.
void keep_latest_jobs(std::deque<ListedJob>& jobs, size_t limit);

}  // namespace exactsplit
