#include "worker/engine/snapshot_loader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/hash.h"
#include "common/reading_scope.h"
#include "input/dataset.h"
#include "input/inventory/inventory.h"
#include "jobs/memory/memory_demand.h"
#include "protocol/placement/grid_shape.h"
#include "store/content_object.h"
#include "worker/engine/apply_outcome.h"
#include "worker/engine/crash_history.h"
#include "worker/engine/placement_summary.h"
#include "worker/inventory/inventory_service.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {
namespace {

uint64_t compute_location_checksum(const Dataset& dataset) {
  const std::string first_uri = dataset.locate_row(0).uri;
  const std::string last_uri = dataset.locate_row(dataset.get_row_count() - 1).uri;
  if (first_uri == last_uri) return compute_checksum(first_uri);
  const std::string_view common(first_uri.begin(), std::ranges::mismatch(first_uri, last_uri).in1);
  // Partition directories come and go too.
  return compute_checksum(common.substr(0, common.rfind('/', common.find('='))));
}

[[noreturn]] void throw_crash_refusal(const std::string& input_description) {
  throw_refused("cannot read {}: 2 workers crashed while reading them; rewrite or remove the files", input_description);
}

// Returns nothing if the tags would burden each poll, or their manifest a worker that has not admitted the job.
Bytes load_column_tags(EngineResources& resources, const Job& job, const Dataset& dataset, uint64_t manifest_bytes) {
  constexpr size_t kMaxColumnCount = 8192;
  constexpr uint64_t kMemoryDivisor = 64;
  if (job.columns.size() > kMaxColumnCount || manifest_bytes > resources.options.memory_limit / kMemoryDivisor)
    return {};
  try {
    return encode_column_tags(job, dataset,
                              *resources.services.object_relay.load_manifest(*job.manifest, std::nullopt));
  } catch (const Error&) {
    return {};  // The members report it.
  }
}

}  // namespace

void SnapshotLoader::check_inventory_crashes() {
  std::vector<wire::CrashRecord> crashes = get_recovery_store().load_crashes();
  if (crashes.size() < 2) return;
  const std::vector<WorkerIdentity> workers = resources_.services.worker_directory.list_workers({});
  InventoryCrashHistory history = assess_inventory_crashes(std::move(crashes), workers);
  if (!history.refused_uris.empty()) {
    std::erase(history.refused_uris, "");
    if (history.refused_uris.empty()) history.refused_uris = definition_.load_job()->input.paths;
    throw_crash_refusal(fmt::format("the files {}", history.refused_uris | std::views::take(kMaxDescribedItemCount)));
  }
  if (!history.suspected_readers.contains(resources_.options.identity.incarnation) ||
      history.suspected_readers.size() == workers.size()) {
    return;
  }
  const auto now = std::chrono::steady_clock::now();
  const std::lock_guard lock(mutex_);
  if (!suspicion_time_) suspicion_time_ = now;
  if (now - *suspicion_time_ < get_stall_timeout(resources_.options))
    throw_unavailable(
        "cannot build the inventory: it has crashed 2 workers of this machine; waiting for another worker");
}

CrashHistory SnapshotLoader::check_row_crashes(const std::vector<wire::CrashRecord>& crashes,
                                               const wire::JobSummary& job,
                                               const std::vector<WorkerIdentity>& workers) {
  CrashHistory history = assess_crashes(crashes, workers);
  if (crashes.size() < 2) return history;
  const std::shared_ptr<const Dataset> dataset = dataset_loader_.load_dataset(job.inventory_digest());
  if (job.reads_files()) history.refused_rows.insert(find_crashing_files(crashes, workers, dataset->list_file_rows()));
  if (!history.refused_rows.empty()) throw_crash_refusal(describe_dataset_rows(dataset.get(), history.refused_rows));
  return history;
}

PlanPointer SnapshotLoader::store_plan(const PlanPointer& plan) {
  // The second reader of the crashed rows may have crashed during the poll.
  if (plan->get_content().has_crashed_reader() && !plan->is_suspended()) {
    check_row_crashes(get_recovery_store().load_crashes(), plan->get_content().job(),
                      resources_.services.worker_directory.list_workers({}));
  }
  const auto record = definition_.find_record();
  if (plan->get_epoch() == 1 && record && record->acceptor == resources_.options.identity.incarnation)
    return get_recovery_store().store_uncontended_plan(plan);
  return get_recovery_store().store_plan(plan);
}

void SnapshotLoader::run_inventory_attempt(bool is_new_job,
                                           const std::function<void(TaskRunner&, FileListMemory&)>& attempt) {
  if (!is_new_job) check_inventory_crashes();
  file_list_runner_.run_attempt([&](FileListMemory& memory) {
    const auto activity = resources_.inventory_claims.begin_attempt(definition_.get_job_id(), task_queue_);
    ReadingScope scope(definition_.get_job_id(), {}, definition_.get_record_checksum());
    scope.count_operations(activity->get_operation_count());
    attempt(*activity, memory);
  });
}

std::optional<wire::JobSummary> SnapshotLoader::summarize_job(bool is_new_job) {
  InventoryService& inventories = resources_.services.inventory_service;
  std::unique_lock lock(mutex_);
  std::optional<wire::JobSummary> summary = summary_;
  lock.unlock();
  // A queued job must not decode its file list for each poll.
  if (summary && inventories.has_inventory(summary->inventory_digest())) return summary;
  const auto check_digest = [this](const std::string& digest) {
    check_legacy_inventory(resources_.services.store, resources_.options.storage, resources_.services.job_store,
                           definition_.load_record(), digest);
  };
  if (!is_new_job && !definition_.load_job()->input.inventory &&
      !resources_.inventory_claims.wait_for_claim(*definition_.load_record(), task_queue_))
    return std::nullopt;
  run_inventory_attempt(is_new_job, [&](TaskRunner& task_runner, FileListMemory& memory) {
    summary = create_summary(inventories.pin_inventory(*definition_.load_record(), *definition_.load_job(), task_runner,
                                                       memory, is_new_job, check_digest));
  });
  lock.lock();
  summary_ = summary;
  return summary;
}

wire::JobSummary SnapshotLoader::create_summary(const std::shared_ptr<const Inventory>& inventory) {
  const auto record = definition_.load_record();
  const auto job = definition_.load_job();
  const std::shared_ptr<const Dataset> dataset = dataset_loader_.create_dataset(inventory);
  wire::JobSummary summary;
  summary.set_inventory_digest(inventory->digest);
  summary.set_file_list_bytes(estimate_file_list_memory(inventory->files));
  const uint64_t manifest_bytes =
      job->manifest ? get_content_object_size(resources_.services.store, get_manifest_key(*job->manifest)).value_or(0)
                    : 0;
  summary.set_min_state_bytes(compute_file_list_state_bytes(summary.file_list_bytes()) +
                              std::max(manifest_bytes, estimate_min_state_bytes(record->kind, record->parameters, *job,
                                                                                dataset->get_row_count())));
  summary.set_record_checksum(record->checksum);
  summary.set_submission_time_ms(record->submission_time_ms);
  summary.set_priority(static_cast<uint32_t>(record->priority));
  summary.set_submitter(record->submitter);
  summary.set_row_count(dataset->get_row_count());
  summary.set_column_count(job->columns.size());
  summary.set_class_count(job->settings.get_class_count());
  summary.set_max_state_bytes(
      estimate_max_state_bytes(record->kind, record->parameters, *job, dataset->get_row_count()));
  summary.set_expected_state_bytes(
      estimate_expected_state_bytes(record->kind, record->parameters, *job, dataset->get_row_count(), manifest_bytes));
  summary.set_requested_worker_count(record->worker_count);
  summary.set_location_checksum(compute_location_checksum(*dataset));
  summary.set_reads_files(dataset->get_stored_bytes() != 0);
  summary.set_cites_manifest(job->manifest.has_value());
  summary.set_has_local_input(
      std::ranges::any_of(job->input.paths, [](const std::string& path) { return path.starts_with("local://"); }));
  summarize_columns(*record, *job, *dataset, summary);
  if (job->manifest && needs_complete_blocks(summary) && !summary.column_groups().empty())
    summary.set_column_tags(load_column_tags(resources_, *job, *dataset, manifest_bytes));
  const std::lock_guard lock(mutex_);
  stripe_bounds_ = list_stripe_bounds(*dataset);
  return summary;
}

// A worker that has not summarized the job knows the stripes only while it is a member.
std::shared_ptr<const std::vector<uint64_t>> SnapshotLoader::find_stripe_bounds() {
  const Dataset* dataset = dataset_loader_.is_in_use() ? dataset_loader_.find_dataset() : nullptr;
  const std::lock_guard lock(mutex_);
  if (!stripe_bounds_ && dataset != nullptr) stripe_bounds_ = list_stripe_bounds(*dataset);
  return stripe_bounds_;
}

StoreSnapshot SnapshotLoader::load_snapshot(const LoadStoreSnapshot& request) {
  // Each read is a round trip to the store, so independent ones run in parallel.
  const std::shared_future workers =
      std::async(std::launch::async, [this] { return resources_.services.worker_directory.list_workers({}); });
  const bool is_new_job = is_new_job_.exchange(false);
  if (!is_new_job && !definition_.is_record_stored()) return {.has_outcome = true};
  // The submission of a new job has just checked the store's marker, so a probe suffices.
  auto has_outcome = std::async(std::launch::async, [this, is_new_job] {
    JobStore& job_store = resources_.services.job_store;
    const auto record = definition_.load_record();
    return is_new_job ? job_store.has_outcome(*record) : job_store.load_outcome(*record) != nullptr;
  });
  StoreSnapshot snapshot{.acceptor = definition_.load_record()->acceptor};
  if (!is_new_job) {
    snapshot.latest_plan = get_recovery_store().load_latest_plan();
    if (has_outcome.get()) return {.has_outcome = true};
  }
  if (!dataset_loader_.is_in_use()) {
    const std::lock_guard lock(mutex_);
    snapshot.memory_refusal = snapshot_refusal_;
  }
  try {
    if (!snapshot.memory_refusal) complete_snapshot(request, is_new_job, workers, snapshot);
  } catch (const FileListBusyError&) {
    snapshot.is_busy = true;
  } catch (const Error& error) {
    if (error.get_cause() != ErrorCause::kMemoryLimit) throw;
    const std::lock_guard lock(mutex_);
    snapshot.memory_refusal = snapshot_refusal_ = resources_.memory_budget.encode_refusal(error, snapshot.job);
  }
  if (is_new_job) snapshot.has_outcome = has_outcome.get();
  snapshot.leased_workers = workers.get();
  return snapshot;
}

void SnapshotLoader::complete_snapshot(const LoadStoreSnapshot& request, bool is_new_job,
                                       const std::shared_future<std::vector<WorkerIdentity>>& workers,
                                       StoreSnapshot& snapshot) {
  std::optional<wire::JobSummary> summary =
      snapshot.latest_plan ? snapshot.latest_plan->get_content().job() : summarize_job(is_new_job);
  if (!summary) {
    snapshot.has_outcome = true;
    return;
  }
  snapshot.job = std::move(*summary);
  snapshot.stripe_bounds = find_stripe_bounds();
  if (!snapshot.latest_plan) return;
  snapshot.job.set_min_state_bytes(std::max(snapshot.job.min_state_bytes(), cache_.get_state_bytes()));
  snapshot.leased_workers = workers.get();
  snapshot.overdue_workers = resources_.services.worker_directory.list_overdue_workers();

  InventoryService& inventories = resources_.services.inventory_service;
  if (const std::string& digest = snapshot.job.inventory_digest(); !inventories.has_inventory(digest)) {
    dataset_loader_.restore_inventory();
    run_inventory_attempt(is_new_job, [&](TaskRunner& task_runner, FileListMemory& memory) {
      inventories.restore_inventory(*definition_.load_record(), digest, task_runner, memory);
    });
  }
  const std::vector<wire::CrashRecord> crashes = get_recovery_store().load_crashes();
  CrashHistory history = check_row_crashes(crashes, snapshot.job, snapshot.leased_workers);
  snapshot.has_crashed_reader = !crashes.empty();
  snapshot.crashing_rows = std::move(history.crashing_rows);
  snapshot.suspected_readers = std::move(history.suspected_readers);
  const bool has_leased_member =
      std::ranges::any_of(snapshot.leased_workers, [&snapshot](const WorkerIdentity& worker) {
        return snapshot.latest_plan->find_slot(worker.incarnation) &&
               !snapshot.overdue_workers.contains(worker.incarnation);
      });
  snapshot.omits_checkpoints = snapshot.latest_plan->get_content().is_requeued() && !request.is_admitted;
  if (snapshot.omits_checkpoints) return;
  if (request.needs_checkpoints && (!has_leased_member || snapshot.latest_plan->is_suspended())) {
    const auto check_size = [&](uint64_t size_bytes) {
      snapshot.job.set_min_state_bytes(std::max(snapshot.job.min_state_bytes(), size_bytes));
      if (const std::optional<Error> refusal = resources_.memory_budget.find_refusal(snapshot.job))
        throw Error(*refusal);
    };
    snapshot.checkpoints = get_recovery_store().load_checkpoints(*snapshot.latest_plan, check_size);
  }
}

}  // namespace exactsplit
