#include "protocol/membership/memory_survey.h"

namespace exactsplit {

void MemorySurvey::record_reply(Incarnation worker, const wire::PollReply& reply) {
  cache_bytes_by_worker_[worker] = reply.cache_bytes();
  if (!reply.has_memory_refusal()) return;
  refusing_workers_.insert(worker);
  record_refusal(reply.memory_refusal());
}

void MemorySurvey::record_refusal(const wire::MemoryRefusal& refusal) {
  if (!refusal_ || refusal.cache_bytes() > refusal_->cache_bytes()) refusal_ = refusal;
}

std::optional<uint64_t> MemorySurvey::find_cache_bytes(Incarnation worker) const {
  const auto entry = cache_bytes_by_worker_.find(worker);
  return entry == cache_bytes_by_worker_.end() ? std::nullopt : std::optional(entry->second);
}

bool MemorySurvey::is_too_small(Incarnation worker) const {
  if (!refusal_) return false;
  return refusing_workers_.contains(worker) || find_cache_bytes(worker).value_or(UINT64_MAX) <= refusal_->cache_bytes();
}

}  // namespace exactsplit
