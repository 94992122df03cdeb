#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "worker/engine/job_engine.h"
#include "worker/engine/recovery_store.h"

namespace exactsplit {

class InventoryClaims;
class MemoryBudget;

// Looks in the store for unfinished jobs that no worker runs. The worker with rank 0 scans every second, and later ones
// less often, so the store's load grows only slowly with the cluster. A worker that has found a peer unreachable also
// scans every second. All intervals grow while the store throttles requests.
class JobScanner {
 public:
  // `adopt_job` is called on the scanner's thread, and so is `handle_listing`, with each scan's unfinished jobs.
  // `memory_budget` and `inventory_claims` must outlive the scanner.
  JobScanner(EngineServices services, WorkerIdentity identity, MemoryBudget& memory_budget,
             InventoryClaims& inventory_claims, std::function<void(const JobRecord&)> adopt_job,
             std::function<void(const std::vector<std::string>&)> handle_listing);

 private:
  struct ScannedJob {
    std::shared_ptr<const JobRecord> record;  // Without documents. Null if it is absent, or a read has failed.
    PlanPointer plan;
  };

  struct ScanCounts {
    size_t total_count = 0;    // The scans that have listed the job.
    size_t overdue_count = 8;  // From this total_count on, a job without a plan is overdue.
  };

  void run_scans(const std::stop_token& stop_token);
  // Resumes the jobs of a pool whose workers were all replaced. Costs one listing if the pool has no unfinished job.
  void run_startup_scan();
  void scan_jobs();
  [[nodiscard]] ScannedJob load_job(const std::string& job_id) const;
  void scan_job(const std::string& job_id, ScannedJob job);
  bool is_healthy(const WorkerIdentity& worker);
  // Returns nothing if `member` is unreachable, or neither plans nor runs the job.
  std::optional<JobProgress> fetch_progress(const WorkerIdentity& member, const std::string& job_id);
  // Returns whether `member` reports that it runs `epoch` of the job, or a later one.
  bool is_running_epoch(const WorkerIdentity& member, const std::string& job_id, uint64_t epoch);
  void check_job_is_supported(const JobRecord& record) const;

  EngineServices services_;
  WorkerIdentity identity_;
  MemoryBudget& memory_budget_;
  InventoryClaims& inventory_claims_;
  std::function<void(const JobRecord&)> adopt_job_;
  std::function<void(const std::vector<std::string>&)> handle_listing_;
  size_t rank_ = 0;
  bool is_first_scan_ = true;
  std::chrono::steady_clock::time_point scan_time_;  // When the current scan had listed its jobs.
  std::map<std::string, ScanCounts> scan_counts_;    // Of each unfinished job.
  std::set<Incarnation> unreachable_members_;        // In this scan, so that each costs one timeout.
  // Of the jobs that the last scan adopted. Their hosts charge the records only after they have loaded them.
  std::vector<std::shared_ptr<void>> adoption_charges_;
  std::jthread thread_;
};

}  // namespace exactsplit
