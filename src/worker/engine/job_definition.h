#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "model/job.h"
#include "worker/engine/engine_resources.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {

// The worker that relays stored objects to this one.
using Upstream = std::optional<WorkerIdentity>;

// One job's record and parsed job file. It advances from unbound, over bound to a record's checksum, to loaded, and
// never returns. Methods that load block, and throw as the store does. Thread-safe.
class JobDefinition {
 public:
  // `cache` and `task_queue` are the job's, and must outlive this object.
  JobDefinition(EngineResources& resources, std::string job_id, JobCache& cache, TaskQueue& task_queue);

  [[nodiscard]] const std::string& get_job_id() const { return job_id_; }
  // Returns 0 until a record is bound.
  [[nodiscard]] uint64_t get_record_checksum() const { return record_checksum_; }

  // Binds this object to one record of the job's id. Returns false if it is bound to another. 0 matches any record.
  // Does not block.
  bool bind_record(uint64_t record_checksum);
  // Returns whether the store still has that record. A restore from a backup may have removed or replaced it.
  bool is_record_stored();

  std::shared_ptr<const JobRecord> load_record(const Upstream& upstream = {});
  std::shared_ptr<const Job> load_job(const Upstream& upstream = {});
  // Both return null until the object is loaded, and do not block.
  [[nodiscard]] std::shared_ptr<const JobRecord> find_record() const;
  [[nodiscard]] std::shared_ptr<const Job> find_job() const;

  // Returns the job's largest state while its row count is unknown.
  uint64_t estimate_unpinned_state_bytes();
  // Stops counting the record among those of queued jobs.
  void release_queue_charge();

  // Compares the job's input paths with the BlockedInputMonitor's URIs, and tells the task queue, which also counts as
  // blocked while the job `awaits_late_reply`. Does not block.
  void update_blocked_uri(bool awaits_late_reply);
  // Returns the input file or path that the last update found to be blocked on this worker.
  [[nodiscard]] std::optional<std::string> get_blocked_uri() const;

 private:
  struct BlockedInput {
    std::vector<std::string> compared_uris;
    std::optional<std::string> uri;
  };

  // Returns the record that this object holds, which is `record` unless it already had one.
  std::shared_ptr<const JobRecord> keep_record(const std::shared_ptr<const JobRecord>& record);
  std::shared_ptr<const JobRecord> load_record_within_limit();

  EngineResources& resources_;
  const std::string job_id_;
  JobCache& cache_;
  TaskQueue& task_queue_;
  std::atomic<uint64_t> record_checksum_ = 0;
  mutable std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::shared_ptr<const JobRecord> record_;
  std::shared_ptr<void> queue_charge_;
  std::shared_ptr<const Job> job_;
  BlockedInput blocked_input_;
};

}  // namespace exactsplit
