#pragma once

#include <cstdint>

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

// Uses fewer than `max_thread_count` threads and `max_shard_rows` rows if `memory_limit` is too low for them. Throws
// kRefused if it is too low for one thread.
MemoryDivision divide_memory_limit(uint64_t memory_limit, uint32_t max_thread_count, uint64_t max_shard_rows);

// Returns the most memory that one job's state or one request may take. The rest of the cache remains for partial sums,
// shards and small jobs.
inline uint64_t compute_max_state_bytes(uint64_t cache_bytes) { return cache_bytes / 4 * 3; }

// Returns a memory limit, in whole MiB, under which compute_max_state_bytes is at least `state_bytes` for any thread
// count.
uint64_t compute_sufficient_memory_limit(uint64_t state_bytes);

}  // namespace exactsplit
