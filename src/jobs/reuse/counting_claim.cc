#include "jobs/reuse/counting_claim.h"

#include <mutex>

#include "cache/cache.h"

namespace exactsplit {

struct CountingClaim::Registry {
  std::mutex mutex;
  std::set<const CountingClaim*> claims;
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

void CountingClaim::renew_claim(bool is_ready, Clock::time_point now) {
  const std::scoped_lock lock(registry_->mutex);
  is_ready_ = is_ready;
  expiry_time_ = now + kTimeout;
}

void CountingClaim::begin_claim() {
  const std::scoped_lock lock(registry_->mutex);
  if (expiry_time_ != Clock::time_point::min()) return;
  is_ready_ = true;
  expiry_time_ = Clock::now() + kTimeout;
}

std::vector<std::shared_ptr<const ClaimedHistograms>> CountingClaim::list_preceding_claims(
    Clock::time_point now) const {
  std::vector<std::shared_ptr<const ClaimedHistograms>> preceding;
  const std::scoped_lock lock(registry_->mutex);
  for (const CountingClaim* other : registry_->claims) {
    const std::string& other_id = other->context_.job_id;
    const int priority_lead = get_priority_level(other->context_.priority) - get_priority_level(context_.priority);
    if (other_id == context_.job_id || priority_lead < 0 || now >= other->expiry_time_) continue;
    if (other->is_ready_ || priority_lead > 0 || other_id < context_.job_id) preceding.push_back(other->histograms_);
  }
  return preceding;
}

}  // namespace exactsplit
