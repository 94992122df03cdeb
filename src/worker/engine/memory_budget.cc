#include "worker/engine/memory_budget.h"

#include <algorithm>
#include <bit>

#include "steps/step.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint64_t kMinMemoryLimit = 64 * kMebibyte;
// Code, stacks, connections, the index of spilled buffers and allocator slack take this much, and a sixteenth of the
// limit.
constexpr uint64_t kProcessBytes = 64 * kMebibyte;
constexpr uint64_t kScratchBytesPerThread = 8 * kMebibyte;
constexpr uint64_t kScratchBytesPerRow = 40;
// In smaller shards, fixed costs for each histogram and cache entry outweigh further threads.
constexpr uint64_t kEfficientShardRows = uint64_t{1} << 18;
constexpr uint64_t kCreditBytesPerColumn = kMebibyte / 4;
// A window of tiles may be held three times: computed, received from children, and queued for sending.
constexpr uint64_t kBytesPerCreditByte = 3;

}  // namespace

MemoryBudget::MemoryBudget(uint64_t memory_limit, uint32_t thread_count) {
  if (memory_limit < kMinMemoryLimit) {
    throw_refused("invalid --memory-limit: {} bytes, expected at least {} MiB", memory_limit,
                  kMinMemoryLimit / kMebibyte);
  }
  const uint64_t max_scratch_bytes = memory_limit / 4;
  const uint64_t max_thread_count =
      max_scratch_bytes / (kScratchBytesPerThread + kScratchBytesPerRow * kEfficientShardRows);
  thread_count_ = std::max<uint64_t>(1, std::min<uint64_t>(thread_count, max_thread_count));
  const uint64_t affordable_rows = (max_scratch_bytes / thread_count_ - kScratchBytesPerThread) / kScratchBytesPerRow;
  shard_rows_ = std::min(std::bit_floor(affordable_rows), kMaxShardRows);
  const uint64_t scratch_bytes = thread_count_ * (kScratchBytesPerThread + kScratchBytesPerRow * shard_rows_);
  cache_bytes_ = memory_limit - std::min(kProcessBytes + memory_limit / 16, memory_limit / 8 * 5) - scratch_bytes;
}

std::optional<JobAdmission> MemoryBudget::admit_job(const wire::JobSummary& job, JobCache& cache, bool is_forced) {
  const uint64_t max_credit_bytes = cache_bytes_ / 32;
  const uint64_t bytes_per_column = std::min(kCreditBytesPerColumn / sizeof(double), job.row_count()) * sizeof(double);
  const uint64_t credit_bytes =
      std::min(max_credit_bytes, (uint64_t{job.column_count()} + 16) * bytes_per_column + kMebibyte);
  const uint64_t size_bytes = kBytesPerCreditByte * credit_bytes;
  const uint64_t limit = credit_bytes == max_credit_bytes ? cache_bytes_ / 2 : cache_bytes_ / 8 * 5;
  if (admitted_bytes_ + size_bytes > limit && !is_forced) return std::nullopt;
  std::optional<Reservation> reservation = cache.try_reserve(size_bytes);
  if (!reservation && admitted_bytes_ != 0 && !is_forced) return std::nullopt;

  admitted_bytes_ += size_bytes;
  JobAdmission admission;
  admission.charge = {nullptr, [this, size_bytes, reservation](void*) { admitted_bytes_ -= size_bytes; }};
  admission.capacity.set_thread_count(thread_count_);
  admission.capacity.set_shard_rows(shard_rows_);
  admission.capacity.set_cache_bytes(cache_bytes_);
  admission.capacity.set_credit_bytes(credit_bytes);
  return admission;
}

}  // namespace exactsplit
