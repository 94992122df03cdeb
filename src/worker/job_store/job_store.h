#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "worker/job_store/job_record.h"
#include "worker/lru_cache.h"
#include "worker/process/periodic_task.h"

namespace exactsplit {

class ObjectRelay;
class Store;

// Concurrent submissions can exceed this limit by their own number.
inline constexpr size_t kMaxUnfinishedJobCount = 256;

// Returns "jobs/<job_id>/", under which a job keeps its inventory pin, plans/, steps/ and crashes/.
std::string get_job_prefix(const std::string& job_id);

// A record's job_document and parameters may be large, and a status needs neither.
enum class RecordContent { kComplete, kWithoutDocuments };

// The durable state of jobs: records, outcomes and one pool's index of unfinished jobs. Every answer comes from
// the store, which may have been restored from a backup since the last call.
// Thread-safe. Methods block on the store and throw kUnavailable if it is unreachable; all are safe to retry.
class JobStore {
 public:
  // `store` and `object_relay` must outlive the JobStore.
  JobStore(Store& store, ObjectRelay& object_relay, const std::string& pool_id);

  [[nodiscard]] const std::string& get_pool_id() const { return pool_id_; }

  // Makes the record and its index entry durable, with parallel puts. Returns false if the same request was submitted
  // before. Throws kRefused if record.id belongs to a different request, and kUnavailable if the pool has
  // kMaxUnfinishedJobCount other unfinished jobs.
  bool submit_job(const JobRecord& record);

  // Reads the record from the store. Returns null for an unknown job.
  std::shared_ptr<const JobRecord> load_record(const std::string& job_id,
                                               RecordContent content = RecordContent::kComplete);

  // Returns the record that has `checksum` from a cache, `upstream` or the store, or null if none has it.
  std::shared_ptr<const JobRecord> fetch_record(const std::string& job_id, uint64_t checksum,
                                                const std::optional<WorkerIdentity>& upstream);

  // Stores `outcome` with one put-if-absent and returns the job's durable outcome, which may be an earlier one.
  // Calls schedule_cleanup.
  std::shared_ptr<const Outcome> save_outcome(const JobRecord& record, Outcome outcome);

  // Returns the durable outcome, or null if the job has none.
  std::shared_ptr<const Outcome> load_outcome(const std::string& job_id);
  // Also throws kInternal if the outcome belongs to another record with the same id. Use it to answer clients.
  std::shared_ptr<const Outcome> load_outcome(const JobRecord& record);

  // Cheaper than load_outcome because it runs no barrier and no marker check. Never show its answer to a client.
  bool has_outcome(const std::string& job_id);

  // Returns the ids of the `limit` most recently submitted jobs of all pools, the newest first.
  std::vector<std::string> list_jobs(size_t limit);

  // Returns the ids of the pool's jobs that have a record and no outcome, the oldest first. Costs one listing and two
  // lookups for each entry. Omits entries whose lookups fail. Schedules the cleanup of entries whose job has an
  // outcome.
  std::vector<std::string> list_unfinished_jobs();

  // Removes the steps/ objects and the index entry of a job that has an outcome, in the background. Does not block.
  void schedule_cleanup(const std::string& job_id);

  // Returns the number of outcomes in `state` that this JobStore has stored.
  [[nodiscard]] uint64_t get_saved_count(OutcomeState state) const { return saved_counts_[static_cast<size_t>(state)]; }

 private:
  // Completes a submission that stored only its index entry. Returns false if that entry is gone.
  bool restore_record(const std::string& job_id);
  void check_no_orphaned_outcome(const JobRecord& record);
  void clean_up_jobs();
  // Large objects are read one at a time and are not cached, so their memory does not grow with the number of callers.
  std::unique_lock<std::mutex> lock_if_large(uint64_t object_size);
  void record_object_size(const std::string& key, uint64_t object_size);

  Store& store_;
  ObjectRelay& object_relay_;
  const std::string pool_id_;
  const std::string index_prefix_;
  LruCache<Outcome> outcomes_;  // Known to be durable. The key is the SHA-256 of the stored bytes.
  // The keys of records and outcomes that are known to be small. Reading them needs no request for their size.
  LruCache<std::monostate> small_keys_;
  std::array<std::atomic<uint64_t>, 4> saved_counts_{};
  std::mutex large_object_mutex_;
  std::mutex cleanup_mutex_;
  std::set<std::string> cleanup_job_ids_;
  PeriodicTask cleanup_task_;  // Declared last, so that it stops first.
};

}  // namespace exactsplit
