#include "worker/engine/job_scanner.h"

#include <algorithm>
#include <bit>
#include <condition_variable>

#include "worker/engine/recovery_store.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"
#include "worker/process/log.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxScansWithoutPlan = 8;

}  // namespace

JobScanner::JobScanner(EngineServices services, WorkerIdentity identity,
                       std::function<void(const std::string&)> adopt_job)
    : services_(services),
      identity_(std::move(identity)),
      adopt_job_(std::move(adopt_job)),
      thread_([this](const std::stop_token& stop_token) { run_scans(stop_token); }) {}

void JobScanner::run_scans(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  size_t idle_seconds = 0;
  while (!stopped.wait_for(lock, stop_token, std::chrono::seconds(1), [&] { return stop_token.stop_requested(); })) {
    try {
      const std::optional<size_t> rank = services_.worker_directory.get_rank();
      if (!rank || ++idle_seconds <= *rank) continue;
      rank_ = *rank;
      idle_seconds = 0;
      scan_jobs();
    } catch (const std::exception& exception) {
      log_debug("", "scan for unfinished jobs skipped: {}", exception.what());
    }
  }
}

void JobScanner::scan_jobs() {
  const std::vector<std::string> job_ids = services_.job_store.list_unfinished_jobs();
  std::erase_if(scan_counts_, [&](const auto& entry) { return std::ranges::count(job_ids, entry.first) == 0; });
  for (const std::string& job_id : job_ids) {
    const size_t scan_count = ++scan_counts_[job_id];
    if (scan_count == 1) continue;  // Most jobs end before the next scan.
    const auto record = services_.job_store.load_record(job_id);
    if (!record) continue;
    const auto workers = services_.worker_directory.list_workers(std::chrono::seconds(1 + rank_ * rank_));
    const PlanPointer plan = RecoveryStore(services_.store, job_id).load_latest_plan();
    const auto is_responsible = [&](const WorkerIdentity& worker) {
      return plan ? plan->find_slot(worker.incarnation).has_value() : worker.incarnation == record->acceptor;
    };
    // The acceptor may hold a lease and yet be unable to write. Attempts are spaced, because each repeats the
    // inventory.
    const bool is_plan_overdue = !plan && scan_count >= kMaxScansWithoutPlan && std::has_single_bit(scan_count);
    // A responsible worker may not know the job, if a put that seemed to fail took effect.
    if (is_plan_overdue || is_responsible(identity_) || std::ranges::none_of(workers, is_responsible))
      adopt_job_(job_id);
  }
}

}  // namespace exactsplit
