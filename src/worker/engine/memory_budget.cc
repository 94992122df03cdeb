#include "worker/engine/memory_budget.h"

#include <algorithm>

#include "step/step.h"

namespace exactsplit {
namespace {

constexpr uint64_t kCreditBytesPerColumn = kMebibyte / 4;
// A window of tiles may be held three times: computed, received from children, and queued for sending.
constexpr uint64_t kBytesPerCreditByte = 3;

}  // namespace

MemoryBudget::MemoryBudget(uint64_t memory_limit, uint32_t thread_count)
    : division_(divide_memory_limit(memory_limit, thread_count, kMaxShardRows)) {}

std::optional<JobAdmission> MemoryBudget::admit_job(const wire::JobSummary& job, JobCache& cache, bool is_forced) {
  const uint64_t max_credit_bytes = division_.cache_bytes / 32;
  const uint64_t bytes_per_column = std::min(kCreditBytesPerColumn / sizeof(double), job.row_count()) * sizeof(double);
  const uint64_t credit_bytes =
      std::min(max_credit_bytes, (uint64_t{job.column_count()} + 16) * bytes_per_column + kMebibyte);
  const uint64_t size_bytes = kBytesPerCreditByte * credit_bytes;
  const uint64_t limit = credit_bytes == max_credit_bytes ? division_.cache_bytes / 2 : division_.cache_bytes / 8 * 5;
  if (admitted_bytes_ + size_bytes > limit && !is_forced) return std::nullopt;
  std::optional<Reservation> reservation = cache.try_reserve(size_bytes);
  if (!reservation && admitted_bytes_ != 0 && !is_forced) return std::nullopt;

  admitted_bytes_ += size_bytes;
  JobAdmission admission;
  admission.charge = {nullptr, [this, size_bytes, reservation](void*) { admitted_bytes_ -= size_bytes; }};
  admission.capacity.set_thread_count(division_.thread_count);
  admission.capacity.set_shard_rows(division_.shard_rows);
  admission.capacity.set_cache_bytes(division_.cache_bytes);
  admission.capacity.set_credit_bytes(credit_bytes);
  return admission;
}

}  // namespace exactsplit
