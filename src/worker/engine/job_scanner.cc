#include "worker/engine/job_scanner.h"

#include <algorithm>
#include <bit>
#include <chrono>
#include <condition_variable>
#include <utility>

#include "jobs/memory/memory_demand.h"
#include "model/job.h"
#include "step/job_context.h"
#include "worker/admission/memory_budget.h"
#include "worker/engine/inventory_claims.h"
#include "worker/engine/remote_progress.h"
#include "worker/job_store/job_index.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/object_relay.h"
#include "worker/relay/peer_client.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxEarlyScanRank = 16;
// Workers that were started together have their leases by then, so one plan includes them all.
constexpr std::chrono::milliseconds kStartupScanDelay{100};
// Every proposer of a queued job polls all of its workers, and hundreds of them cancel each other's admissions.
constexpr size_t kMaxQueuedJobAdopterCount = 4;
constexpr uint64_t kMaxSmallRecordBytes = uint64_t{32} << 10;

}  // namespace

JobScanner::JobScanner(EngineServices services, WorkerIdentity identity, MemoryBudget& memory_budget,
                       InventoryClaims& inventory_claims, std::function<void(const JobRecord&)> adopt_job,
                       std::function<void(const std::vector<std::string>&)> handle_listing)
    : services_(services),
      identity_(std::move(identity)),
      memory_budget_(memory_budget),
      inventory_claims_(inventory_claims),
      adopt_job_(std::move(adopt_job)),
      handle_listing_(std::move(handle_listing)),
      thread_([this](const std::stop_token& stop_token) { run_scans(stop_token); }) {}

void JobScanner::run_scans(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  const auto wait_for_stop = [&](std::chrono::milliseconds timeout) {
    return stopped.wait_for(lock, stop_token, timeout, [&] { return stop_token.stop_requested(); });
  };
  if (!wait_for_stop(kStartupScanDelay)) run_startup_scan();
  size_t idle_seconds = 0;
  while (!wait_for_stop(std::chrono::seconds(1))) {
    adoption_charges_.clear();
    unreachable_members_.clear();
    try {
      const std::optional<size_t> rank = services_.worker_directory.get_rank();
      if (!rank) continue;
      size_t interval_seconds = (*rank + 1) * (services_.worker_directory.is_idle() ? *rank + 2 : 1);
      // This worker may have replaced the last member of a job, whose leases still count in its rank.
      const bool is_early_scan = is_first_scan_ && *rank < kMaxEarlyScanRank;
      if (is_early_scan || services_.worker_directory.has_recent_failed_probe()) interval_seconds = 1;
      if (++idle_seconds < interval_seconds * services_.store.get_backoff_factor()) continue;
      rank_ = *rank;
      idle_seconds = 0;
      scan_jobs();
      is_first_scan_ = false;
    } catch (const std::exception& exception) {
      log_debug("", "scan for unfinished jobs skipped: {}", exception.what());
    }
  }
}

void JobScanner::run_startup_scan() {
  try {
    if (list_index_entries(services_.store, services_.job_store.get_pool_id()).empty()) return;
    WorkerDirectory& directory = services_.worker_directory;
    if (!directory.estimate_pool_size()) directory.list_workers({});
    rank_ = directory.get_rank().value_or(kMaxEarlyScanRank);
    if (rank_ < kMaxEarlyScanRank) scan_jobs();
  } catch (const std::exception& exception) {
    log_debug("", "startup scan for unfinished jobs skipped: {}", exception.what());
  }
}

void JobScanner::scan_jobs() {
  const std::vector<std::string> job_ids = services_.job_store.list_unfinished_jobs();
  scan_time_ = std::chrono::steady_clock::now();
  if (!job_ids.empty()) services_.worker_directory.mark_busy();
  handle_listing_(job_ids);
  inventory_claims_.retain_jobs(job_ids);
  std::erase_if(scan_counts_, [&](const auto& entry) { return std::ranges::count(job_ids, entry.first) == 0; });
  for (const std::string& job_id : job_ids) ++scan_counts_[job_id].total_count;
  const auto try_job = [&](size_t index, const auto& function) {
    const std::string& job_id = job_ids[index];
    const size_t scan_count = std::as_const(scan_counts_).at(job_id).total_count;
    if (scan_count == 1 && !is_first_scan_) return;  // Most jobs end before the next scan.
    try {
      function(job_id);
    } catch (const std::exception& exception) {
      if (std::has_single_bit(scan_count)) log_warning(job_id, "cannot resume the job: {}", exception.what());
    }
  };
  std::vector<ScannedJob> jobs(job_ids.size());
  services_.job_store.scan_in_batches(
      jobs.size(),
      [&](size_t index) { try_job(index, [&](const std::string& job_id) { jobs[index] = load_job(job_id); }); },
      [&](size_t index) {
        try_job(index, [&](const std::string& job_id) { scan_job(job_id, std::move(jobs[index])); });
      });
}

JobScanner::ScannedJob JobScanner::load_job(const std::string& job_id) const {
  const auto record = services_.job_store.load_record(job_id, RecordContent::kWithoutDocuments);
  if (!record) return {};
  return {record, RecoveryStore(services_.store, job_id, record->checksum).load_latest_plan()};
}

// The acceptor has validated the job. If this worker cannot, it has another release, and must not refuse the job.
void JobScanner::check_job_is_supported(const JobRecord& record) const {
  const Job job = parse_job(record.job_document);
  if (record.omitted_policy_bytes != 0) return;  // This worker only looks for a larger one.
  std::shared_ptr<const Manifest> manifest;
  try {
    if (job.manifest) manifest = services_.object_relay.load_manifest(*job.manifest, std::nullopt);
  } catch (const Error&) {
    return;  // The job's error policy handles a missing or corrupt manifest.
  }
  validate_request(record.kind, record.parameters, job, manifest.get());
}

bool JobScanner::is_healthy(const WorkerIdentity& worker) {
  if (unreachable_members_.contains(worker.incarnation)) return false;
  try {
    std::ignore = services_.peer_client.send_request(worker, {.path = "/healthz"});
    return true;
  } catch (const Error& error) {
    log_info({}, "accepting worker {} fails its health check: {}", worker.api_address, error.what());
    unreachable_members_.insert(worker.incarnation);
    return false;
  }
}

std::optional<JobProgress> JobScanner::fetch_progress(const WorkerIdentity& member, const std::string& job_id) {
  if (unreachable_members_.contains(member.incarnation)) return std::nullopt;
  try {
    return fetch_job_progress(services_.peer_client, member, job_id);
  } catch (const Error& error) {
    log_debug(job_id, "cannot get progress from member {}: {}", member.api_address, error.what());
    unreachable_members_.insert(member.incarnation);
    return std::nullopt;
  }
}

bool JobScanner::is_running_epoch(const WorkerIdentity& member, const std::string& job_id, uint64_t epoch) {
  const std::optional<JobProgress> progress = fetch_progress(member, job_id);
  return progress && progress->epoch >= epoch;
}

void JobScanner::scan_job(const std::string& job_id, ScannedJob job) {
  auto [record, plan] = std::move(job);
  if (!record) return;
  const auto is_responsible = [&](const WorkerIdentity& worker) {
    return plan ? plan->find_slot(worker.incarnation).has_value() : worker.incarnation == record->acceptor;
  };
  // The acceptor may hold a lease and yet be unable to write.
  ScanCounts& counts = scan_counts_.at(job_id);
  const bool is_plan_overdue = !plan && counts.total_count >= counts.overdue_count;
  // A responsible worker may not know the job, if a put that seemed to fail took effect.
  if (is_responsible(identity_)) return adopt_job_(*record);
  auto workers = services_.worker_directory.list_workers(std::chrono::seconds(1 + rank_ * rank_));
  // A listing from before this scan may predate the responsible worker's start.
  if (std::ranges::none_of(workers, is_responsible)) {
    workers = services_.worker_directory.list_workers(
        std::chrono::floor<std::chrono::milliseconds>(std::chrono::steady_clock::now() - scan_time_));
  }
  // A lease does not show that its holder lives, or has received the plan. Members monitor each other, so one that runs
  // the epoch suffices. While a member holds a lease, an adoption only announces the plan.
  const auto responsible = std::ranges::find_if(workers, is_responsible);
  if (!is_plan_overdue && responsible != workers.end() &&
      (plan ? is_running_epoch(*responsible, job_id, plan->get_epoch()) : is_healthy(*responsible))) {
    return;
  }
  if (!plan) {
    const auto find_progress = [&](Incarnation incarnation) {
      const auto worker = std::ranges::find(workers, incarnation, &WorkerIdentity::incarnation);
      return worker == workers.end() ? std::nullopt : fetch_progress(*worker, job_id);
    };
    const InventoryClaims::Claim claim = inventory_claims_.load_latest_claim(*record);
    std::optional<JobProgress> progress = find_progress(claim.holder);
    if (inventory_claims_.is_advancing(job_id, claim, progress)) return;
    if (is_plan_overdue) counts.overdue_count = 2 * counts.total_count;
    if (is_plan_overdue && rank_ >= kMaxQueuedJobAdopterCount) {
      if (claim.holder != record->acceptor) progress = find_progress(record->acceptor);
      if (progress && progress->detail == kBusyWorkersDetail) return;
    }
  }
  record = services_.job_store.load_record(job_id, RecordContent::kComplete,
                                           compute_max_policy_bytes(memory_budget_.get_cache_bytes()));
  if (!record) return;
  // The jobs of many lost workers may not fit together. Those that do not stay in the store until a later scan.
  const uint64_t size_bytes = estimate_record_memory(*record);
  if (size_bytes > kMaxSmallRecordBytes && memory_budget_.is_queue_full()) return;
  check_job_is_supported(*record);
  adoption_charges_.push_back(memory_budget_.charge_queued_record(size_bytes));
  adopt_job_(*record);
}

}  // namespace exactsplit
