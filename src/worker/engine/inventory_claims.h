#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "worker/engine/inventory_activity.h"
#include "worker/engine/job_engine.h"

namespace exactsplit {

// Lets one worker at a time take a job's inventory, because repetitions share the input's request rate and bandwidth.
// The acceptor holds claim 0. Another worker stores the next claim only while the holder makes no progress. Claims
// change only time: the job's pin decides its inventory. Methods throw as the store does. Thread-safe.
class InventoryClaims {
 public:
  struct Claim {
    uint64_t index = 0;
    Incarnation holder = 0;
  };

  // `options` must outlive this object.
  InventoryClaims(const EngineOptions& options, EngineServices services) : options_(options), services_(services) {}

  // Blocks until this worker holds the latest claim, or the inventory is pinned. Returns false if the job gets
  // an outcome first. `task_runner` throws if this worker stops the job.
  [[nodiscard]] bool wait_for_claim(const JobRecord& record, TaskRunner& task_runner);

  [[nodiscard]] Claim load_latest_claim(const JobRecord& record) const;

  // Compares the `progress` that the claim's holder reports, if any, with its earlier ones. Does not block.
  [[nodiscard]] bool is_advancing(const std::string& job_id, const Claim& claim,
                                  const std::optional<JobProgress>& progress);

  // Other workers see the attempt's progress while the result exists.
  [[nodiscard]] std::shared_ptr<InventoryActivity> begin_attempt(const std::string& job_id, TaskRunner& task_runner);

  // Returns that of this worker's attempt, or else of the holder for which it waits, or else 0. Does not block.
  [[nodiscard]] uint64_t get_activity_count(const std::string& job_id) const;

  // Forgets all other jobs.
  void retain_jobs(const std::vector<std::string>& job_ids);

 private:
  // The greatest activity count of a claim's holder, and when it last grew.
  struct Observation {
    uint64_t claim_index = 0;
    uint64_t activity_count = 0;
    std::chrono::steady_clock::time_point progress_time = std::chrono::steady_clock::now();
  };

  [[nodiscard]] bool try_store_claim(const JobRecord& record, uint64_t index) const;
  void wait_for_next_poll(TaskRunner& task_runner) const;

  const EngineOptions& options_;
  EngineServices services_;
  mutable std::mutex mutex_;  // Guards the maps. Never held during I/O.
  std::map<std::string, std::weak_ptr<const InventoryActivity>> activities_by_job_;
  std::map<std::string, Observation> observations_by_job_;
};

}  // namespace exactsplit
