#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "blocks/block_directory.h"
#include "common/bytes.h"
#include "common/worker_identity.h"
#include "input/io/input_storage.h"

namespace exactsplit {

class BlockStore;
class InventoryService;
class JobStore;
class ObjectRelay;
class PeerClient;
class Store;
class Transport;
class WorkerDirectory;
struct JobRecord;
struct Timeline;

struct EngineOptions {
  WorkerIdentity identity;
  uint32_t thread_count = 1;
  uint64_t memory_limit = 0;
  uint64_t disk_limit = 0;
  std::filesystem::path cache_directory;
  InputStorage storage;
  uint32_t reduction_radix = 32;
  std::chrono::milliseconds failure_timeout{3000};
  BlockOwner block_owner;
  uint64_t page_cache_bytes = 0;  // See BlockStoreOptions.
  bool is_temporary = false;
};

// The services must outlive the engine.
struct EngineServices {
  Store& store;
  JobStore& job_store;
  WorkerDirectory& worker_directory;
  ObjectRelay& object_relay;
  InventoryService& inventory_service;
  Transport& transport;
  const PeerClient& peer_client;
};

// The whole JobProgress::detail of a job without a plan whose last poll has found busy workers.
inline constexpr const char* kBusyWorkersDetail = "other jobs use the workers' memory";

struct JobProgress {
  std::string state;                            // "queued", "running" or "waiting".
  std::string phase;                            // "inventory", "planning", a step's phase, or "save".
  std::string detail;                           // Why the job is queued or waiting, with the unreachable rows.
  ErrorCause cause = ErrorCause::kUnspecified;  // Of the error in `detail`.
  double fraction = 0;
  uint64_t step_index = 0;
  uint64_t finished_tile_count = 0;
  uint64_t tile_count = 0;
  uint64_t activity_count = 0;  // Grows while any member completes tasks. Restarts with each step and epoch.
  uint64_t epoch = 0;
  uint64_t worker_count = 0;
  uint64_t row_count = 0;
  uint64_t queue_position = 0;              // From 1 while the job waits for busy workers.
  double seconds_left = 0;                  // An estimate of the time until the job ends, or 0.
  bool has_read_failure = false;            // This worker has failed to read some rows. Not sent to other workers.
  bool needs_self_check = false;            // This worker is stalled, or the store calls of its proposal or save fail.
  std::shared_ptr<const JobRecord> record;  // Null until this worker has loaded it. Not sent to other workers.
};

struct EngineStatistics {
  uint64_t active_job_count = 0;
  uint64_t adopted_plan_count = 0;
  uint64_t cache_memory_bytes = 0;
  uint64_t cache_disk_bytes = 0;
  double task_seconds = 0;
};

// Runs this worker's part of every job: it connects the protocol to the thread pool, the transport and the store, and
// adopts unfinished jobs that no live worker runs. Thread-safe.
class JobEngine {
 public:
  JobEngine(EngineOptions options, EngineServices services);
  ~JobEngine();

  // Starts a job whose record this worker has made durable. Does nothing if the job already runs here.
  // `is_new` means that the store did not have the record before.
  void start_job(const std::string& job_id, uint64_t record_checksum, bool is_new);

  // Stops the job on all members, or else on its acceptor. Call it after storing an outcome, such as a cancellation.
  void stop_job(const JobRecord& record);

  // Returns nothing unless this worker plans the job or is a member of its plan.
  [[nodiscard]] std::optional<JobProgress> get_progress(const std::string& job_id) const;

  // Returns an empty timeline unless this worker is a member of the job, or has been one recently.
  [[nodiscard]] Timeline get_timeline(const std::string& job_id, uint64_t record_checksum) const;

  // Reads the job's latest plan from the store and returns its members, the root first.
  [[nodiscard]] std::vector<WorkerIdentity> load_members(const JobRecord& record) const;

  // Returns the other workers among those members. For a job without a plan, it returns those among the holder of its
  // inventory's claim and its acceptor, in that order, which a listing of up to `max_listing_age` has.
  [[nodiscard]] std::vector<WorkerIdentity> load_responsible_peers(const JobRecord& record,
                                                                   std::chrono::milliseconds max_listing_age) const;

  // Blocks until get_progress(job_id) would return nothing, or for `timeout`.
  void wait_for_job(const std::string& job_id, std::chrono::milliseconds timeout) const;

  // Declines new jobs, asks for plans without this worker, and returns when it is in no plan, or after `timeout`.
  void drain_jobs(std::chrono::milliseconds timeout);

  [[nodiscard]] EngineStatistics get_statistics() const;

  [[nodiscard]] BlockStore& get_block_store();

  // Returns null if the memory is not free now. Destroy the result before the engine.
  [[nodiscard]] std::shared_ptr<void> try_reserve_request_memory(uint64_t size_bytes);

  // Returns whether the jobs that wait on this worker leave no memory for another large record.
  [[nodiscard]] bool is_queue_full() const;

  // The transport's callbacks. `is_terminated` means that the peer's incarnation no longer listens at its address.
  void handle_frame(const WorkerIdentity& sender, ByteView header, Bytes payload);
  void handle_connection_failure(const WorkerIdentity& peer, bool is_terminated, const std::string& error);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace exactsplit
