#include "jobs/reuse/counting_claim.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "cache/cache.h"

namespace exactsplit {

struct CountingClaim::Registry {
  std::mutex mutex;
  std::set<const CountingClaim*> claims;
  uint64_t logical_time = 0;
};

CountingClaim::CountingClaim(const JobContext& context, ClaimedHistograms histograms)
    : context_(context),
      histograms_(std::make_shared<const ClaimedHistograms>(std::move(histograms))),
      registry_(context.cache->find_or_create_object<Registry>(
          {"counting_claims"}, [] { return SizedObject<Registry>{std::make_shared<Registry>(), sizeof(Registry)}; })) {
  const std::scoped_lock lock(registry_->mutex);
  registry_->claims.insert(this);
}

CountingClaim::~CountingClaim() {
  const std::scoped_lock lock(registry_->mutex);
  registry_->claims.erase(this);
}

void CountingClaim::record_task(Clock::time_point now) {
  const std::scoped_lock lock(registry_->mutex);
  repeats_lookup_ = false;
  task_time_ = ++registry_->logical_time;
  expiry_time_ = now + kTimeout;
}

OtherJobWait CountingClaim::begin_lookup_round(const std::function<bool(const ClaimList&)>& is_worth_waiting,
                                               Clock::time_point now) {
  ClaimList claims;
  std::unique_lock lock(registry_->mutex);
  repeats_lookup_ = expiry_time_ != Clock::time_point::min();
  expiry_time_ = now + kTimeout;
  for (const CountingClaim* other : registry_->claims) {
    if (!is_preceded_by(*other, now) || other->histograms_->columns.size() > 2 * histograms_->columns.size()) continue;
    claims.push_back(other->histograms_);
    task_time_ = std::max(task_time_, other->task_time_);
  }
  const bool has_new_task = std::exchange(reported_task_time_, task_time_) != task_time_;
  lock.unlock();
  if (claims.empty() || !is_worth_waiting(claims)) return OtherJobWait::kNone;
  return has_new_task ? OtherJobWait::kAdvancing : OtherJobWait::kIdle;
}

bool CountingClaim::is_preceded_by(const CountingClaim& other, Clock::time_point now) const {
  const std::string& other_id = other.context_.job_id;
  const int priority_lead = get_priority_level(other.context_.priority) - get_priority_level(context_.priority);
  if (other_id == context_.job_id || priority_lead < 0 || now >= other.expiry_time_) return false;
  return !other.repeats_lookup_ || priority_lead > 0 || other_id < context_.job_id;
}

}  // namespace exactsplit
