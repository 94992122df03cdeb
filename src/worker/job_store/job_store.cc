#include "worker/job_store/job_store.h"

#include <algorithm>
#include <ranges>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "common/io_task_runner.h"
#include "common/release.h"
#include "jobs/apply/output_summary.h"
#include "model/job.h"
#include "model/json_memory.h"
#include "model/manifest.h"
#include "step/program_traits.h"
#include "store/concurrent_calls.h"
#include "store/content_object.h"
#include "store/object_format.h"
#include "store/unreadable_object.h"
#include "worker/job_store/audit_log.h"
#include "worker/job_store/job_batch.h"
#include "worker/job_store/job_index.h"
#include "worker/job_store/store_check.h"
#include "worker/job_store/store_hint.h"
#include "worker/job_store/submission_order.h"
#include "worker/relay/object_relay.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

constexpr uint64_t kCacheBytes = uint64_t{2} << 20;
// Of a stored record or outcome that is read concurrently with others.
constexpr uint64_t kMaxSmallObjectSize = uint64_t{128} << 10;
constexpr size_t kChunkSize = size_t{1} << 20;
constexpr uint64_t kMaxJsonMemoryPerByte = 32;
// The process's part of the memory limit covers one batch of list_jobs and one of rebuild_index.
constexpr uint64_t kBatchMemoryDivisor = 64;
constexpr std::chrono::seconds kListingWaitTimeout{20};
constexpr std::chrono::hours kIdleInterval{1};
// A short-lived worker never rebuilds the index. For others, its listings cost a small part of the scans' requests.
constexpr int64_t kScansUntilFirstRebuild = 3;
constexpr int64_t kMinScansPerRebuild = 15;
constexpr int64_t kRebuiltRecordsPerScan = 50;
constexpr size_t kScanBatchCount = 16;
constexpr uint32_t kBlockingVersion = 4;  // An object version that no earlier release reads.

// An object that is no outcome of the job cannot be removed safely, so all writers and readers continue with the same
// next key.
std::string get_outcome_key(const std::string& job_id, size_t skipped_count) {
  return skipped_count == 0 ? kOutcomePrefix + job_id : fmt::format("{}{},{}", kOutcomePrefix, job_id, skipped_count);
}

// Returns the number of scans between two rebuilds of the index.
int64_t compute_scan_count(size_t job_count) {
  return std::max(kMinScansPerRebuild, static_cast<int64_t>(job_count) / kRebuiltRecordsPerScan);
}

std::string get_save_key(const JobRecord& record, const Outcome& outcome) {
  return fmt::format("{}{},{}", get_save_prefix(), record.id, outcome.save_id);
}

// Calls `visit_key` concurrently for the manifest and the inventory, if `outcome` names a manifest.
void visit_bundle_keys(const Outcome& outcome, const std::function<void(const std::string&)>& visit_key) {
  if (!outcome.details.contains("manifest")) return;
  run_concurrently([&] { visit_key(get_manifest_key(outcome.details.at("manifest").get<std::string>())); },
                   [&] { visit_key("inventories/" + outcome.inventory_digest); });
}

// As visit_bundle_keys, but also visits the inventory of a job without a manifest.
void visit_named_keys(const Outcome& outcome, const std::function<void(const std::string&)>& visit_key) {
  visit_bundle_keys(outcome, visit_key);
  if (!outcome.details.contains("manifest") && !outcome.inventory_digest.empty())
    visit_key("inventories/" + outcome.inventory_digest);
}

// Makes the job's submitter an owner of the objects that `outcome` names, or logs why it was denied.
void record_access(Store& store, const JobRecord& record, const Outcome& outcome) {
  if (record.submitter.empty()) return;
  visit_named_keys(outcome, [&](const std::string& key) { put_owned_object(store, record.get_owner(), key); });
  if (outcome.cause == ErrorCause::kForbidden)
    put_audit_entry(store, "denial", record.submitter, {{"job_id", record.id}, {"reason", outcome.error}});
}

uint64_t estimate_outcome_memory(ByteView bytes) {
  return bytes.size() + estimate_json_memory(bytes.substr(0, bytes.find('\n')));
}

void check_same_request(const JobRecord& record, const JobRecord& stored) {
  if (stored.omitted_policy_bytes == 0 && have_same_request(record, stored)) return;
  throw_refused(
      "cannot submit the job: request_id={} belongs to job_id={}, which has another kind, job, parameters or "
      "worker_count; use a new request id",
      quote_text(record.request_id), record.id);
}

// A worker of an earlier release would refuse the job, or run it by its own rules. It waits instead if an object that
// it reads first has a later version: the pin for release 0.4, and a crash record for 0.5 and 0.6.
// Returns false if the store rejects those objects twice while it can be read, as under a policy that denies their
// keys.
bool block_earlier_releases(Store& store, const std::string& job_id, uint64_t record_checksum) {
  constexpr int kAttemptCount = 2;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    try {
      run_concurrently(
          [&] {
            store.put_unconfirmed(get_pin_key({.id = job_id, .checksum = record_checksum}), encode_object("", 2));
          },
          [&] {
            store.put_unconfirmed(get_version_marker_key(job_id, record_checksum), encode_object("", kBlockingVersion));
          });
      return true;
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kUnavailable) throw;
      log_debug(job_id, "cannot store the version markers: {}", error.what());
    }
    store.check_readable();
  }
  return false;
}

}  // namespace

std::string get_save_prefix() { return fmt::format("{}saves/", kRetainedPrefix); }

std::string get_job_prefix(const std::string& job_id) { return kJobPrefix + job_id + "/"; }

std::string get_pin_key(const JobRecord& record) {
  return fmt::format("{}{:016x}/{}", get_job_prefix(record.id), record.checksum,
                     record.release.empty() ? "inventory" : "pin");
}

std::string get_version_marker_key(const std::string& job_id, uint64_t record_checksum) {
  // A release skips the name that it writes, so each one needs another. Release 0.6 has "version".
  return fmt::format("{}crashes/version{}-{:016x}", get_job_prefix(job_id), kBlockingVersion, record_checksum);
}

std::string get_pin_key_of_release_0_2_0(const JobRecord& record) { return get_job_prefix(record.id) + "inventory"; }

JobStore::JobStore(Store& store, ObjectRelay& object_relay, const std::string& pool_id, uint64_t memory_limit)
    : store_(store),
      object_relay_(object_relay),
      pool_id_(pool_id),
      max_batch_size_(std::max<uint64_t>(memory_limit / kBatchMemoryDivisor / sizeof(ListedJob), 1)),
      outcomes_(kCacheBytes),
      small_keys_(kCacheBytes / 8),
      own_saves_(kCacheBytes / 32),
      scans_until_rebuild_(kScansUntilFirstRebuild),
      cleanup_task_("clean up finished jobs",
                    [this] {
                      clean_up_jobs();
                      return kIdleInterval;
                    }),
      rebuild_task_("rebuild the index of unfinished jobs", [this] {
        if (scans_until_rebuild_ <= 0) rebuild_index_if_due();
        return kIdleInterval;
      }) {
  cleanup_task_.start(kIdleInterval);
  rebuild_task_.start(kIdleInterval);
}

// A backup that is no snapshot can hold an outcome without its record. Unless it can be read, nothing shows that it
// belongs to another job.
void JobStore::check_request_id_is_usable(const JobRecord& record) {
  bool is_removed = false;
  try {
    is_removed = has_tombstone(record.id);
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
    throw_refused("cannot submit the job: request_id={} has an unreadable outcome: {}; use a new request id",
                  quote_text(record.request_id), error.what());
  }
  if (!is_removed) return;
  throw_refused(
      "cannot submit the job: request_id={} belongs to job_id={}, which has ended and was removed by `gc`; use a new "
      "request id",
      quote_text(record.request_id), record.id);
}

bool JobStore::probe_record(const std::string& job_id) { return store_.probe_object(kRecordPrefix + job_id); }

JobStore::Submission JobStore::begin_submission(const JobRecord& record) {
  Submission submission{};
  run_concurrently([&] { store_.check_readable(); },
                   [&] {
                     submission.reservation = std::make_unique<JobReservation>(
                         store_, pool_id_, record, std::bind_front(&JobStore::read_listed_record, this));
                   },
                   [&] { check_request_id_is_usable(record); },
                   [&] { submission.has_record = probe_record(record.id); });
  submission.age.restart();
  return submission;
}

bool JobStore::submit_job(const JobRecord& record, const std::function<void()>& start_job, Submission submission) {
  // Reservations expire, and a slow validation must not separate the puts from the check of the store's marker.
  constexpr double kMaxSubmissionAgeSeconds = 1;
  if (submission.age.get_seconds() > kMaxSubmissionAgeSeconds) submission.reservation.reset();
  if (!submission.reservation) submission = begin_submission(record);
  std::unique_ptr<JobReservation>& reservation = submission.reservation;
  if (submission.has_record && repeat_submission(record)) return false;
  const std::string key = kRecordPrefix + record.id;
  const Bytes object = encode_object(encode_job_record(record));
  const ByteView bytes = ByteView(object).substr(object.find('\n') + 1);
  const uint64_t checksum = compute_checksum(bytes);
  bool is_blocked = true;
  // What every record implies precedes it.
  reservation->check_capacity([&] {
    run_concurrently([&] { put_submission_time(store_, record.id, record.submission_time_ms); },
                     [&] { put_submission_entry(store_, record); },
                     [&] { put_owned_job(store_, record.get_owner(), {record.submission_time_ms, record.id}); },
                     [&] {
                       if (!record.release.empty()) is_blocked = block_earlier_releases(store_, record.id, checksum);
                     },
                     [&] {
                       if (get_program_traits(record.kind).writes_output)
                         put_output_secret(store_, record.id, checksum);
                     });
  });
  // Without the markers, earlier releases must not read the record. A large one's checksum depends on its version.
  if (!is_blocked && object.size() > kMaxSmallObjectSize)
    throw_unavailable("cannot submit the job: the store takes no object below key={}", get_job_prefix(record.id));
  // The record decides whose job the id names, so it precedes the entry.
  if (!store_.put_unconfirmed(key, is_blocked ? ByteView(object) : encode_object(bytes, kBlockingVersion))) {
    if (repeat_submission(record)) return false;
    throw_unavailable("cannot read the record of job_id={}, which the store reports as present", record.id);
  }
  store_.put_unconfirmed(get_index_key(pool_id_, {.id = record.id, .checksum = checksum}), object);
  record_object_size(key, bytes.size());
  object_relay_.cache_object(append_checksum(key, checksum), Bytes(bytes));
  if (start_job) start_job();
  run_concurrently([&] { store_.confirm_puts(); }, [&] { reservation.reset(); });
  return true;
}

bool JobStore::repeat_submission(const JobRecord& record) {
  // Far larger policies than the request's cannot equal them, and may not fit in memory.
  const auto stored = load_record(record.id, RecordContent::kComplete, estimate_record_memory(record));
  if (!stored) return false;
  check_request_id_is_usable(record);
  check_same_request(record, *stored);
  complete_submission(*stored);
  return true;
}

void JobStore::complete_submission(const JobRecord& stored) {
  std::ignore = store_.open_encoded_object(kRecordPrefix + stored.id, ReadBarrier::kDurable);
  put_submission_time(store_, stored.id, stored.submission_time_ms);
  put_owned_job(store_, stored.get_owner(), {stored.submission_time_ms, stored.id});
  if (!has_outcome(stored)) put_index_entry(pool_id_, stored);
}

void JobStore::restore_owner_entries(const JobRecord& record, const Outcome& outcome) {
  if (record.submitter.empty()) return;
  const Owner owner = record.get_owner();
  const auto restore_entry = [&](const std::string& key) {
    if (!is_owned_object(store_, owner, key)) put_owned_object(store_, owner, key);
  };
  restore_entry(OwnedJob{record.submission_time_ms, record.id}.get_key());
  visit_named_keys(outcome, restore_entry);
}

void JobStore::put_index_entry(const std::string& pool_id, const JobRecord& record) {
  const std::string key = kRecordPrefix + record.id;
  const auto lock = lock_if_large(small_keys_.find(key) ? 0 : UINT64_MAX);
  const std::optional<Bytes> bytes = store_.get_without_barrier(key);
  if (!bytes || compute_checksum(*bytes) != record.checksum) {
    throw_unavailable("cannot index job_id={}: a restore of the store has removed its record", record.id);
  }
  store_.put_if_absent(get_index_key(pool_id, record), *bytes);
}

std::unique_lock<std::mutex> JobStore::lock_if_large(uint64_t object_size) {
  return object_size > kMaxSmallObjectSize ? std::unique_lock(large_object_mutex_) : std::unique_lock<std::mutex>();
}

void JobStore::record_object_size(const std::string& key, uint64_t object_size) {
  if (object_size <= kMaxSmallObjectSize) small_keys_.insert(key, std::make_shared<std::monostate>(), 0);
}

std::shared_ptr<const JobRecord> JobStore::load_record(const std::string& job_id, RecordContent content,
                                                       uint64_t max_policy_bytes) {
  if (!is_job_id(job_id)) return nullptr;
  const std::string key = kRecordPrefix + job_id;
  const std::optional<uint64_t> size = small_keys_.find(key) ? kMaxSmallObjectSize : store_.get_size(key);
  if (!size) return nullptr;
  record_object_size(key, *size);
  const auto lock = lock_if_large(*size);
  if (*size > kChunkSize || (lock && *size * kMaxJsonMemoryPerByte > max_policy_bytes)) {
    const std::optional<VerifiedObject> object = verify_object(store_, key, kChunkSize, ReadBarrier::kNone);
    if (!object) return nullptr;
    return std::make_shared<JobRecord>(read_job_record(store_, *object, kChunkSize, content, max_policy_bytes));
  }
  const std::optional<Bytes> bytes = store_.get_without_barrier(key);
  if (!bytes) return nullptr;
  return std::make_shared<JobRecord>(decode_job_record(*bytes, content));
}

std::shared_ptr<const JobRecord> JobStore::fetch_record(const std::string& job_id, uint64_t checksum,
                                                        const std::optional<WorkerIdentity>& upstream) {
  const auto bytes = object_relay_.fetch_object(append_checksum(kRecordPrefix + job_id, checksum), upstream);
  if (!bytes) return nullptr;
  record_object_size(kRecordPrefix + job_id, bytes->size());
  const auto lock = lock_if_large(bytes->size());
  return std::make_shared<JobRecord>(decode_job_record(*bytes));
}

// The put of an outcome may be delayed until a backup has replaced the store. That store lacks the marker, whose key is
// never used again, so the outcome stays without effect there.
void JobStore::put_save_marker(const JobRecord& record, Outcome& outcome) {
  outcome.save_id = encode_hex(generate_random_bytes(8));
  store_.put_unconfirmed(get_save_key(record, outcome), encode_object(""));
}

// After the marker's put, this shows that every store with the marker also has the copies.
void JobStore::check_bundle_copies(const JobRecord& record, const Outcome& outcome) {
  visit_bundle_keys(outcome, [&](const std::string& key) {
    run_concurrently(
        [&] {
          if (store_.contains(kRetainedPrefix + key)) return;
          throw_unavailable("cannot save the outcome of job_id={}: the store has lost key={}", record.id, key);
        },
        [&] { protect_content_object(store_, key); });
  });
}

bool JobStore::is_save_complete(const JobRecord& record, const Outcome& outcome) {
  return outcome.save_id.empty() || store_.contains(get_save_key(record, outcome));
}

std::shared_ptr<const Outcome> JobStore::save_outcome(const JobRecord& record, Outcome outcome,
                                                      const BundleCopies& copies,
                                                      const std::function<void()>& check_store) {
  if (outcome.state == OutcomeState::kSucceeded) outcome.result_digest = compute_sha256(outcome.result);
  outcome.job_document = record.job_document;
  outcome.submitter = record.submitter;
  outcome.record_checksum = record.checksum;
  outcome.release = get_release();
  outcome.completion_time_ms = get_unix_time_ms();
  std::string key = get_outcome_key(record.id, 0);
  std::shared_ptr<const Outcome> stored;
  // The put decides, so the probe may miss an outcome.
  run_concurrently([&] { store_.check_readable(); },
                   [&] {
                     if (store_.probe_object(key)) stored = find_outcome(record, key);
                   },
                   [&] {
                     // The puts of the copies have just checked the store's marker.
                     if (copies.are_stored) return put_save_marker(record, outcome);
                     visit_bundle_keys(outcome, [&](const std::string& name) {
                       retain_content_object(store_, name, copies.manifest);
                     });
                   },
                   [&] { record_access(store_, record, outcome); });
  if (!stored) {
    if ((outcome.details.contains("manifest") || check_store) && !copies.are_stored) put_save_marker(record, outcome);
    if (check_store) check_store();
    check_bundle_copies(record, outcome);
    const Bytes bytes = encode_outcome(outcome);
    const auto put_time = std::chrono::steady_clock::now();
    bool is_saved = store_.put_unconfirmed(key, encode_object(bytes));
    if (is_saved)
      run_concurrently([&] { store_.confirm_puts(); }, [&] { is_saved = is_save_complete(record, outcome); });
    if (is_saved) {
      record_object_size(key, bytes.size());
      ++saved_counts_[static_cast<size_t>(outcome.state)];
      log_info(record.id, "saved the outcome: state={} {}", get_state_name(outcome.state),
               outcome.error.empty() ? "result_digest=" + outcome.result_digest : "error=" + outcome.error);
      auto saved = std::make_shared<const Outcome>(std::move(outcome));
      if (bytes.size() <= kMaxSmallObjectSize)
        outcomes_.insert(compute_sha256(bytes), saved, estimate_outcome_memory(bytes));
      // A restore may have removed an earlier key, which readers would stop at.
      if (key == get_outcome_key(record.id, 0)) {
        own_saves_.insert(record.id, std::make_shared<OwnSave>(put_time, saved), 0);
        stored = std::move(saved);
      }
    }
  }
  if (!stored) stored = load_outcome(record);
  if (!stored) throw_unavailable("cannot save the outcome of job_id={}: a restore has replaced the store", record.id);
  schedule_cleanup(record.id);
  return stored;
}

std::shared_ptr<const Outcome> JobStore::read_outcome(const std::string& key) {
  if (small_keys_.find(key)) {
    const std::optional<Bytes> bytes = store_.get_without_barrier(key);
    if (!bytes) return nullptr;
    if (auto outcome = outcomes_.find(compute_sha256(*bytes))) return outcome;
  }
  const std::optional<uint64_t> size = store_.get_size(key);
  if (!size) return nullptr;
  if (const auto lock = lock_if_large(*size)) return read_large_outcome(key, *size);
  const std::optional<Bytes> bytes = store_.get(key);
  if (!bytes) return nullptr;
  record_object_size(key, *size);
  return outcomes_.insert(compute_sha256(*bytes), std::make_shared<Outcome>(decode_outcome(*bytes)),
                          estimate_outcome_memory(*bytes));
}

std::shared_ptr<const Outcome> JobStore::read_large_outcome(const std::string& key, uint64_t object_size) {
  std::optional<VerifiedObject> object;
  std::optional<Bytes> bytes;
  if (object_size <= kChunkSize) {  // Saves requests.
    bytes = store_.get(key);
    if (bytes) object = {key, bytes->size(), compute_checksum(*bytes)};
  } else {
    object = verify_object(store_, key, kChunkSize, ReadBarrier::kDurable);
    if (object) bytes = ObjectReader(store_, *object, kChunkSize).read_line();
  }
  if (!bytes) return nullptr;
  auto outcome = std::make_shared<Outcome>(decode_outcome(std::move(*bytes), RecordContent::kWithoutDocuments));
  outcome->large_object = std::move(object);
  return outcome;
}

std::shared_ptr<const Outcome> JobStore::find_outcome(const JobRecord& record, std::string& key) {
  for (size_t skipped_count = 0;; ++skipped_count) {
    key = get_outcome_key(record.id, skipped_count);
    auto outcome = read_outcome(key);
    if (!outcome || (is_outcome_of(*outcome, record) && is_save_complete(record, *outcome))) return outcome;
  }
}

std::shared_ptr<const Outcome> JobStore::load_outcome(const JobRecord& record) {
  std::string key;
  return find_outcome(record, key);
}

std::shared_ptr<const Outcome> JobStore::find_own_outcome(const JobRecord& record,
                                                          std::chrono::steady_clock::time_point start_time) {
  const auto save = own_saves_.find(record.id);
  auto outcome = save && save->put_time >= start_time ? save->outcome.lock() : nullptr;
  return outcome && outcome->record_checksum == record.checksum ? outcome : nullptr;
}

bool JobStore::has_outcome(const JobRecord& record) {
  return store_.probe_object(get_outcome_key(record.id, 0)) && load_outcome(record);
}

uint64_t JobStore::remove_outcome(const std::string& job_id, bool is_dry_run) {
  const Bytes tombstone = encode_object(encode_outcome({.state = OutcomeState::kCancelled,
                                                        .error = "`gc` has removed the job",
                                                        .job_document = nlohmann::json::object(),
                                                        .is_tombstone = true}),
                                        3);
  uint64_t size_bytes = 0;
  for (size_t index = 0; const auto size = store_.get_size(get_outcome_key(job_id, index)); ++index) {
    size_bytes += *size;
    if (!is_dry_run) store_.put_encoded_object(get_outcome_key(job_id, index), tombstone, PutMode::kReplace);
  }
  return size_bytes;
}

bool JobStore::has_tombstone(const std::string& job_id) {
  const auto outcome = store_.probe_object(get_outcome_key(job_id, 0)) ? load_outcome({.id = job_id}) : nullptr;
  return outcome && outcome->is_tombstone;
}

std::vector<std::string> JobStore::list_jobs(size_t limit, RecordsById* records) {
  const uint64_t earlier_search_count = search_count_;
  // ThreadSanitizer may not intercept a timed lock with the steady clock.
  const std::unique_lock lock(listing_mutex_, std::chrono::system_clock::now() + kListingWaitTimeout);
  if (!lock)
    throw_unavailable("cannot list the jobs: other listings took over {} s; retry later", kListingWaitTimeout.count());
  // A search that began after this call has seen every job that was acknowledged before it.
  if (last_search_.number <= earlier_search_count || last_search_.limit < limit) {
    const uint64_t number = ++search_count_;
    std::mutex records_mutex;
    const auto read_time = [&](const std::string& job_id) -> std::optional<int64_t> {
      constexpr size_t kMaxRecordCount = 256;
      const auto record = read_listed_record(job_id);
      if (!record) return std::nullopt;
      const std::scoped_lock records_lock(records_mutex);
      if (records != nullptr && records->size() < kMaxRecordCount) records->emplace(job_id, record);
      return record->submission_time_ms;
    };
    last_search_ = {
        .number = number, .limit = limit, .job_ids = list_latest_jobs(store_, limit, max_batch_size_, read_time)};
  }
  const auto job_ids = last_search_.job_ids | std::views::take(limit);
  return {job_ids.begin(), job_ids.end()};
}

std::shared_ptr<const JobRecord> JobStore::probe_small_record(const std::string& job_id) {
  try {
    const std::optional<Bytes> bytes = store_.probe_small_object(kRecordPrefix + job_id, kMaxSmallObjectSize);
    if (bytes) return std::make_shared<JobRecord>(decode_job_record(*bytes, RecordContent::kWithoutDocuments));
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
  }
  return nullptr;
}

std::shared_ptr<const JobRecord> JobStore::read_listed_record(const std::string& job_id) {
  try {
    return read_unless_defective(store_, [&] {
      auto record = probe_small_record(job_id);
      return record ? record : load_record(job_id, RecordContent::kWithoutDocuments);
    });
  } catch (const Error& error) {
    if (error.get_kind() == ErrorKind::kUnavailable) throw;
  }
  return nullptr;
}

std::optional<int64_t> JobStore::read_submission_time(const std::string& job_id) {
  const auto record = read_listed_record(job_id);
  return record ? std::optional(record->submission_time_ms) : std::nullopt;
}

std::vector<Bytes> JobStore::describe_finished_jobs(
    std::span<const std::string> job_ids, const RecordsById& records,
    const std::function<Bytes(const JobRecord&, const Outcome&)>& describe) {
  std::vector<Bytes> descriptions(job_ids.size());
  std::vector<std::string> save_keys(job_ids.size());
  const auto describe_job = [&](size_t index) {
    const auto entry = records.find(job_ids[index]);
    const auto record = entry != records.end() ? entry->second : probe_small_record(job_ids[index]);
    auto bytes = record ? store_.probe_small_object(get_outcome_key(record->id, 0), kMaxSmallObjectSize) : std::nullopt;
    if (!bytes) return;
    const Outcome outcome = decode_outcome(std::move(*bytes), RecordContent::kWithoutDocuments);
    if (!is_outcome_of(outcome, *record) || outcome.is_tombstone) return;
    if (!outcome.save_id.empty()) save_keys[index] = get_save_key(*record, outcome);
    descriptions[index] = describe(*record, outcome);
  };
  try {
    IoTaskRunner().run_parallel(job_ids.size(), describe_job);
    if (std::ranges::all_of(descriptions, &Bytes::empty)) return descriptions;
    store_.confirm_puts();
    IoTaskRunner().run_parallel(job_ids.size(), [&](size_t index) {
      if (!save_keys[index].empty() && !store_.probe_object(save_keys[index])) descriptions[index].clear();
    });
    return descriptions;
  } catch (const Error& error) {
    log_debug({}, "cannot read the listed jobs together: {}", error.what());
    return std::vector<Bytes>(job_ids.size());
  }
}

std::vector<std::string> JobStore::list_unfinished_jobs() {
  if (--scans_until_rebuild_ == 0) rebuild_task_.wake();
  const std::vector<IndexEntry> entries = list_index_entries(store_, pool_id_);
  std::vector<std::optional<int64_t>> times_ms(entries.size());
  const auto check_entry = [&](size_t index) {
    try {
      times_ms[index] = check_index_entry(entries[index]);
    } catch (const Error& error) {
      log_debug(entries[index].job_id, "index entry skipped: {}", error.what());
    }
  };
  std::set<std::pair<int64_t, std::string>> jobs;
  scan_in_batches(entries.size(), check_entry, [&](size_t index) {
    if (const std::optional<int64_t> time_ms = times_ms[index]) jobs.emplace(*time_ms, entries[index].job_id);
  });
  const auto job_ids = jobs | std::views::values;
  return {job_ids.begin(), job_ids.end()};
}

void JobStore::scan_in_batches(size_t job_count, const std::function<void(size_t)>& read_job,
                               const std::function<void(size_t)>& process_job) const {
  for (size_t begin = 0; begin < job_count;) {
    const size_t factor = store_.get_backoff_factor();
    const size_t size = std::min(job_count - begin, 1 + (job_count - 1) / (kScanBatchCount * factor * factor));
    IoTaskRunner().run_parallel(size, [&](size_t offset) { read_job(begin + offset); });
    for (const size_t end = begin + size; begin < end; ++begin) process_job(begin);
  }
}

std::optional<int64_t> JobStore::check_index_entry(const IndexEntry& entry) {
  auto record = load_record(entry.job_id, RecordContent::kWithoutDocuments);
  if (!record && restore_record(entry)) record = load_record(entry.job_id, RecordContent::kWithoutDocuments);
  if (!record) return std::nullopt;
  if (has_outcome(*record)) {
    schedule_cleanup(record->id);
    if (!entry.record_checksum || entry.record_checksum == record->checksum) return std::nullopt;
  }
  if (is_entry_of(entry, *record)) return record->submission_time_ms;
  store_.check_readable();
  store_.remove(entry.key);
  return std::nullopt;
}

bool JobStore::is_entry_of(const IndexEntry& entry, const JobRecord& record) {
  if (entry.record_checksum) return entry.record_checksum == record.checksum;
  // An earlier release wrote the entry for any request with the job's id, even if it then refused the request.
  try {
    const std::optional<Bytes> bytes = store_.get_without_barrier(entry.key);
    if (!bytes || compute_checksum(*bytes) == record.checksum) return true;
    const auto complete_record = load_record(record.id);
    if (!complete_record) return true;
    JobRecord request = decode_job_record(*bytes);
    request.job_document["format"] = complete_record->job_document.at("format");  // Each release has its default.
    return have_same_request(request, *complete_record);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kInternal) throw;
    return true;
  }
}

bool JobStore::restore_record(const IndexEntry& entry) {
  const std::optional<Bytes> bytes = store_.get(entry.key);
  if (bytes) store_.put_if_absent(kRecordPrefix + entry.job_id, *bytes);
  return bytes.has_value();
}

std::shared_ptr<const JobRecord> JobStore::load_or_restore_record(const std::string& job_id, RecordContent content) {
  if (auto record = load_record(job_id, content); record || !is_job_id(job_id)) return record;
  for (const IndexEntry& entry : list_index_entries(store_, pool_id_)) {
    if (entry.job_id == job_id && restore_record(entry)) return load_record(job_id, content);
  }
  return nullptr;
}

void JobStore::restore_index_entry(const JobRecord& record) {
  if (record.pool_id.empty() || store_.probe_object(get_index_key(record.pool_id, record))) return;
  put_index_entry(record.pool_id, record);
}

nlohmann::json JobStore::complete_job_document(const JobRecord& record) {
  nlohmann::json document = record.job_document;
  nlohmann::json& input = document.at("input");
  if (!record.input_prefixes.empty()) input["allowed_prefixes"] = record.input_prefixes;
  if (record.default_reader_version != 0) {
    input.emplace("reader_version", record.default_reader_version);
    return document;
  }
  // Only releases up to 0.2.0 stored no format, and only 0.3.0 wrote such an index entry.
  if (record.has_default_format) {
    input["reader_version"] = 1;
  } else if (store_.contains(get_index_key_of_release_0_3_0(pool_id_, record.id))) {
    input.emplace("reader_version", 2);
  }
  // Of the earlier releases, only 0.4.1 had the checks that a replay omits, and only for a job without a version.
  input["replay"] = input.contains("reader_version");
  input.emplace("reader_version", kReaderVersionOfRelease04);
  return document;
}

// A parallel backup can hold an outcome with neither its save marker nor the job's index entry.
std::vector<std::string> JobStore::find_ineffective_outcomes(JobBatch batch, size_t limit) {
  std::ranges::sort(checked_job_checksums_);
  std::erase_if(batch.jobs, [this](const ListedJob& job) {
    return job.is_indexed || !job.has_outcome_object || job.has_save_marker ||
           std::ranges::binary_search(checked_job_checksums_, compute_checksum(job.get_id()));
  });
  if (batch.jobs.size() > limit) {
    load_submission_times(store_, batch);
    keep_latest_jobs(batch.jobs, limit);
  }
  std::vector<std::string> ineffective_ids;
  for (const ListedJob& job : batch.jobs) {
    const std::string job_id(job.get_id());
    try {
      const auto record = load_record(job_id, RecordContent::kWithoutDocuments);
      const auto outcome = record ? load_outcome(*record) : nullptr;
      if (!outcome) ineffective_ids.push_back(job_id);
      // A later restore may remove the marker of an outcome that has one.
      if (outcome && outcome->save_id.empty()) checked_job_checksums_.push_back(compute_checksum(job_id));
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kUnavailable) checked_job_checksums_.push_back(compute_checksum(job_id));
      log_debug(job_id, "outcome skipped: {}", error.what());
    }
  }
  return ineffective_ids;
}

void JobStore::rebuild_index_if_due() {
  StoreHint hint(store_, "index," + pool_id_);
  // The first worker of a pool scans once a second.
  const int64_t interval_ms = 1000 * compute_scan_count(hint.get_content().value("job_count", size_t{0}));
  if (std::abs(get_unix_time_ms() - hint.get_content().value("time_ms", int64_t{0})) < interval_ms) {
    scans_until_rebuild_ = kMinScansPerRebuild;
    return;
  }
  const size_t job_count = rebuild_index();
  if (job_count <= kMaxJobCountWithoutHints || !hint.is_supported()) return;
  search_all_jobs(store_, 0, max_batch_size_, std::bind_front(&JobStore::read_submission_time, this));
  hint.replace_content({{"time_ms", get_unix_time_ms()}, {"job_count", job_count}});
}

size_t JobStore::rebuild_index() {
  size_t listed_record_count = 0;
  visit_job_batches(store_, max_batch_size_, [&](JobBatch& batch) {
    listed_record_count += batch.total_job_count;
    const size_t max_checked_outcome_count = compute_scan_count(batch.jobs.size());
    rebuild_index_entries(std::move(batch), max_checked_outcome_count);
  });
  scans_until_rebuild_ = compute_scan_count(listed_record_count);
  schedule_checkpoint_cleanup();
  return listed_record_count;
}

void JobStore::rebuild_index_entries(JobBatch batch, size_t max_checked_outcome_count) {
  // An entry is removed after its outcome is stored, so this order of listings finds one of them for a finished job.
  std::set<std::string> indexed_ids;
  for (const IndexEntry& entry : list_index_entries(store_, "")) {
    if (ListedJob* job = batch.find_job(entry.job_id)) job->is_indexed |= entry.pool_id == pool_id_;
    indexed_ids.insert(entry.job_id);
  }
  const std::string save_prefix = get_save_prefix();
  store_.visit_entries(kOutcomePrefix, /*is_probe=*/false, [&](const StoreEntry& entry) {
    const std::string_view key = entry.key;
    if (ListedJob* job = batch.find_job(key.substr(kOutcomePrefix.size()))) job->has_outcome_object = true;
    if (!key.starts_with(save_prefix)) return;
    if (ListedJob* job = batch.find_job(key.substr(save_prefix.size(), key.find(',') - save_prefix.size())))
      job->has_save_marker = true;
  });
  std::vector<std::string> job_ids;
  for (const ListedJob& job : batch.jobs) {
    if (!job.is_indexed && !job.has_outcome_object) job_ids.emplace_back(job.get_id());
  }
  for (std::string& job_id : find_ineffective_outcomes(std::move(batch), max_checked_outcome_count))
    job_ids.push_back(std::move(job_id));
  for (const std::string& job_id : job_ids) {
    try {
      const auto record = load_record(job_id, RecordContent::kWithoutDocuments);
      if (!record) continue;
      // A record of release 0.4.1 or earlier names no pool, so the default pool takes it if no other has it.
      const bool is_unowned = record->pool_id.empty() && !indexed_ids.contains(job_id);
      if (record->pool_id != pool_id_ && !(is_unowned && is_default_pool(pool_id_))) continue;
      put_index_entry(pool_id_, *record);
      log_info(job_id, "restored the job's index entry");
    } catch (const Error& error) {
      log_debug(job_id, "record skipped: {}", error.what());
    }
  }
}

// A member may store a checkpoint after the job's cleanup and then crash, and a live backup may hold a job's
// checkpoints and its outcome without its entry. The pool of a remaining entry may never have a worker again.
void JobStore::schedule_checkpoint_cleanup() {
  store_.visit_entries(kJobPrefix, /*is_probe=*/true, [this](const StoreEntry& entry) {
    const std::string job_id =
        entry.key.substr(kJobPrefix.size(), entry.key.find('/', kJobPrefix.size()) - kJobPrefix.size());
    if (entry.key.starts_with(get_job_prefix(job_id) + "steps/")) schedule_cleanup(job_id);
  });
}

void JobStore::schedule_cleanup(const std::string& job_id) {
  const std::scoped_lock lock(cleanup_mutex_);
  cleanup_job_ids_.insert(job_id);
  cleanup_task_.wake();
}

void JobStore::clean_up_job(const std::string& job_id) {
  const auto record = load_record(job_id, RecordContent::kWithoutDocuments);
  if (record && !load_outcome(*record)) return;  // Also the barrier: the outcome must be durable before the entry goes.
  // Unlike a lookup that finds its object, a listing fails while a restore is in progress.
  for (const StoreEntry& entry : store_.list(get_job_prefix(job_id) + "steps/")) store_.remove(entry.key);
  if (!record) return;
  store_.remove(get_index_key_of_release_0_3_0(pool_id_, job_id));
  store_.remove(get_unversioned_index_key(pool_id_, job_id));
  store_.remove(get_index_key(pool_id_, *record));
  // A backup in which the job is unfinished may have been restored meanwhile. If this fails, rebuild_index does it.
  if (!has_outcome(*record)) put_index_entry(pool_id_, *record);
}

void JobStore::clean_up_jobs() {
  std::unique_lock lock(cleanup_mutex_);
  const std::set<std::string> job_ids = std::exchange(cleanup_job_ids_, {});
  lock.unlock();
  // After a failure the index entries remain, so list_unfinished_jobs schedules these jobs again.
  for (const std::string& job_id : job_ids) {
    try {
      clean_up_job(job_id);
    } catch (const Error& error) {
      log_debug(job_id, "cleanup skipped: {}", error.what());
    }
  }
}

}  // namespace exactsplit
