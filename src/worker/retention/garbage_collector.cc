#include "worker/retention/garbage_collector.h"

#include "worker/job_store/audit_log.h"
#include "worker/job_store/job_store.h"
#include "worker/retention/content_collector.h"
#include "worker/retention/reference_scan.h"

namespace exactsplit {
namespace {

// Returns the job's state, and replaces its outcome with a tombstone if the run removes the job.
RetentionState expire_job(GcRun& run, const std::string& job_id) {
  std::shared_ptr<const Outcome> outcome;
  run.try_read("job_id=" + job_id, [&] {
    if (const auto record = run.job_store.load_record(job_id, RecordContent::kWithoutDocuments))
      outcome = run.job_store.load_outcome(*record);
  });
  if (!outcome) return RetentionState::kUnfinished;
  if (outcome->is_tombstone) {
    run.job_store.remove_outcome(job_id, run.options.is_dry_run);  // An interrupted run may have missed a later key.
    return RetentionState::kRemoved;
  }
  if (outcome->completion_time_ms >= run.options.cutoff_time_ms) return RetentionState::kRecent;
  const GarbageKind kind =
      outcome->state == OutcomeState::kSucceeded ? GarbageKind::kSucceededJobs : GarbageKind::kUnsuccessfulJobs;
  if (!run.is_selected(kind)) return RetentionState::kExpired;
  run.add_totals(kind, {1, run.job_store.remove_outcome(job_id, run.options.is_dry_run)});
  return RetentionState::kRemoved;
}

// A paused worker may write objects of a job whose record an earlier run has removed.
RetentionState load_job_state(GcRun& run, const std::string& job_id) {
  if (!is_job_id(job_id)) return RetentionState::kUnfinished;
  if (run.get_job_state(job_id) == RetentionState::kUnfinished) {
    run.try_read("job_id=" + job_id, [&] {
      if (run.job_store.has_tombstone(job_id)) run.set_job_state(job_id, RetentionState::kRemoved);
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

void collect_jobs(GcRun& run) {
  run.process_entries(kRecordPrefix, [&](const StoreEntry& entry) {
    const std::string job_id = extract_job_id(entry.key, kRecordPrefix);
    if (is_job_id(job_id)) run.set_job_state(job_id, expire_job(run, job_id));
  });
  // Workers restore a record from its index entry, so the entry goes first.
  remove_job_entries(run, "active/", RetentionState::kExpired);
  remove_job_entries(run, "submissions/", RetentionState::kRemoved);
  remove_job_entries(run, "owners/", RetentionState::kRemoved);
  run.process_entries(kJobPrefix, [&](const StoreEntry& entry) {
    // Without the decision of an `apply` job, a paused worker could complete the output of a cancelled job.
    if (entry.key.ends_with("/commit")) return;
    const std::string job_id = extract_job_id(entry.key, kJobPrefix);
    if (load_job_state(run, job_id) < RetentionState::kExpired) return;
    run.remove_object(entry.key, GarbageKind::kLeftovers);
    remove_job_directories(run, job_id);
  });
  run.process_entries(kRecordPrefix, [&](const StoreEntry& entry) {
    const std::string job_id = entry.key.substr(kRecordPrefix.size());
    remove_job_directories(run, job_id);
    if (run.get_job_state(job_id) == RetentionState::kRemoved) run.remove_object(entry.key, GarbageKind::kLeftovers);
  });
}

}  // namespace

GcReport collect_garbage(Store& store, JobStore& job_store, GcOptions options) {
  GcRun run(store, job_store, std::move(options));
  run.process_entries("footers/", [&](const StoreEntry& entry) {
    if (run.is_old(entry)) run.remove_object(entry.key, GarbageKind::kFooters);
  });
  collect_jobs(run);
  collect_content_objects(run);
  if (run.is_selected(GarbageKind::kAuditLog)) {
    const std::string end_key = fmt::format("{}{:013}", kAuditPrefix, run.options.cutoff_time_ms);
    run.process_entries(kAuditPrefix, [&](const StoreEntry& entry) {
      if (entry.key < end_key) run.remove_object(entry.key, GarbageKind::kAuditLog);
    });
  }
  return run.get_report();
}

}  // namespace exactsplit
