#include "worker/engine/outcome_writer.h"

#include <future>

#include "model/job.h"
#include "model/manifest.h"
#include "step/program_traits.h"
#include "store/concurrent_calls.h"
#include "store/content_object.h"
#include "worker/engine/apply_outcome.h"
#include "worker/job_store/job_store.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

Outcome create_outcome(StepExecutor& executor, const std::optional<Error>& error, bool& is_manifest_retained) {
  if (error) {
    return {.state = error->get_kind() == ErrorKind::kRefused ? OutcomeState::kRefused : OutcomeState::kFailed,
            .error = error->what(),
            .cause = error->get_cause()};
  }
  JobOutput output = executor.build_output();
  is_manifest_retained = output.is_manifest_retained;
  return {.state = OutcomeState::kSucceeded,
          .result = std::move(output.result),
          .details = std::move(output.details),
          .run_report = std::move(output.statistics)};
}

// Converts a refusal by the store, such as for an outcome in a newer format, to kUnavailable. It is no property of the
// job, so it must not replace the job's outcome.
auto call_retriable(const auto& store_call) {
  try {
    return store_call();
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    throw_unavailable("cannot save the outcome: {}", error.what());
  }
}

// Reading a large manifest takes most of a save. Its copy is read while the program verifies the original.
std::optional<VerifiedObject> verify_manifest_copy(const JobCompletion& completion, JobLoader& loader) {
  constexpr uint64_t kMinChunkBytes = uint64_t{512} << 10;
  constexpr uint64_t kChunkCount = 8;
  const auto job = loader.get_definition().find_job();
  if (completion.error || !completion.plan || !job || !job->manifest) return std::nullopt;
  // The least state includes the stored manifest.
  const uint64_t chunk_bytes = completion.plan->get_content().job().min_state_bytes() / kChunkCount;
  if (chunk_bytes < kMinChunkBytes) return std::nullopt;
  return verify_retained_copy(loader.get_store(), get_manifest_key(*job->manifest),
                              std::min(chunk_bytes, kChunkCount * kMinChunkBytes));
}

void save_outcome(const JobCompletion& completion, JobLoader& loader, JobStore& job_store,
                  const std::shared_future<bool>& is_record_stored) {
  const auto record = loader.get_definition().load_record();
  loader.evict_encoded_manifest();
  Outcome outcome;
  BundleCopies copies;
  bool is_manifest_retained = false;
  bool is_inventory_retained = false;
  // After a restore, a job that has written _SUCCESS has a new host or a later epoch.
  const bool may_be_restored = !completion.is_first_run || (completion.plan && completion.plan->get_epoch() > 1);
  // Only then will the program retain its manifest, and has no other worker saved the job.
  const bool retains_bundle = !may_be_restored && !completion.error &&
                              get_program_traits(record->kind).freezes_columns &&
                              !record->job_document.contains("manifest");
  const auto restore_inventory = [&] { loader.get_dataset_loader().restore_inventory(); };
  const auto build_outcome = [&] {
    outcome = create_outcome(*completion.executor, completion.error, is_manifest_retained);
  };
  if (get_program_traits(record->kind).writes_output) {
    // The output's commit names the inventory.
    restore_inventory();
    build_outcome();
  } else {
    run_concurrently(
        restore_inventory, build_outcome, [&] { copies.manifest = verify_manifest_copy(completion, loader); },
        [&] { is_inventory_retained = retains_bundle && loader.get_dataset_loader().try_retain_small_inventory(); });
    copies.are_stored = is_manifest_retained && is_inventory_retained;
  }
  if (!is_record_stored.get()) return;
  outcome = resolve_outcome(
      loader.get_store(), loader.get_storage(), job_store, *record, std::move(outcome),
      [&loader] { return loader.get_definition().load_record(); },
      std::bind_front(&JobLoader::create_inventory, &loader), may_be_restored);
  if (completion.plan && outcome.inventory_digest.empty())
    outcome.inventory_digest = completion.plan->get_content().job().inventory_digest();
  RunReport report = completion.report;
  report.add_missing_plans(std::bind_front(&RecoveryStore::try_load_plan, loader.get_recovery_store()));
  outcome.run_report.update(
      report.build_document(static_cast<double>(get_unix_time_ms() - record->submission_time_ms) / 1000));
  std::function<void()> check_store;
  if (completion.error && loader.has_missing_object()) {
    check_store = [&] {
      if (loader.is_missing_object_restored()) throw_unavailable("cannot save the error: a missing object is restored");
    };
  }
  const auto saved =
      call_retriable([&] { return job_store.save_outcome(*record, std::move(outcome), copies, check_store); });
  log_info(loader.get_job_id(), "outcome is durable: {}", get_state_name(saved->state));
}

// Throws kUnavailable unless the store takes a durable write. `plan` may be null.
void check_store_is_writable(const PlanPointer& plan, const JobLoader& loader) {
  if (plan) {
    std::ignore = loader.get_recovery_store().store_plan(plan, /*needs_barrier=*/true);
    return;
  }
  const std::string key = "checks/" + loader.get_job_id();
  loader.get_store().put_if_absent(key, "");
  loader.get_store().remove(key);
}

}  // namespace

void write_outcome(const JobCompletion& completion, JobLoader& loader, JobStore& job_store) {
  const std::shared_future is_record_stored = std::async(std::launch::async | std::launch::deferred,
                                                         [&] { return loader.get_definition().is_record_stored(); });
  // The check overlaps the puts of content objects, which do no harm in a store that has lost the job.
  const auto record = loader.get_definition().find_record();
  if ((completion.error || !record || get_program_traits(record->kind).writes_output) && !is_record_stored.get())
    return;
  // A restore in place may delete the object before clusters/. The job stays in the index, so it is adopted again.
  if (completion.error && loader.is_missing_object_restored()) {
    log_info(loader.get_job_id(), "error discarded, because a missing object has been restored: {}",
             completion.error->what());
    return;
  }
  loader.set_write_pending(true);
  try {
    save_outcome(completion, loader, job_store, is_record_stored);
  } catch (const std::exception&) {
    // If the store accepts another write, the fault concerns only this job, and must not cost the worker its lease.
    check_store_is_writable(completion.plan, loader);
    loader.set_write_pending(false);
    if (is_record_stored.get()) throw;
  }
  loader.set_write_pending(false);
}

}  // namespace exactsplit
