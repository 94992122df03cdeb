#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "blocks/job_blocks.h"
#include "step/job_context.h"
#include "worker/engine/dataset_loader.h"
#include "worker/engine/snapshot_loader.h"

namespace exactsplit {

// Owns what one job's tasks use, and the parts that load it. Methods that load block, and throw as the store does.
// Thread-safe.
class JobLoader : public std::enable_shared_from_this<JobLoader> {
 public:
  JobLoader(EngineResources& resources, const std::string& job_id);

  [[nodiscard]] const std::string& get_job_id() const { return definition_.get_job_id(); }
  [[nodiscard]] RecoveryStore get_recovery_store() const { return snapshot_loader_.get_recovery_store(); }
  [[nodiscard]] Store& get_store() const { return resources_.services.store; }
  [[nodiscard]] const InputStorage& get_storage() const { return resources_.options.storage; }
  JobCache& get_cache() { return cache_; }
  JobBlocks& get_blocks() { return blocks_; }
  TaskQueue& get_task_queue() { return task_queue_; }
  JobDefinition& get_definition() { return definition_; }
  DatasetLoader& get_dataset_loader() { return dataset_loader_; }
  SnapshotLoader& get_snapshot_loader() { return snapshot_loader_; }

  // Starts to load the manifest in the background. The result must be destroyed before this object.
  JobContext load_context(const Plan& plan, Slot slot);

  // Returns whether the store has a manifest or inventory that an earlier load found missing, as during a restore.
  bool is_missing_object_restored() { return missing_objects_.is_any_restored(get_store()); }
  bool has_missing_object() { return !missing_objects_.is_empty(); }
  // Returns the digest of an inventory of the current input of `job_document`, without pinning it.
  std::string create_inventory(const nlohmann::json& job_document);
  // Frees the cached bytes of the cited manifest, whose memory a save needs to verify the stored ones.
  void evict_encoded_manifest();

  // The worker's lease expires if a write stays pending for several failure timeouts: renewals need no fsync, so they
  // do not show that the worker can save an outcome.
  void set_write_pending(bool is_pending);

 private:
  using ManifestLoader = decltype(JobContext::load_manifest);

  // Reserves an estimate for the cited manifest, which is loaded during the steps before the program reserves it.
  void reserve_manifest_memory(const wire::JobSummary& job);
  ManifestLoader start_manifest_load(const std::string& digest, const Upstream& upstream, uint64_t prefaulted_bytes);
  // Lets idle threads fault in the cache's pages until it has `size_bytes` of them.
  void prefault_pages(uint64_t size_bytes);
  // See PageFaultBudget::PrefaultFunction.
  std::optional<double> time_page_fault();
  // Runs `task` after the job's other tasks, unless the job has ended by then.
  void run_when_idle(std::function<void()> task);

  EngineResources& resources_;
  JobCache cache_;
  JobBlocks blocks_{cache_, &resources_.block_store};
  TaskQueue task_queue_;
  JobDefinition definition_;
  MissingObjects missing_objects_;
  FileListRunner file_list_runner_{resources_, definition_, missing_objects_};
  DatasetLoader dataset_loader_{resources_, definition_, file_list_runner_, cache_, task_queue_};
  SnapshotLoader snapshot_loader_{resources_, definition_, file_list_runner_, dataset_loader_, cache_, task_queue_};
  std::mutex write_mutex_;
  std::shared_ptr<const void> pending_write_;
};

}  // namespace exactsplit
