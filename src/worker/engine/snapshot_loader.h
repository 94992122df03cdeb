#pragma once

#include <atomic>
#include <chrono>
#include <future>
#include <mutex>
#include <optional>
#include <vector>

#include "protocol/core/actions.h"
#include "worker/engine/dataset_loader.h"
#include "worker/engine/recovery_store.h"

namespace exactsplit {

struct CrashHistory;

// Reads what a proposer needs to plan one job, and refuses the job if its input crashes workers. Methods block, and
// throw as the store does. Thread-safe.
class SnapshotLoader {
 public:
  // All arguments must outlive this object.
  SnapshotLoader(EngineResources& resources, JobDefinition& definition, FileListRunner& file_list_runner,
                 DatasetLoader& dataset_loader, JobCache& cache, TaskQueue& task_queue)
      : resources_(resources),
        definition_(definition),
        file_list_runner_(file_list_runner),
        dataset_loader_(dataset_loader),
        cache_(cache),
        task_queue_(task_queue) {}

  // Binds the record that this worker has just stored. The next snapshot skips the reads that would find nothing: if
  // another worker was faster after all, its pin and its plan win the puts. Does not block.
  void bind_new_record(uint64_t record_checksum) { is_new_job_ = definition_.bind_record(record_checksum); }

  // Pins the inventory if the job has no plan. Throws kRefused if the same rows have crashed two readers.
  StoreSnapshot load_snapshot(const LoadStoreSnapshot& request);
  // Calls RecoveryStore::store_plan, unless the crashes since that snapshot refuse the job.
  PlanPointer store_plan(const PlanPointer& plan);

  [[nodiscard]] RecoveryStore get_recovery_store() const {
    return {resources_.services.store, definition_.get_job_id(), definition_.get_record_checksum()};
  }

 private:
  // Runs an `attempt` that may build the job's inventory, so that its progress and a crash in it are recorded.
  void run_inventory_attempt(bool is_new_job, const std::function<void(TaskRunner&, FileListMemory&)>& attempt);
  // Throws kRefused if a file has crashed its inspectors, and kUnavailable while another worker should try first.
  void check_inventory_crashes();
  // Throws kRefused if `crashes` show that some rows cannot be read.
  CrashHistory check_row_crashes(const std::vector<wire::CrashRecord>& crashes, const wire::JobSummary& job,
                                 const std::vector<WorkerIdentity>& workers);
  // Returns nothing if the job gets an outcome while another worker takes its inventory.
  std::optional<wire::JobSummary> summarize_job(bool is_new_job);
  wire::JobSummary create_summary(const std::shared_ptr<const Inventory>& inventory);
  std::shared_ptr<const std::vector<uint64_t>> find_stripe_bounds();
  // Adds what planning needs to `snapshot`. Its latest_plan, if there is one, is set.
  void complete_snapshot(const LoadStoreSnapshot& request, bool is_new_job,
                         const std::shared_future<std::vector<WorkerIdentity>>& workers, StoreSnapshot& snapshot);

  EngineResources& resources_;
  JobDefinition& definition_;
  FileListRunner& file_list_runner_;
  DatasetLoader& dataset_loader_;
  JobCache& cache_;
  TaskQueue& task_queue_;
  std::atomic<bool> is_new_job_ = false;
  std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::optional<wire::JobSummary> summary_;
  std::shared_ptr<const std::vector<uint64_t>> stripe_bounds_;
  std::optional<wire::MemoryRefusal> snapshot_refusal_;  // This worker cannot plan the job.
  // When inventory crashes first implicated this worker.
  std::optional<std::chrono::steady_clock::time_point> suspicion_time_;
};

}  // namespace exactsplit
