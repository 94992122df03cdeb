#include "cache/memory_limit.h"

#include <algorithm>
#include <bit>

namespace exactsplit {
namespace {

constexpr uint64_t kMinMemoryLimit = 64 * kMebibyte;
// Code, stacks, connections, the index of spilled buffers and allocator slack take this much, and a sixteenth of the
// limit.
constexpr uint64_t kProcessBytes = 64 * kMebibyte;
constexpr uint64_t kMinProcessBytes = 45 * kMebibyte;  // An idle worker has 41 MiB, mostly code.
constexpr uint64_t kScratchBytesPerThread = kMaxUnchargedScratchBytes + 2 * kMebibyte;
constexpr uint64_t kScratchBytesPerRow = 40;
// In smaller shards, fixed costs for each histogram and cache entry outweigh further threads.
constexpr uint64_t kEfficientShardRows = uint64_t{1} << 18;

}  // namespace

uint64_t compute_thread_scratch_bytes(uint64_t shard_rows) {
  return kScratchBytesPerThread + kScratchBytesPerRow * shard_rows;
}

void check_memory_limit(uint64_t memory_limit) {
  if (memory_limit < kMinMemoryLimit) {
    throw_refused("invalid --memory-limit: {} bytes, expected at least {} MiB", memory_limit,
                  kMinMemoryLimit / kMebibyte);
  }
}

MemoryDivision divide_memory_limit(uint64_t memory_limit, uint32_t max_thread_count, uint64_t max_shard_rows) {
  check_memory_limit(memory_limit);
  const uint64_t max_scratch_bytes = memory_limit / 4;
  const uint64_t affordable_thread_count = max_scratch_bytes / compute_thread_scratch_bytes(kEfficientShardRows);
  const uint32_t thread_count = std::max<uint64_t>(1, std::min<uint64_t>(max_thread_count, affordable_thread_count));
  const uint64_t affordable_rows = (max_scratch_bytes / thread_count - kScratchBytesPerThread) / kScratchBytesPerRow;
  const uint64_t shard_rows = std::min(std::bit_floor(affordable_rows), max_shard_rows);
  const uint64_t scratch_bytes = thread_count * compute_thread_scratch_bytes(shard_rows);
  const uint64_t process_bytes =
      std::min(kProcessBytes + memory_limit / 16, std::max(kMinProcessBytes, memory_limit / 8 * 5));
  return {thread_count, shard_rows, memory_limit - process_bytes - scratch_bytes};
}

uint64_t compute_sufficient_memory_limit(uint64_t state_bytes) {
  const uint64_t cache_bytes = (state_bytes / 3 + 1) * 4;
  // The process and the threads take at most kProcessBytes and 5/16 of the limit.
  return ((cache_bytes + kProcessBytes) * 16 / 11 / kMebibyte + 1) * kMebibyte;
}

uint64_t estimate_shard_list_bytes(const MemoryDivision& division, uint64_t row_count) {
  // The protocol, the executor and the running tile each list all shards a few times.
  constexpr uint64_t kBytesPerShard = 80;
  return row_count / division.shard_rows * kBytesPerShard;
}

uint64_t compute_excess_shard_list_bytes(const MemoryDivision& division, uint64_t row_count) {
  const uint64_t share_bytes = division.cache_bytes / 8;
  return std::max(estimate_shard_list_bytes(division, row_count), share_bytes) - share_bytes;
}

uint64_t compute_shard_memory_limit(uint64_t row_count, uint32_t max_thread_count, uint64_t max_shard_rows) {
  // A higher limit may add a thread and halve the shards, so the search goes down, and leaves room for that.
  constexpr uint64_t kMarginFactor = 4;
  constexpr uint64_t kMaxMemoryLimit = uint64_t{1} << 56;
  for (uint64_t limit = kMaxMemoryLimit; limit >= kMinMemoryLimit; limit /= 2) {
    const MemoryDivision division = divide_memory_limit(limit, max_thread_count, max_shard_rows);
    if (compute_excess_shard_list_bytes(division, kMarginFactor * row_count) > 0) return 2 * limit;
  }
  return kMinMemoryLimit;
}

bool can_hold_state(uint64_t cache_bytes, uint64_t state_bytes, const StateOverhead& overhead) {
  constexpr uint64_t kNegligibleBytes = kMebibyte;
  return state_bytes + overhead.worker_bytes <= std::max(compute_max_state_bytes(cache_bytes), kNegligibleBytes);
}

Error create_state_refusal(uint64_t state_bytes, const StateOverhead& overhead, std::string_view subject,
                           std::string_view remedy) {
  const uint64_t limit = std::max(compute_sufficient_memory_limit(state_bytes), overhead.min_memory_limit);
  return {ErrorKind::kRefused,
          fmt::format("cannot run the job within the workers' memory: its {} may need --memory-limit {}MiB on each "
                      "worker; raise the limit, or {}",
                      subject, limit / kMebibyte, remedy),
          ErrorCause::kMemoryLimit};
}

}  // namespace exactsplit
