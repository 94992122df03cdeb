#include "worker/retention/garbage_collector.h"

#include <regex>

#include "common/hash.h"
#include "worker/job_store/audit_log.h"
#include "worker/job_store/job_store.h"
#include "worker/retention/content_collector.h"
#include "worker/retention/reference_scan.h"
#include "worker/retention/store_space.h"

namespace exactsplit {
namespace {

// Returns the ids of the jobs whose objects at outcome keys are all old.
std::set<std::string> list_old_outcomes(GcRun& run) {
  std::set<std::string> job_ids;
  std::set<std::string> recent_ids;
  run.store.visit_entries(kOutcomePrefix, /*is_probe=*/false, [&](const StoreEntry& entry) {
    if (std::string job_id = extract_job_id(entry.key, kOutcomePrefix); is_job_id(job_id))
      (run.is_old(entry) ? job_ids : recent_ids).insert(std::move(job_id));
  });
  for (const std::string& job_id : recent_ids) job_ids.erase(job_id);
  return job_ids;
}

// Returns the job's state, and replaces its outcome with a tombstone if the run removes the job.
RetentionState expire_job(GcRun& run, const std::string& job_id, bool has_old_object) {
  std::shared_ptr<const Outcome> outcome;
  run.try_read("job_id=" + job_id, [&] {
    if (const auto record = run.job_store->load_record(job_id, RecordContent::kWithoutDocuments))
      outcome = run.job_store->load_outcome(*record);
  });
  if (!outcome) return RetentionState::kUnfinished;
  if (outcome->is_tombstone) {
    run.job_store->remove_outcome(job_id, run.options.is_dry_run);  // An interrupted run may have missed a later key.
    return RetentionState::kRemoved;
  }
  if (!has_old_object || outcome->completion_time_ms >= run.options.cutoff_time_ms) return RetentionState::kRecent;
  const GarbageKind kind =
      outcome->state == OutcomeState::kSucceeded ? GarbageKind::kSucceededJobs : GarbageKind::kUnsuccessfulJobs;
  if (!run.is_selected(kind)) return RetentionState::kExpired;
  if (kind == GarbageKind::kSucceededJobs && !run.options.is_dry_run &&
      !run.try_read("job_id=" + job_id, [&] { run.options.prepare_removal(job_id); }))
    return RetentionState::kExpired;
  run.add_totals(kind, {1, run.job_store->remove_outcome(job_id, run.options.is_dry_run)});
  return RetentionState::kRemoved;
}

// A paused worker may write objects of a job whose record an earlier run has removed.
RetentionState load_job_state(GcRun& run, const std::string& job_id) {
  if (!is_job_id(job_id)) return RetentionState::kUnfinished;
  if (run.get_job_state(job_id) == RetentionState::kUnfinished) {
    run.try_read("job_id=" + job_id, [&] {
      if (run.job_store->has_tombstone(job_id)) run.set_job_state(job_id, RetentionState::kRemoved);
    });
  }
  return run.get_job_state(job_id);
}

// Removes the objects below `prefix` whose key ends with ",JOB_ID" for a job that has reached `min_state`.
void remove_job_entries(GcRun& run, const std::string& prefix, RetentionState min_state) {
  run.process_entries(prefix, [&](const StoreEntry& entry) {
    if (load_job_state(run, entry.key.substr(entry.key.rfind(',') + 1)) >= min_state)
      run.remove_object(entry.key, GarbageKind::kLeftovers);
  });
}

void remove_job_directories(GcRun& run, const std::string& job_id) {
  if (!run.options.is_dry_run && run.get_job_state(job_id) >= RetentionState::kExpired)
    run.store.remove_empty_directories(get_job_prefix(job_id));
}

void expire_jobs(GcRun& run) {
  const Store::EntryVisitor expire_entry = [&run, old_ids = list_old_outcomes(run)](const StoreEntry& entry) {
    const std::string job_id = entry.key.substr(kRecordPrefix.size());
    if (is_job_id(job_id) && run.get_job_state(job_id) == RetentionState::kUnfinished)
      run.set_job_state(job_id, expire_job(run, job_id, old_ids.contains(job_id)));
  };
  try {
    run.process_entries(kRecordPrefix, expire_entry);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    run.store.check_readable();
    // A full store may have space for only one tombstone beside the outcome that it replaces.
    for (const StoreEntry& entry : run.store.list(kRecordPrefix)) expire_entry(entry);
  }
}

void collect_jobs(GcRun& run) {
  expire_jobs(run);
  // Workers restore a record from its index entry, so the entry goes first.
  remove_job_entries(run, "active/", RetentionState::kExpired);
  remove_job_entries(run, "submissions/", RetentionState::kRemoved);
  remove_job_entries(run, "owners/", RetentionState::kRemoved);
  run.process_entries(kJobPrefix, [&](const StoreEntry& entry) {
    // Without the decision of an `apply` job, a paused worker could complete the output of a cancelled job.
    if (entry.key.ends_with("/commit")) return;
    const std::string job_id = extract_job_id(entry.key, kJobPrefix);
    if (!entry.key.starts_with(get_job_prefix(job_id)) || load_job_state(run, job_id) < RetentionState::kExpired)
      return;
    run.remove_object(entry.key, GarbageKind::kLeftovers);
    remove_job_directories(run, job_id);
  });
  run.process_entries(kRecordPrefix, [&](const StoreEntry& entry) {
    const std::string job_id = entry.key.substr(kRecordPrefix.size());
    remove_job_directories(run, job_id);
    if (run.get_job_state(job_id) == RetentionState::kRemoved) run.remove_object(entry.key, GarbageKind::kLeftovers);
  });
}

void collect_audit_entries(GcRun& run) {
  const std::regex key_pattern(kAuditPrefix + "[0-9]{13},[0-9a-f]{16}");
  const std::string end_key = fmt::format("{}{:013}", kAuditPrefix, run.options.cutoff_time_ms);
  run.process_entries(kAuditPrefix, [&](const StoreEntry& entry) {
    if (entry.key < end_key && run.is_old(entry) && std::regex_match(entry.key, key_pattern))
      run.remove_object(entry.key, GarbageKind::kAuditLog);
  });
}

}  // namespace

int64_t fetch_store_time_ms(Store& store) {
  const std::string key = "checks/clock-" + encode_hex(generate_random_bytes(8));
  store.overwrite(key, "");
  const std::vector<StoreEntry> entries = store.list(key);
  store.remove(key);
  if (entries.empty()) throw_unavailable("cannot read the store's clock: it has lost key={}", key);
  return entries.front().modification_time.time_since_epoch() / std::chrono::milliseconds(1);
}

GcReport collect_garbage(Store& store, JobStore& job_store, GcOptions options, GcReport earlier_report) {
  GcRun run(store, &job_store, std::move(options), std::move(earlier_report));
  remove_footers(run);
  collect_jobs(run);
  collect_content_objects(run);
  if (run.is_selected(GarbageKind::kAuditLog)) collect_audit_entries(run);
  return run.get_report();
}

}  // namespace exactsplit
