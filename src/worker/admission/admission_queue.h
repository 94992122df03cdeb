#pragma once

#include <array>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "protocol/core/timeouts.h"
#include "worker/admission/memory_budget.h"

namespace exactsplit {

// Decides which jobs have one worker's memory. All workers order the jobs alike, by wire::QueueRank. A waiting job is
// entitled if it fits beside the earlier jobs that are admitted or entitled. It is admitted once it also fits beside
// the later admitted ones, and it preempts those that prevent this. So the first job of the order never waits for
// another.
//
// Jobs fit if all committed memory does, and if the large ones, with their cached data, take at most half of the cache
// and the small ones 3/8. Performs no I/O and reads no clock. Not thread-safe, and neither are its tickets.
class AdmissionQueue {
 public:
  // The referenced objects must outlive the queue.
  AdmissionQueue(MemoryBudget& budget, const Cache& cache, Timeouts timeouts)
      : budget_(budget), cache_(cache), timeouts_(timeouts) {}

  void advance_time(Seconds elapsed);
  // Returns the entitled jobs whose polls await a decision, in their order.
  [[nodiscard]] std::vector<std::string> list_decidable_jobs();
  [[nodiscard]] std::vector<std::string> list_waiting_jobs() const;

 private:
  friend class AdmissionTicket;

  // A member's progress since its first epoch on this worker.
  struct Progress {
    Seconds start_time = 0;
    std::optional<double> start_fraction;
    double fraction = 0;
  };

  struct Claim {
    std::string job_id;
    JobCache* cache = nullptr;            // Null while the job has no ticket.
    std::optional<wire::JobSummary> job;  // Empty unless the job waits or is admitted.
    size_t worker_count = 1;
    wire::Poll::Mode mode = wire::Poll::FIRST;
    bool is_polled = false;                    // False after a cancellation.
    std::optional<Seconds> decision_deadline;  // Empty unless a poll is undecided.
    Seconds expiry_time = 0;
    std::shared_ptr<void> commitment;  // Null unless the job is admitted.
    std::optional<Progress> progress;  // Empty unless this worker is a member.
    bool is_preempted = false;
    Seconds starved_seconds = 0;

    // evaluate_claims sets the remaining members, and the demand until the job is admitted.
    JobDemand demand;
    bool is_small = false;
    bool is_starving = false;  // Only jobs of higher priorities precede it.
    std::optional<Seconds> entitlement_time;
    uint32_t predecessor_count = 0;
    std::optional<Seconds> seconds_left;
  };

  class Usage;

  // Sorts claims_, with those that have no job last, and evaluates them. Does nothing unless is_stale_.
  void evaluate_claims();
  void estimate_times();
  void update_promotion(Claim& claim, Seconds elapsed);
  // Adopts `job`, unless the claim's rank supersedes that job's.
  void update_claim(Claim& claim, const wire::JobSummary& job);
  // Gives a job the round after its submitter's last job, and after the jobs that were admitted in their order.
  void assign_round(Claim& claim);
  // Returns the later admitted jobs that must end for the entitled `claim` to fit.
  [[nodiscard]] std::vector<Claim*> list_obstacles(const Claim& claim);
  [[nodiscard]] bool may_preempt(const Claim& claim, const Claim& obstacle) const;
  // Returns whether the poll should be answered now.
  bool try_admit_claim(Claim& claim);
  void release_claim(Claim& claim, bool keeps_rank);
  // Returns the usage of requests, and of ended jobs whose tasks still hold memory.
  [[nodiscard]] Usage measure_other_usage() const;

  MemoryBudget& budget_;
  const Cache& cache_;
  Timeouts timeouts_;
  std::list<Claim> claims_;
  bool is_stale_ = false;
  Seconds now_ = 0;
  std::array<double, 2> cells_per_second_{};  // The latest throughput of the large jobs and of the small ones.
};

// One job's entry in an AdmissionQueue. Destruction releases the admission.
class AdmissionTicket {
 public:
  // The referenced objects must outlive the ticket.
  AdmissionTicket(const std::string& job_id, AdmissionQueue& queue, JobCache& cache);
  AdmissionTicket(const AdmissionTicket&) = delete;
  AdmissionTicket& operator=(const AdmissionTicket&) = delete;
  ~AdmissionTicket();

  // Handles a poll of at most `worker_count` workers. Unless a plan or another poll follows, its effects expire.
  void request_admission(const wire::JobSummary& job, wire::Poll::Mode mode, size_t worker_count);
  // Returns true once for each request, when it is decided. The decision for a queued job waits briefly for room.
  bool take_decision();
  // Admits the job for good, even without room, because this worker is a member of its plan.
  void force_admission(const wire::JobSummary& job);
  // Handles a cancelled poll. A queued job keeps its rank until its next poll, for at most the failure timeout.
  void release_admission();
  // Makes the job keep its rank in the same way after this ticket's destruction.
  void keep_rank() { keeps_rank_ = true; }
  void record_progress(double fraction);

  // Returns nothing unless the job is admitted.
  [[nodiscard]] std::optional<wire::Capacity> get_capacity() const {
    return claim_->commitment ? std::optional(claim_->demand.capacity) : std::nullopt;
  }
  // Returns whether force_admission has been called.
  [[nodiscard]] bool is_member() const { return claim_->progress.has_value(); }
  // Returns whether an earlier job needs this member's memory.
  [[nodiscard]] bool is_preempted() const { return is_member() && claim_->is_preempted; }
  [[nodiscard]] std::optional<Seconds> get_seconds_left() const { return claim_->seconds_left; }
  [[nodiscard]] wire::QueueStatus get_status() const;

 private:
  AdmissionQueue& queue_;
  std::list<AdmissionQueue::Claim>::iterator claim_;
  bool keeps_rank_ = false;
};

}  // namespace exactsplit
