#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "cache/cache.h"
#include "cache/memory_limit.h"
#include "protocol/core/wire.h"

namespace exactsplit {

// Returns the size by which jobs are compared.
double count_cells(const wire::JobSummary& job);
// Returns whether a job is small beside the largest one on its worker.
bool is_small_job(double cell_count, double max_cell_count);

// What one job needs of one worker's cache.
struct JobDemand {
  wire::Capacity capacity;
  uint64_t partial_bytes = 0;    // Of the partial sums in flight.
  uint64_t state_bytes = 0;      // Expected.
  uint64_t committed_bytes = 0;  // Those two, the file list and the shard lists. They cannot be evicted.
  uint64_t data_bytes = 0;       // Cached data whose eviction would make the job repeat its reads.
  uint64_t uncommitted_shard_list_bytes = 0;
};

// How a job shares a worker with the jobs before it.
enum class JobRole : uint8_t {
  kFirstLarge,
  kFurtherLarge,  // It shares the threads, so it needs less credit.
  kSmall,         // It is planned for a quarter of the cache.
};

// Divides --memory-limit between the process, the threads' scratch memory and the cache, and sizes jobs against the
// cache's part. Thread-safe. Must outlive its charges.
class MemoryBudget {
 public:
  // Uses fewer than `thread_count` threads if `memory_limit` is too low for them. Throws kRefused if it is too low for
  // one.
  MemoryBudget(uint64_t memory_limit, uint32_t thread_count);

  [[nodiscard]] uint32_t get_thread_count() const { return division_.thread_count; }
  [[nodiscard]] uint64_t get_shard_rows() const { return division_.shard_rows; }
  [[nodiscard]] uint64_t get_cache_bytes() const { return division_.cache_bytes; }
  [[nodiscard]] uint64_t get_small_job_cache_bytes() const { return division_.cache_bytes / 4; }
  [[nodiscard]] uint64_t get_urgent_scratch_bytes() const { return division_.cache_bytes / 8; }

  // Returns the memory of a tile's partial sums beyond what the greatest credit covers.
  [[nodiscard]] uint64_t compute_excess_tile_bytes(uint64_t partial_bytes) const;

  // Returns the memory of the shard lists of `row_count` rows, without the part that counts as their job's state.
  [[nodiscard]] uint64_t compute_shard_list_share(uint64_t row_count) const;
  [[nodiscard]] StateOverhead compute_state_overhead(const wire::JobSummary& job) const;
  // Returns the error of a job that this worker could not hold even if it ran no other.
  [[nodiscard]] std::optional<Error> find_refusal(const wire::JobSummary& job) const;
  // Returns what other workers learn from `error`, which has the cause kMemoryLimit.
  [[nodiscard]] wire::MemoryRefusal encode_refusal(const Error& error, const wire::JobSummary& job) const;

  // The job has at most `worker_count` members. Its committed_bytes fit in an otherwise idle worker.
  [[nodiscard]] JobDemand estimate_demand(const wire::JobSummary& job, size_t worker_count, JobRole role) const;
  // Commits the demand to the job's `cache` until the result is destroyed. Returns null if there is no room, unless
  // `is_forced`, which then guarantees no state. `cache` must outlive the result.
  std::shared_ptr<void> try_commit_demand(const JobDemand& demand, JobCache& cache, bool is_forced);

  // Commits and charges memory that is no job's, such as an HTTP request's, up to compute_max_state_bytes. Returns null
  // if there is no room.
  std::shared_ptr<void> try_reserve_memory(uint64_t size_bytes, Cache& cache) const;

  // Counts the file list of a job that is not admitted. Returns null if such lists have no room.
  std::shared_ptr<void> try_charge_idle_file_list(uint64_t size_bytes);

  // Counts the parsed record of a job that has not started, until the result is destroyed.
  std::shared_ptr<void> charge_queued_record(uint64_t size_bytes);
  // Returns whether such records take over an eighth of the cache.
  [[nodiscard]] bool is_queue_full() const { return queued_record_bytes_ > division_.cache_bytes / 8; }

 private:
  MemoryDivision division_;
  uint32_t max_thread_count_;
  std::atomic<uint64_t> uncommitted_shard_list_bytes_ = 0;
  std::atomic<uint64_t> idle_file_list_bytes_ = 0;
  std::atomic<uint64_t> queued_record_bytes_ = 0;
};

}  // namespace exactsplit
