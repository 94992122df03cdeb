#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "cache/cache.h"

namespace exactsplit {

// Lets one worker's jobs on the same rows load each block once (journal/shared-scans.md). One thread at a time loads a
// block, and the latest blocks stay in the memory cache for the jobs that follow. Thread-safe. Must outlive its
// results.
class SharedScans {
 public:
  // A claim expires after `claim_timeout`, so that a blocked or suspended task delays no other for longer.
  explicit SharedScans(uint64_t max_retained_bytes, std::chrono::milliseconds claim_timeout = std::chrono::seconds(1))
      : max_retained_bytes_(max_retained_bytes), claim_timeout_(claim_timeout) {}

  // A job belongs to the scan while it holds the result.
  [[nodiscard]] std::shared_ptr<void> join_scan(uint64_t scan_id);
  // Returns whether several jobs belong to the scan.
  [[nodiscard]] bool is_shared(uint64_t scan_id) const;

  // Waits while another thread has an unexpired claim of `key`. Destroying the result ends this thread's claim.
  [[nodiscard]] std::shared_ptr<void> claim_key(const std::string& key);
  [[nodiscard]] bool is_claimed(const std::string& key) const;

  // Puts `content` in the memory cache if that has any evictable buffers, and protects it until later blocks displace
  // it or no scan is shared.
  void retain_block(JobCache& cache, const CacheKey& key, const SharedBuffer& content);

 private:
  using Clock = std::chrono::steady_clock;

  void release_oldest_block();  // Requires mutex_.

  const uint64_t max_retained_bytes_;
  const std::chrono::milliseconds claim_timeout_;
  mutable std::mutex mutex_;
  std::map<uint64_t, size_t> job_counts_;  // By scan id.
  std::unordered_map<std::string, Clock::time_point> claim_deadlines_;
  std::condition_variable claim_ended_;
  std::deque<SharedBuffer> retained_blocks_;  // Oldest first. The cache evicts no referenced entry.
  std::unordered_set<const Buffer*> retained_addresses_;
  uint64_t retained_bytes_ = 0;
};

}  // namespace exactsplit
