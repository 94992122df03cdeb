#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "common/stopwatch.h"
#include "store/object_reader.h"
#include "worker/job_store/job_record.h"
#include "worker/job_store/job_reservation.h"
#include "worker/runtime/lru_cache.h"
#include "worker/runtime/periodic_task.h"

namespace exactsplit {

class ObjectRelay;
class Store;
struct IndexEntry;
struct JobBatch;

inline const std::string kOutcomePrefix = "outcomes/";
inline const std::string kJobPrefix = "jobs/";

// Returns the prefix of the markers "JOB_ID,SAVE_ID". A save stores one before it checks the objects of its bundle.
std::string get_save_prefix();

// Returns "jobs/<job_id>/", under which a job keeps its inventory pin, plans/, steps/ and crashes/.
std::string get_job_prefix(const std::string& job_id);

// Returns the key of the object that holds the digest of the job's inventory.
std::string get_pin_key(const JobRecord& record);
std::string get_pin_key_of_release_0_2_0(const JobRecord& record);

// Returns the key of an empty object that releases 0.5 and 0.6 take for a crash record, and cannot read.
std::string get_version_marker_key(const std::string& job_id, uint64_t record_checksum);

using RecordsById = std::map<std::string, std::shared_ptr<const JobRecord>>;

// What a save already knows about the retained copies of its manifest and its inventory.
struct BundleCopies {
  std::optional<VerifiedObject> manifest;  // As for retain_content_object.
  bool are_stored = false;                 // try_retain_small_content has just returned true for both.
};

// The durable state of jobs: records, outcomes and one pool's index of unfinished jobs. Every answer comes from
// the store, which may have been restored from a backup since the last call.
// Thread-safe. Methods block on the store and throw kUnavailable if it is unreachable; all are safe to retry.
class JobStore {
 public:
  // `store` and `object_relay` must outlive the JobStore. Listings take a small part of `memory_limit`.
  JobStore(Store& store, ObjectRelay& object_relay, const std::string& pool_id, uint64_t memory_limit = UINT64_MAX);

  [[nodiscard]] const std::string& get_pool_id() const { return pool_id_; }

  // The result of a submission's first round trip. It counts toward the pool's limit until it is destroyed.
  struct Submission {
    std::unique_ptr<JobReservation> reservation;
    bool has_record;  // May be false during an outage.
    Stopwatch age;
  };

  // Lets a caller that must look for a repetition before it validates `record` share that round trip with submit_job.
  Submission begin_submission(const JobRecord& record);

  // Makes the record and its index entry durable. Returns false if the same request was submitted before. Throws
  // kRefused if record.id belongs to a different request, and kUnavailable if the pool has kMaxUnfinishedJobCount
  // other unfinished jobs. Neither error creates a job. Calls `start_job` as soon as a new job is indexed.
  bool submit_job(const JobRecord& record, const std::function<void()>& start_job = {}, Submission submission = {});

  // Takes one round trip, but may miss a record during an outage.
  bool probe_record(const std::string& job_id);

  // Like submit_job for a request that was submitted before. Returns false, without any effect, if record.id is new.
  bool repeat_submission(const JobRecord& record);

  // Does what the submission of the `stored` record omitted if its acceptor died.
  void complete_submission(const JobRecord& stored);

  // Reads the record from the store. Returns null for an unknown job. See JobRecord::omitted_policy_bytes.
  std::shared_ptr<const JobRecord> load_record(const std::string& job_id,
                                               RecordContent content = RecordContent::kComplete,
                                               uint64_t max_policy_bytes = UINT64_MAX);

  // Returns the record that has `checksum` from a cache, `upstream` or the store, or null if none has it.
  std::shared_ptr<const JobRecord> fetch_record(const std::string& job_id, uint64_t checksum,
                                                const std::optional<WorkerIdentity>& upstream);

  // Stores `outcome` with one put-if-absent and returns the job's durable outcome, which may be an earlier one. If
  // `outcome` names a manifest, the caller has stored that and the inventory as content objects. Throws
  // kUnavailable if a restore has removed them since. Calls schedule_cleanup.
  //
  // For an outcome that rests on the store's content, `check_store` checks that content, and may throw. The outcome
  // then has no effect in a store that a restore has put in place after that call.
  std::shared_ptr<const Outcome> save_outcome(const JobRecord& record, Outcome outcome, const BundleCopies& copies = {},
                                              const std::function<void()>& check_store = {});

  // Returns the durable outcome, or null if the job has none. See Outcome::large_object.
  std::shared_ptr<const Outcome> load_outcome(const JobRecord& record);

  // Puts the job's missing entries of owner_index.h. A backup lacks them if it copied that index before the job.
  void restore_owner_entries(const JobRecord& record, const Outcome& outcome);

  // Returns the job's durable outcome if this JobStore has put it since `start_time`, or else null. A request that
  // began at `start_time` may show it without reading it back. Does not block.
  std::shared_ptr<const Outcome> find_own_outcome(const JobRecord& record,
                                                  std::chrono::steady_clock::time_point start_time);

  // Cheaper than load_outcome for an unfinished job, because it runs no marker check. Never show its answer to a
  // client.
  bool has_outcome(const JobRecord& record);

  // Replaces the outcomes under `job_id`, which must have ended, with tombstones. Their keys stay occupied, so no
  // release can store another outcome. Release 0.5 cannot read them, so it neither runs the job nor accepts its request
  // id. Returns the size of the replaced objects, and with `is_dry_run` does nothing else.
  uint64_t remove_outcome(const std::string& job_id, bool is_dry_run);

  bool has_tombstone(const std::string& job_id);

  // Returns the ids of the `limit` jobs of all pools with the latest submission_time_ms, the latest first. Calls run
  // one at a time.
  // `records` receives some of their records, without documents.
  std::vector<std::string> list_jobs(size_t limit, RecordsById* records = nullptr);

  // Returns `describe` of the durable outcome of each of `job_ids`, with three requests a job and one barrier for all.
  // An element is empty unless the job has a small record and a small first outcome, and nothing fails.
  std::vector<Bytes> describe_finished_jobs(std::span<const std::string> job_ids, const RecordsById& records,
                                            const std::function<Bytes(const JobRecord&, const Outcome&)>& describe);

  // Returns the ids of the pool's jobs that have a record and no outcome, the oldest first. Costs one listing and two
  // lookups for each entry. Omits entries whose lookups fail. Schedules the cleanup of entries whose job has an
  // outcome. Some calls also start rebuild_index in the background.
  std::vector<std::string> list_unfinished_jobs();

  // Calls `read_job` for each index below `job_count`, concurrently within a batch, and then `process_job` for the
  // batch in order. A batch holds a 16th of the jobs, or fewer while the store throttles requests.
  void scan_in_batches(size_t job_count, const std::function<void(size_t)>& read_job,
                       const std::function<void(size_t)>& process_job) const;

  // Restores the index entries of the pool's records that have no outcome, and schedules the cleanup of jobs that
  // have checkpoints. Lists all records, outcomes and objects of jobs. Returns the number of records. Not to be called
  // concurrently.
  size_t rebuild_index();

  // Restores the entry of one unfinished job, in the index of the pool that accepted it, if the record names that.
  void restore_index_entry(const JobRecord& record);

  // As load_record, but restores a record that a live backup has missed from the pool's index.
  std::shared_ptr<const JobRecord> load_or_restore_record(const std::string& job_id, RecordContent content);

  // Returns record.job_document with the reading rules of the release that accepted the job, and its input_prefixes.
  nlohmann::json complete_job_document(const JobRecord& record);

  // Removes the steps/ objects and the index entry of a job that has an outcome, and the steps/ objects of one that has
  // no record, in the background. Does not block.
  void schedule_cleanup(const std::string& job_id);

  // Returns the number of outcomes in `state` that this JobStore has stored.
  [[nodiscard]] uint64_t get_saved_count(OutcomeState state) const { return saved_counts_[static_cast<size_t>(state)]; }

 private:
  struct JobSearch {
    uint64_t number = 0;
    size_t limit = 0;
    std::vector<std::string> job_ids;
  };

  struct OwnSave {
    std::chrono::steady_clock::time_point put_time;
    std::weak_ptr<const Outcome> outcome;
  };

  // A SubmissionTimeReader.
  std::optional<int64_t> read_submission_time(const std::string& job_id);
  // These return null if the record is absent or unreadable. The second may also do so otherwise.
  std::shared_ptr<const JobRecord> read_listed_record(const std::string& job_id);
  std::shared_ptr<const JobRecord> probe_small_record(const std::string& job_id);
  // Calls rebuild_index, unless a hint shows that a worker of the pool has done so recently.
  void rebuild_index_if_due();
  // Copies the entry to the job's record if that is absent. Returns false if the entry is gone.
  bool restore_record(const IndexEntry& entry);
  // Returns the submission time of the entry's job, or nothing if this pool must not run the job.
  std::optional<int64_t> check_index_entry(const IndexEntry& entry);
  bool is_entry_of(const IndexEntry& entry, const JobRecord& record);
  // Copies the stored record to `pool_id`'s index, unless another record has replaced it.
  void put_index_entry(const std::string& pool_id, const JobRecord& record);
  void check_request_id_is_usable(const JobRecord& record);
  std::shared_ptr<const Outcome> read_outcome(const std::string& key);
  // Requires large_object_mutex_.
  std::shared_ptr<const Outcome> read_large_outcome(const std::string& key, uint64_t object_size);
  // Returns the job's outcome, or null. Sets `key` to its key, or else to the key that the outcome must get.
  std::shared_ptr<const Outcome> find_outcome(const JobRecord& record, std::string& key);
  // Stores the marker of `outcome`. Call it after retaining the objects of the job's bundle.
  void put_save_marker(const JobRecord& record, Outcome& outcome);
  void check_bundle_copies(const JobRecord& record, const Outcome& outcome);
  bool is_save_complete(const JobRecord& record, const Outcome& outcome);
  // Of the jobs in `batch` that have an object at their first outcome key and no save marker, returns those whose
  // object is no outcome in effect. Checks at most `limit` that earlier calls have not, the latest first.
  std::vector<std::string> find_ineffective_outcomes(JobBatch batch, size_t limit);
  void rebuild_index_entries(JobBatch batch, size_t max_checked_outcome_count);
  void schedule_checkpoint_cleanup();
  void clean_up_job(const std::string& job_id);
  void clean_up_jobs();
  // Large objects are read one at a time and are not cached, so their memory does not grow with the number of callers.
  std::unique_lock<std::mutex> lock_if_large(uint64_t object_size);
  void record_object_size(const std::string& key, uint64_t object_size);

  Store& store_;
  ObjectRelay& object_relay_;
  const std::string pool_id_;
  const size_t max_batch_size_;
  LruCache<Outcome> outcomes_;  // Known to be durable. The key is the SHA-256 of the stored bytes.
  // The keys of records and outcomes that are known to be small. Reading them needs no request for their size.
  LruCache<std::monostate> small_keys_;
  LruCache<OwnSave> own_saves_;  // By job id.
  std::array<std::atomic<uint64_t>, 4> saved_counts_{};
  std::mutex large_object_mutex_;
  std::timed_mutex listing_mutex_;
  std::atomic<uint64_t> search_count_ = 0;
  JobSearch last_search_;  // Guarded by listing_mutex_.
  std::mutex cleanup_mutex_;
  std::set<std::string> cleanup_job_ids_;
  std::atomic<int64_t> scans_until_rebuild_;
  // The checksums of the job ids that find_ineffective_outcomes need not check again. Only rebuild_index uses it.
  std::vector<uint64_t> checked_job_checksums_;
  // Declared last, so that they stop first.
  PeriodicTask cleanup_task_;
  PeriodicTask rebuild_task_;
};

}  // namespace exactsplit
