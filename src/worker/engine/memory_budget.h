#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "cache/cache.h"
#include "cache/memory_limit.h"
#include "protocol/wire.h"

namespace exactsplit {

// A job's share of a worker's memory for partial sums in flight. Destroying the last copy releases it.
struct JobAdmission {
  wire::Capacity capacity;
  std::shared_ptr<void> charge;
};

// Divides --memory-limit between the process, the threads' scratch memory and the cache, and admits jobs against the
// cache's part. Thread-safe. Must outlive its admissions.
class MemoryBudget {
 public:
  // Uses fewer than `thread_count` threads if `memory_limit` is too low for them. Throws kRefused if it is too low for
  // one.
  MemoryBudget(uint64_t memory_limit, uint32_t thread_count);

  [[nodiscard]] uint32_t get_thread_count() const { return division_.thread_count; }
  [[nodiscard]] uint64_t get_shard_rows() const { return division_.shard_rows; }
  [[nodiscard]] uint64_t get_cache_bytes() const { return division_.cache_bytes; }

  // Returns nothing if running jobs leave no room, unless `is_forced`. Large jobs always leave room for small ones.
  std::optional<JobAdmission> admit_job(const wire::JobSummary& job, JobCache& cache, bool is_forced);

 private:
  MemoryDivision division_;
  std::atomic<uint64_t> admitted_bytes_ = 0;
};

}  // namespace exactsplit
