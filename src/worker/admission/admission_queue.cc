#include "worker/admission/admission_queue.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "common/job_priority.h"
#include "protocol/membership/queue_rank.h"

namespace exactsplit {
namespace {

int get_rank_level(const wire::JobSummary& job) {
  return get_priority_level(static_cast<JobPriority>(job.rank().priority()));
}

}  // namespace

// The memory of a set of jobs.
class AdmissionQueue::Usage {
 public:
  Usage(const MemoryBudget& budget, uint64_t committed_bytes) : budget_(&budget), committed_bytes_(committed_bytes) {}

  void add_claim(const Claim& claim) {
    const uint64_t size_bytes = claim.commitment ? claim.cache->get_committed_bytes() : claim.demand.committed_bytes;
    committed_bytes_ += size_bytes;
    (claim.is_small ? small_bytes_ : large_bytes_) +=
        std::min(size_bytes + claim.demand.data_bytes,
                 claim.is_small ? budget_->get_small_job_cache_bytes() : get_large_limit());
  }

  [[nodiscard]] bool has_room(const Claim& claim) const {
    Usage sum = *this;
    sum.add_claim(claim);
    return sum.committed_bytes_ <= compute_max_committed_bytes(budget_->get_cache_bytes()) &&
           (claim.is_small ? sum.small_bytes_ <= budget_->get_cache_bytes() / 8 * 3
                           : sum.large_bytes_ <= get_large_limit());
  }

 private:
  [[nodiscard]] uint64_t get_large_limit() const { return budget_->get_cache_bytes() / 2; }

  const MemoryBudget* budget_;
  uint64_t committed_bytes_;
  uint64_t large_bytes_ = 0;
  uint64_t small_bytes_ = 0;
};

void AdmissionQueue::advance_time(Seconds elapsed) {
  // The tick after a pause must not expire a poll that has just arrived.
  elapsed = std::min(elapsed, timeouts_.get_heartbeat_interval());
  now_ += elapsed;
  for (Claim& claim : claims_) {
    if (!claim.progress && now_ >= claim.expiry_time) release_claim(claim, /*keeps_rank=*/false);
    if (claim.job) update_promotion(claim, elapsed);
  }
  claims_.remove_if([](const Claim& claim) { return claim.cache == nullptr && !claim.job; });
  is_stale_ = true;
  evaluate_claims();
}

std::vector<std::string> AdmissionQueue::list_decidable_jobs() {
  evaluate_claims();
  std::vector<std::string> job_ids;
  for (const Claim& claim : claims_) {
    if (claim.decision_deadline && claim.entitlement_time) job_ids.push_back(claim.job_id);
  }
  return job_ids;
}

std::vector<std::string> AdmissionQueue::list_waiting_jobs() const {
  std::vector<std::string> job_ids;
  for (const Claim& claim : claims_) {
    if (claim.job && !claim.commitment) job_ids.push_back(claim.job_id);
  }
  return job_ids;
}

void AdmissionQueue::update_promotion(Claim& claim, Seconds elapsed) {
  wire::JobSummary& job = *claim.job;
  if (claim.is_starving) claim.starved_seconds += elapsed;
  if (claim.progress && now_ - claim.progress->start_time > timeouts_.get_promotion_duration()) {
    claim.starved_seconds = 0;
    if (job.rank().priority() != job.priority()) change_rank(job, job.priority(), /*round=*/1);
  } else if (claim.is_starving && claim.starved_seconds > timeouts_.get_starvation_timeout()) {
    claim.starved_seconds = 0;
    change_rank(job, static_cast<uint32_t>(JobPriority::kHigh), /*round=*/0);
    assign_round(claim);
  }
}

void AdmissionQueue::update_claim(Claim& claim, const wire::JobSummary& job) {
  wire::QueueRank rank = job.rank();
  if (claim.job) merge_rank(rank, claim.job->rank());
  *claim.job.emplace(job).mutable_rank() = rank;
  if (rank.round() == 0) assign_round(claim);
  is_stale_ = true;
}

void AdmissionQueue::assign_round(Claim& claim) {
  uint64_t first_waiting_round = UINT64_MAX;
  auto rivals = claims_ | std::views::filter([&claim](const Claim& other) {
                  return &other != &claim && other.job && other.job->rank().priority() == claim.job->rank().priority();
                });
  for (const Claim& other : rivals) {
    if (!other.commitment) first_waiting_round = std::min(first_waiting_round, other.job->rank().round());
  }
  uint64_t round = first_waiting_round == UINT64_MAX ? 1 : first_waiting_round;
  for (const Claim& other : rivals) {
    const uint64_t other_round = other.job->rank().round();
    if (other.job->submitter() == claim.job->submitter() || (other.commitment && other_round <= first_waiting_round))
      round = std::max(round, other_round + 1);
  }
  claim.job->mutable_rank()->set_round(round);
}

AdmissionQueue::Usage AdmissionQueue::measure_other_usage() const {
  uint64_t size_bytes = cache_.get_committed_bytes();
  for (const Claim& claim : claims_) {
    if (claim.commitment) size_bytes -= std::min(size_bytes, claim.cache->get_committed_bytes());
  }
  return {budget_, size_bytes};
}

void AdmissionQueue::evaluate_claims() {
  if (!std::exchange(is_stale_, false)) return;
  claims_.sort([](const Claim& first, const Claim& second) {
    if (!first.job || !second.job) return first.job && !second.job;
    const auto get_order = [](const Claim& claim) {
      const wire::QueueRank& rank = claim.job->rank();
      return std::tuple(-get_rank_level(*claim.job), rank.round(), rank.time_ms(), std::string_view(claim.job_id));
    };
    return get_order(first) < get_order(second);
  });
  auto claims = claims_ | std::views::take_while([](const Claim& claim) { return claim.job.has_value(); });
  double max_cell_count = 0;
  for (const Claim& claim : claims) max_cell_count = std::max(max_cell_count, count_cells(*claim.job));

  Usage usage = measure_other_usage();
  bool has_large_job = false;
  std::array<uint32_t, 2> waiting_counts{};      // By is_small.
  std::set<std::pair<bool, int>> served_levels;  // With is_small.
  for (Claim& claim : claims) {
    const wire::JobSummary& job = *claim.job;
    const auto estimate_demand = [&](JobRole role) { return budget_.estimate_demand(job, claim.worker_count, role); };
    claim.is_small = is_small_job(count_cells(job), max_cell_count);
    if (claim.is_small && job.priority() == static_cast<uint32_t>(JobPriority::kHigh)) {
      // It would be slower than alone if it were planned for less memory than it can use.
      const JobDemand demand = estimate_demand(JobRole::kSmall);
      claim.is_small = demand.committed_bytes + demand.data_bytes <= budget_.get_small_job_cache_bytes();
    }
    if (!claim.commitment) {
      const JobRole large_role = has_large_job ? JobRole::kFurtherLarge : JobRole::kFirstLarge;
      claim.demand = estimate_demand(claim.is_small ? JobRole::kSmall : large_role);
    }
    const bool is_entitled = !claim.commitment && usage.has_room(claim);
    claim.entitlement_time = is_entitled ? claim.entitlement_time.value_or(now_) : std::optional<Seconds>();
    const bool is_served = is_entitled || claim.commitment;
    if (is_served && !claim.is_preempted) {
      usage.add_claim(claim);
      has_large_job |= !claim.is_small;
    }
    claim.predecessor_count = waiting_counts.at(claim.is_small ? 1 : 0);
    if (!claim.commitment) ++waiting_counts.at(claim.is_small ? 1 : 0);
    // A promoted job uses the turn of its own priority, and a demoted one waits among the jobs of its rank.
    const int level = std::min(get_priority_level(static_cast<JobPriority>(job.priority())), get_rank_level(job));
    const bool is_first = served_levels.emplace(claim.is_small, level).second;
    claim.is_starving = is_first && !is_served && job.rank().priority() != static_cast<uint32_t>(JobPriority::kHigh);
  }
  estimate_times();
}

// A member extrapolates its own progress. A waiting job ends once the worker has processed its cells and those of the
// earlier jobs.
void AdmissionQueue::estimate_times() {
  std::array<double, 2> rates{};
  for (Claim& claim : claims_) {
    claim.seconds_left.reset();
    if (!claim.progress || !claim.progress->start_fraction) continue;
    const auto& [start_time, start_fraction, fraction] = *claim.progress;
    if (fraction <= *start_fraction || now_ <= start_time) continue;
    const double fraction_per_second = (fraction - *start_fraction) / (now_ - start_time);
    claim.seconds_left = (1 - fraction) / fraction_per_second;
    rates.at(claim.is_small ? 1 : 0) += fraction_per_second * count_cells(*claim.job);
  }
  std::array<double, 2> cell_counts{};
  for (Claim& claim : claims_) {
    if (!claim.job) continue;
    const size_t index = claim.is_small ? 1 : 0;
    if (rates.at(index) > 0) cells_per_second_.at(index) = rates.at(index);
    cell_counts.at(index) += count_cells(*claim.job) * (claim.progress ? 1 - claim.progress->fraction : 1);
    if (!claim.progress && cells_per_second_.at(index) > 0)
      claim.seconds_left = cell_counts.at(index) / cells_per_second_.at(index);
  }
}

std::vector<AdmissionQueue::Claim*> AdmissionQueue::list_obstacles(const Claim& claim) {
  Usage usage = measure_other_usage();
  std::vector<Claim*> obstacles;
  bool is_later = false;
  for (Claim& other : claims_) {
    if (other.is_preempted || !(other.commitment || (other.entitlement_time && !is_later))) continue;
    if (&other == &claim) {
      is_later = true;
      continue;
    }
    Usage sum = usage;
    sum.add_claim(other);
    if (is_later && !sum.has_room(claim)) {
      obstacles.push_back(&other);
    } else {
      usage = sum;
    }
  }
  return obstacles;
}

bool AdmissionQueue::may_preempt(const Claim& claim, const Claim& obstacle) const {
  return get_rank_level(*claim.job) > get_rank_level(*obstacle.job) ||
         now_ - claim.entitlement_time.value_or(now_) >= timeouts_.get_preemption_delay();
}

bool AdmissionQueue::try_admit_claim(Claim& claim) {
  evaluate_claims();
  if (claim.mode == wire::Poll::RUNNING) {
    // The jobs that are not running yet may be waiting for the memory that this one has on other workers.
    Usage usage = measure_other_usage();
    for (const Claim& other : claims_) {
      if (other.progress && !other.is_preempted) usage.add_claim(other);
    }
    if (!usage.has_room(claim)) return true;
  } else if (!claim.entitlement_time) {
    return false;
  } else if (const std::vector<Claim*> obstacles = list_obstacles(claim); !obstacles.empty()) {
    if (!std::ranges::all_of(obstacles, [&](const Claim* obstacle) { return may_preempt(claim, *obstacle); }))
      return false;
    if (claim.mode != wire::Poll::PREEMPTING) return true;
    for (Claim* obstacle : obstacles) obstacle->is_preempted = true;
    is_stale_ = true;
  }
  // A preempted job has its committed memory until its tasks have ended.
  claim.commitment = budget_.try_commit_demand(claim.demand, *claim.cache, /*is_forced=*/false);
  is_stale_ |= claim.commitment != nullptr;
  return claim.commitment != nullptr;
}

void AdmissionQueue::release_claim(Claim& claim, bool keeps_rank) {
  is_stale_ |= claim.job.has_value();
  claim.commitment.reset();
  claim.progress.reset();
  claim.is_polled = claim.is_preempted = claim.is_starving = false;
  claim.expiry_time = now_ + timeouts_.failure;
  if (keeps_rank) return;
  claim.job.reset();
  claim.entitlement_time.reset();
}

AdmissionTicket::AdmissionTicket(const std::string& job_id, AdmissionQueue& queue, JobCache& cache)
    : queue_(queue), claim_(std::ranges::find_if(queue.claims_, [&job_id](const AdmissionQueue::Claim& claim) {
        return claim.cache == nullptr && claim.job_id == job_id;
      })) {
  if (claim_ == queue.claims_.end()) claim_ = queue.claims_.insert(claim_, {.job_id = job_id});
  claim_->cache = &cache;
}

AdmissionTicket::~AdmissionTicket() {
  queue_.release_claim(*claim_, keeps_rank_);
  claim_->cache = nullptr;
  claim_->decision_deadline.reset();
}

void AdmissionTicket::request_admission(const wire::JobSummary& job, wire::Poll::Mode mode, size_t worker_count) {
  const bool is_queued = mode == wire::Poll::QUEUED || mode == wire::Poll::PREEMPTING;
  claim_->worker_count = worker_count;
  claim_->mode = mode;
  claim_->is_polled = true;
  claim_->decision_deadline = queue_.now_ + (is_queued ? queue_.timeouts_.get_busy_reply_delay() : 0);
  claim_->expiry_time = queue_.now_ + queue_.timeouts_.get_admission_timeout(worker_count);
  queue_.update_claim(*claim_, job);
}

bool AdmissionTicket::take_decision() {
  if (!claim_->decision_deadline) return false;
  if (!claim_->commitment && claim_->is_polled && !queue_.try_admit_claim(*claim_) &&
      queue_.now_ < *claim_->decision_deadline)
    return false;
  claim_->decision_deadline.reset();
  return true;
}

void AdmissionTicket::force_admission(const wire::JobSummary& job) {
  queue_.update_claim(*claim_, job);
  if (!claim_->progress) claim_->progress = {.start_time = queue_.now_};
  if (claim_->commitment) return;
  queue_.evaluate_claims();
  claim_->commitment = queue_.budget_.try_commit_demand(claim_->demand, *claim_->cache, /*is_forced=*/true);
  queue_.is_stale_ = true;
}

// A first poll that this worker has admitted may have failed for another cause than memory.
void AdmissionTicket::release_admission() {
  queue_.release_claim(*claim_, /*keeps_rank=*/claim_->mode != wire::Poll::RUNNING &&
                                    (claim_->mode != wire::Poll::FIRST || !claim_->commitment));
}

void AdmissionTicket::record_progress(double fraction) {
  if (!claim_->progress) return;
  // A resumed job begins with the progress of its checkpoint.
  if (!claim_->progress->start_fraction) claim_->progress->start_fraction = fraction;
  claim_->progress->fraction = fraction;
}

wire::QueueStatus AdmissionTicket::get_status() const {
  queue_.evaluate_claims();
  wire::QueueStatus status;
  if (!claim_->job) return status;
  *status.mutable_rank() = claim_->job->rank();
  status.set_predecessor_count(claim_->predecessor_count);
  status.set_is_entitled(claim_->entitlement_time.has_value());
  if (claim_->seconds_left) status.set_seconds_left(*claim_->seconds_left);
  return status;
}

}  // namespace exactsplit
