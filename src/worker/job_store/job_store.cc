#include "worker/job_store/job_store.h"

#include <algorithm>
#include <future>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "common/release.h"
#include "model/json_memory.h"
#include "store/store.h"
#include "worker/process/log.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {
namespace {

constexpr uint64_t kCacheBytes = uint64_t{2} << 20;
// Of a stored record or outcome that is read concurrently with others.
constexpr uint64_t kMaxSmallObjectSize = uint64_t{128} << 10;
constexpr std::chrono::hours kIdleCleanupInterval{1};
const std::string kRecordPrefix = "records/";
const std::string kOutcomePrefix = "outcomes/";
// Precedes the job id in the index keys that release 0.3.0 wrote.
const std::string kIndexVersionPrefix = "2,";

// Returns the job ids that follow `prefix` in the keys of `entries`, the oldest object first.
std::vector<std::string> list_job_ids(std::vector<StoreEntry> entries, const std::string& prefix) {
  std::ranges::stable_sort(entries, {}, &StoreEntry::modification_time);
  std::vector<std::string> job_ids;
  std::set<std::string> listed_ids;
  for (const StoreEntry& entry : entries) {
    std::string job_id = entry.key.substr(prefix.size());
    if (job_id.starts_with(kIndexVersionPrefix)) job_id.erase(0, kIndexVersionPrefix.size());
    if (is_job_id(job_id) && listed_ids.insert(job_id).second) job_ids.push_back(std::move(job_id));
  }
  return job_ids;
}

uint64_t estimate_outcome_memory(ByteView bytes) {
  return bytes.size() + estimate_json_memory(bytes.substr(0, bytes.find('\n')));
}

void check_same_request(const JobRecord& record, const JobRecord& stored) {
  if (record.kind == stored.kind && have_same_job(record, stored) && record.parameters == stored.parameters &&
      record.worker_count == stored.worker_count) {
    return;
  }
  throw_refused(
      "cannot submit the job: request_id={} belongs to job_id={}, which has another kind, job, parameters or "
      "worker_count; use a new request id",
      quote_text(record.request_id), record.id);
}

}  // namespace

std::string get_job_prefix(const std::string& job_id) { return "jobs/" + job_id + "/"; }

JobStore::JobStore(Store& store, ObjectRelay& object_relay, const std::string& pool_id)
    : store_(store),
      object_relay_(object_relay),
      pool_id_(pool_id),
      index_prefix_("active/" + pool_id + ","),
      outcomes_(kCacheBytes),
      small_keys_(kCacheBytes / 8),
      cleanup_task_("clean up finished jobs", [this] {
        clean_up_jobs();
        return kIdleCleanupInterval;
      }) {
  cleanup_task_.start(kIdleCleanupInterval);
}

// A backup that is no snapshot can hold a job's outcome without its record.
void JobStore::check_no_orphaned_outcome(const JobRecord& record) {
  if (!has_outcome(record.id) || store_.contains(kRecordPrefix + record.id)) return;
  throw_refused(
      "cannot submit the job: request_id={} belongs to job_id={}, which has an outcome but no record in the store; use "
      "a new request id",
      quote_text(record.request_id), record.id);
}

bool JobStore::submit_job(const JobRecord& record) {
  auto orphan_check = std::async(std::launch::async, [&] { check_no_orphaned_outcome(record); });
  const size_t unfinished_count = store_.probe_prefix(index_prefix_).size();
  orphan_check.get();
  if (unfinished_count >= kMaxUnfinishedJobCount && !load_record(record.id)) {
    throw_unavailable("cannot submit the job: unfinished_job_count={}, limit={}; retry later or cancel jobs",
                      unfinished_count, kMaxUnfinishedJobCount);
  }
  // The index entry is a copy of the record, so the two puts need no order: restore_record completes a lone entry.
  const Bytes bytes = encode_job_record(record);
  auto index_put = std::async(std::launch::async, [&] { store_.put_if_absent(index_prefix_ + record.id, bytes); });
  const bool is_new = store_.put_if_absent(kRecordPrefix + record.id, bytes);
  index_put.get();
  if (is_new) {
    record_object_size(kRecordPrefix + record.id, bytes.size());
    object_relay_.cache_object(append_checksum(kRecordPrefix + record.id, compute_checksum(bytes)), bytes);
    return true;
  }
  if (has_outcome(record.id)) schedule_cleanup(record.id);
  const auto stored = load_record(record.id);
  if (!stored) throw_unavailable("cannot read the record of job_id={}, which the store reports as present", record.id);
  check_same_request(record, *stored);
  return false;
}

std::unique_lock<std::mutex> JobStore::lock_if_large(uint64_t object_size) {
  return object_size > kMaxSmallObjectSize ? std::unique_lock(large_object_mutex_) : std::unique_lock<std::mutex>();
}

void JobStore::record_object_size(const std::string& key, uint64_t object_size) {
  if (object_size <= kMaxSmallObjectSize) small_keys_.insert(key, std::make_shared<std::monostate>(), 0);
}

std::shared_ptr<const JobRecord> JobStore::load_record(const std::string& job_id, RecordContent content) {
  if (!is_job_id(job_id)) return nullptr;
  const std::string key = kRecordPrefix + job_id;
  const std::optional<uint64_t> size = small_keys_.find(key) ? kMaxSmallObjectSize : store_.get_size(key);
  if (!size) return nullptr;
  record_object_size(key, *size);
  const auto lock = lock_if_large(*size);
  const std::optional<Bytes> bytes = store_.get_without_barrier(key);
  if (!bytes) return nullptr;
  auto record = std::make_shared<JobRecord>(decode_job_record(*bytes));
  if (content == RecordContent::kWithoutDocuments) record->job_document = record->parameters = nullptr;
  return record;
}

std::shared_ptr<const JobRecord> JobStore::fetch_record(const std::string& job_id, uint64_t checksum,
                                                        const std::optional<WorkerIdentity>& upstream) {
  const auto bytes = object_relay_.fetch_object(append_checksum(kRecordPrefix + job_id, checksum), upstream);
  if (!bytes) return nullptr;
  record_object_size(kRecordPrefix + job_id, bytes->size());
  const auto lock = lock_if_large(bytes->size());
  return std::make_shared<JobRecord>(decode_job_record(*bytes));
}

std::shared_ptr<const Outcome> JobStore::save_outcome(const JobRecord& record, Outcome outcome) {
  if (outcome.state == OutcomeState::kSucceeded) outcome.result_digest = compute_sha256(outcome.result);
  outcome.job_document = record.job_document;
  outcome.record_checksum = record.checksum;
  outcome.release = get_release();
  outcome.completion_time_ms = get_unix_time_ms();
  const Bytes bytes = encode_outcome(outcome);
  if (store_.put_if_absent(kOutcomePrefix + record.id, bytes)) {
    record_object_size(kOutcomePrefix + record.id, bytes.size());
    ++saved_counts_[static_cast<size_t>(outcome.state)];
    log_info(record.id, "saved the outcome: state={} {}", get_state_name(outcome.state),
             outcome.error.empty() ? "result_digest=" + outcome.result_digest : "error=" + outcome.error);
    schedule_cleanup(record.id);
    auto saved = std::make_shared<const Outcome>(std::move(outcome));
    return bytes.size() > kMaxSmallObjectSize
               ? saved
               : outcomes_.insert(compute_sha256(bytes), saved, estimate_outcome_memory(bytes));
  }
  auto stored = load_outcome(record.id);
  if (!stored) throw_unavailable("cannot read the outcome of job_id={}, which the store reports as present", record.id);
  schedule_cleanup(record.id);
  return stored;
}

std::shared_ptr<const Outcome> JobStore::load_outcome(const std::string& job_id) {
  const std::string key = kOutcomePrefix + job_id;
  if (small_keys_.find(key)) {
    const std::optional<Bytes> bytes = store_.get_without_barrier(key);
    if (!bytes) return nullptr;
    if (auto outcome = outcomes_.find(compute_sha256(*bytes))) return outcome;
  }
  const std::optional<uint64_t> size = store_.get_size(key);
  if (!size) return nullptr;
  const auto lock = lock_if_large(*size);
  std::optional<Bytes> bytes = store_.get(key);
  if (!bytes) return nullptr;
  if (lock) return std::make_shared<Outcome>(decode_outcome(std::move(*bytes)));
  record_object_size(key, *size);
  return outcomes_.insert(compute_sha256(*bytes), std::make_shared<Outcome>(decode_outcome(*bytes)),
                          estimate_outcome_memory(*bytes));
}

std::shared_ptr<const Outcome> JobStore::load_outcome(const JobRecord& record) {
  auto outcome = load_outcome(record.id);
  if (outcome && outcome->record_checksum != 0 && outcome->record_checksum != record.checksum) {
    throw_internal(
        "cannot read the outcome of job_id={}: record_checksum={:016x}, expected {:016x}; submit the job with a new "
        "request id",
        record.id, outcome->record_checksum, record.checksum);
  }
  return outcome;
}

bool JobStore::has_outcome(const std::string& job_id) { return store_.probe_object(kOutcomePrefix + job_id); }

std::vector<std::string> JobStore::list_jobs(size_t limit) {
  std::vector<std::string> job_ids = list_job_ids(store_.list(kRecordPrefix), kRecordPrefix);
  std::ranges::reverse(job_ids);
  job_ids.resize(std::min(limit, job_ids.size()));
  return job_ids;
}

std::vector<std::string> JobStore::list_unfinished_jobs() {
  std::vector<std::string> job_ids;
  for (const std::string& job_id : list_job_ids(store_.probe_prefix(index_prefix_), index_prefix_)) {
    try {
      if (has_outcome(job_id)) {
        schedule_cleanup(job_id);
      } else if (store_.contains(kRecordPrefix + job_id) || restore_record(job_id)) {
        job_ids.push_back(job_id);
      }
    } catch (const Error& error) {
      log_debug(job_id, "index entry skipped: {}", error.what());
    }
  }
  return job_ids;
}

bool JobStore::restore_record(const std::string& job_id) {
  std::optional<Bytes> bytes = store_.get(index_prefix_ + kIndexVersionPrefix + job_id);
  if (!bytes) bytes = store_.get(index_prefix_ + job_id);
  if (bytes) store_.put_if_absent(kRecordPrefix + job_id, *bytes);
  return bytes.has_value();
}

void JobStore::schedule_cleanup(const std::string& job_id) {
  const std::scoped_lock lock(cleanup_mutex_);
  cleanup_job_ids_.insert(job_id);
  cleanup_task_.wake();
}

void JobStore::clean_up_jobs() {
  std::unique_lock lock(cleanup_mutex_);
  const std::set<std::string> job_ids = std::exchange(cleanup_job_ids_, {});
  lock.unlock();
  // After a failure the index entries remain, so list_unfinished_jobs schedules these jobs again.
  for (const std::string& job_id : job_ids) {
    try {
      if (!load_outcome(job_id)) continue;  // Also the barrier: the outcome must be durable before the entry goes.
      for (const StoreEntry& entry : store_.probe_prefix(get_job_prefix(job_id) + "steps/")) store_.remove(entry.key);
      store_.remove((index_prefix_ + kIndexVersionPrefix).append(job_id));
      store_.remove(index_prefix_ + job_id);
      if (has_outcome(job_id)) continue;
      // A backup in which the job is unfinished was restored meanwhile, and nothing would resume it without its entry.
      if (const auto record = store_.get(kRecordPrefix + job_id)) store_.put_if_absent(index_prefix_ + job_id, *record);
    } catch (const Error& error) {
      log_debug(job_id, "cleanup skipped: {}", error.what());
    }
  }
}

}  // namespace exactsplit
