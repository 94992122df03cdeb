#include "blocks/shared_scans.h"

#include <algorithm>

#include "input/io/read_statistics.h"

namespace exactsplit {

std::shared_ptr<void> SharedScans::join_scan(uint64_t scan_id) {
  const std::lock_guard lock(mutex_);
  ++job_counts_[scan_id];
  return {this, [this, scan_id](void*) {
            const std::lock_guard leave_lock(mutex_);
            if (--job_counts_.at(scan_id) == 0) job_counts_.erase(scan_id);
            if (std::ranges::any_of(job_counts_, [](const auto& entry) { return entry.second > 1; })) return;
            while (!retained_blocks_.empty()) release_oldest_block();
          }};
}

bool SharedScans::is_shared(uint64_t scan_id) const {
  const std::lock_guard lock(mutex_);
  const auto entry = job_counts_.find(scan_id);
  return entry != job_counts_.end() && entry->second > 1;
}

std::shared_ptr<void> SharedScans::claim_key(const std::string& key) {
  std::unique_lock lock(mutex_);
  const Clock::time_point wait_deadline = Clock::now() + claim_timeout_;
  for (auto claim = claim_deadlines_.find(key); claim != claim_deadlines_.end(); claim = claim_deadlines_.find(key)) {
    const InputWaitScope wait_scope;
    const Clock::time_point deadline = std::min(claim->second, wait_deadline);
    if (claim_ended_.wait_until(lock, deadline) == std::cv_status::timeout) break;
  }
  const Clock::time_point deadline = claim_deadlines_[key] = Clock::now() + claim_timeout_;
  return {this, [this, key, deadline](void*) {
            const std::lock_guard end_lock(mutex_);
            const auto claim = claim_deadlines_.find(key);
            if (claim != claim_deadlines_.end() && claim->second == deadline) claim_deadlines_.erase(claim);
            claim_ended_.notify_all();
          }};
}

bool SharedScans::is_claimed(const std::string& key) const {
  const std::lock_guard lock(mutex_);
  return claim_deadlines_.contains(key);
}

void SharedScans::retain_block(JobCache& cache, const CacheKey& key, const SharedBuffer& content) {
  const std::lock_guard lock(mutex_);
  if (retained_addresses_.contains(content.get()) || content->capacity() > max_retained_bytes_) return;
  while (retained_bytes_ + content->capacity() > max_retained_bytes_) release_oldest_block();
  SharedBuffer kept;
  while (!(kept = cache.displace_buffers(key, content))) {
    if (retained_blocks_.empty()) return;
    release_oldest_block();
  }
  if (!retained_addresses_.insert(kept.get()).second) return;
  retained_bytes_ += kept->capacity();
  retained_blocks_.push_back(std::move(kept));
}

void SharedScans::release_oldest_block() {
  retained_bytes_ -= retained_blocks_.front()->capacity();
  retained_addresses_.erase(retained_blocks_.front().get());
  retained_blocks_.pop_front();
}

}  // namespace exactsplit
