#include "protocol/membership/memory_survey.h"

#include <algorithm>

namespace exactsplit {

void MemorySurvey::record_reply(Incarnation worker, const wire::PollReply& reply) {
  cache_bytes_by_worker_[worker] = reply.cache_bytes();
  max_cache_bytes_ = std::max(max_cache_bytes_, reply.cache_bytes());
  if (!reply.has_memory_refusal()) return;
  refusing_workers_.insert(worker);
  record_refusal(reply.memory_refusal());
}

void MemorySurvey::record_refusal(const wire::MemoryRefusal& refusal) {
  if (!refusal_ || refusal.cache_bytes() > refusal_->cache_bytes()) refusal_ = refusal;
}

void MemorySurvey::record_plan(const wire::Plan& plan) {
  if (plan.has_memory_refusal()) record_refusal(plan.memory_refusal());
  max_cache_bytes_ = std::max(max_cache_bytes_, plan.max_cache_bytes());
  record_pool_size(plan.max_pool_size());
}

void MemorySurvey::record_pool_size(size_t worker_count) {
  max_pool_size_ = std::max(max_pool_size_, static_cast<uint32_t>(worker_count));
}

std::optional<uint64_t> MemorySurvey::find_cache_bytes(Incarnation worker) const {
  const auto entry = cache_bytes_by_worker_.find(worker);
  return entry == cache_bytes_by_worker_.end() ? std::nullopt : std::optional(entry->second);
}

bool MemorySurvey::is_too_small(Incarnation worker) const {
  if (!refusal_) return false;
  return refusing_workers_.contains(worker) || find_cache_bytes(worker).value_or(UINT64_MAX) <= refusal_->cache_bytes();
}

bool MemorySurvey::has_seen_larger_cache() const {
  uint64_t insufficient_bytes = refusal_ ? refusal_->cache_bytes() : 0;
  for (const Incarnation worker : refusing_workers_)
    insufficient_bytes = std::max(insufficient_bytes, cache_bytes_by_worker_.at(worker));
  return max_cache_bytes_ > insufficient_bytes;
}

}  // namespace exactsplit
