#pragma once

#include <cstdint>
#include <string_view>

#include "common/error.h"

// The division of --memory-limit between the process, the threads' scratch memory and the cache. Thread-safe.
namespace exactsplit {

inline constexpr uint64_t kMebibyte = uint64_t{1} << 20;
// A thread's scratch memory has room for one buffer of this size, beside what it needs for a shard's rows.
inline constexpr uint64_t kMaxUnchargedScratchBytes = 6 * kMebibyte;

struct MemoryDivision {
  uint32_t thread_count = 0;
  uint64_t shard_rows = 0;
  uint64_t cache_bytes = 0;
};

// Returns the scratch memory of one thread whose tasks have up to `shard_rows` rows.
uint64_t compute_thread_scratch_bytes(uint64_t shard_rows);

// Throws kRefused if `memory_limit` is too low for any worker.
void check_memory_limit(uint64_t memory_limit);

// Uses fewer than `max_thread_count` threads and `max_shard_rows` rows if `memory_limit` is too low for them. Throws
// kRefused if it is too low for one thread.
MemoryDivision divide_memory_limit(uint64_t memory_limit, uint32_t max_thread_count, uint64_t max_shard_rows);

// Returns the most memory that one job's state or one request may take. The rest of the cache remains for partial sums,
// shards and small jobs.
inline uint64_t compute_max_state_bytes(uint64_t cache_bytes) { return cache_bytes / 4 * 3; }

// Returns how much the states and partial sums of all jobs, and all requests, may take together.
inline uint64_t compute_max_committed_bytes(uint64_t cache_bytes) { return cache_bytes / 32 * 31; }

// Returns a memory limit, in whole MiB, under which compute_max_state_bytes is at least `state_bytes` for any thread
// count.
uint64_t compute_sufficient_memory_limit(uint64_t state_bytes);

// Returns the memory of the lists of a job's shards. One member may be left with all `row_count` rows.
uint64_t estimate_shard_list_bytes(const MemoryDivision& division, uint64_t row_count);

// Returns how much of those lists counts as the job's state, because it exceeds their share of the cache.
uint64_t compute_excess_shard_list_bytes(const MemoryDivision& division, uint64_t row_count);

// Returns a memory limit, in whole MiB, from which on compute_excess_shard_list_bytes is 0.
uint64_t compute_shard_memory_limit(uint64_t row_count, uint32_t max_thread_count, uint64_t max_shard_rows);

// What a job's state has on one worker beside the part that its program reserves.
struct StateOverhead {
  uint64_t file_list_bytes = 0;
  uint64_t worker_bytes = 0;      // Depends on the worker's limit.
  uint64_t min_memory_limit = 0;  // From this limit on, worker_bytes is 0.
};

// Returns whether a cache can hold a job whose state, including overhead.file_list_bytes, has `state_bytes`.
bool can_hold_state(uint64_t cache_bytes, uint64_t state_bytes, const StateOverhead& overhead);

// Returns the error of a job that does not fit, and whose state may grow to `state_bytes`. `subject` names what takes
// the memory, and `remedy` what reduces it.
Error create_state_refusal(
    uint64_t state_bytes, const StateOverhead& overhead,
    std::string_view subject = "files, shards, bin edges, histograms and policy",
    std::string_view remedy = "use fewer files, rows, features, categories, bins, treatments, leaves or cutoffs");

}  // namespace exactsplit
