#include "worker/admission/memory_budget.h"

#include <algorithm>
#include <cmath>

#include "input/inventory/file_list_memory.h"
#include "protocol/membership/plan_builder.h"
#include "step/step.h"

namespace exactsplit {
namespace {

// A column's counts grow with the classes. Its other partial sums take as much as the counts of kMinClassCount.
constexpr uint64_t kCreditBytesPerClass = kMebibyte / 64;
constexpr uint32_t kMinClassCount = 16;
// A window of tiles may be held three times: computed, received from children, and queued for sending.
constexpr uint64_t kBytesPerCreditByte = 3;
constexpr uint64_t kCreditDivisor = 32;
constexpr uint64_t kFurtherJobCreditDivisor = 128;
constexpr uint64_t kMinFurtherJobCreditBytes = 8 * kMebibyte;
// This much of all jobs' shard lists displaces only cached data, or else takes the slack in the process's memory.
constexpr uint64_t kMaxUncommittedShardListBytes = 32 * kMebibyte;

uint64_t choose_credit_bytes(const wire::JobSummary& job, uint64_t cache_bytes, JobRole role) {
  uint64_t max_credit_bytes = cache_bytes / kCreditDivisor;
  if (role == JobRole::kFurtherLarge) {
    max_credit_bytes =
        std::min(max_credit_bytes, std::max(cache_bytes / kFurtherJobCreditDivisor, kMinFurtherJobCreditBytes));
  }
  const uint64_t max_bytes_per_column = kCreditBytesPerClass * std::max(job.class_count(), kMinClassCount);
  const uint64_t bytes_per_column = std::min(max_bytes_per_column / sizeof(double), job.row_count()) * sizeof(double);
  return std::min(max_credit_bytes, (uint64_t{job.column_count()} + 16) * bytes_per_column + kMebibyte);
}

// Returns the size of one member's per-row state, and of the values and bins that it holds while it freezes them. The
// bins of a large job with a manifest stream from blocks, which concurrent jobs share.
uint64_t estimate_data_bytes(const wire::JobSummary& job, size_t worker_count, uint64_t cache_bytes, JobRole role) {
  constexpr double kStateBytesPerRow = 4;
  constexpr double kBytesPerBin = 1.25;
  const auto member_count = static_cast<double>(std::clamp<size_t>(worker_count, 1, compute_useful_worker_count(job)));
  const double row_group_width = job.column_groups().empty() ? 1 : std::sqrt(member_count);
  const double row_state_bytes = kStateBytesPerRow * static_cast<double>(job.row_count()) / member_count;
  // Such a job repeats its reads even if it runs alone.
  if (role != JobRole::kSmall && row_state_bytes > static_cast<double>(cache_bytes)) return 0;
  const double cited_cell_bytes = role == JobRole::kSmall ? kBytesPerBin : 0;
  const double cell_bytes = job.cites_manifest() ? cited_cell_bytes : kBytesPerBin + sizeof(float);
  return static_cast<uint64_t>(
      std::min(row_state_bytes * row_group_width + cell_bytes * count_cells(job) / member_count,
               static_cast<double>(cache_bytes)));
}

}  // namespace

double count_cells(const wire::JobSummary& job) {
  return static_cast<double>(job.row_count()) * (job.column_count() + 2);
}

bool is_small_job(double cell_count, double max_cell_count) {
  constexpr double kMinSizeRatio = 16;
  return cell_count * kMinSizeRatio < max_cell_count;
}

MemoryBudget::MemoryBudget(uint64_t memory_limit, uint32_t thread_count)
    : division_(divide_memory_limit(memory_limit, thread_count, kMaxShardRows)), max_thread_count_(thread_count) {}

uint64_t MemoryBudget::compute_excess_tile_bytes(uint64_t partial_bytes) const {
  return kBytesPerCreditByte * (partial_bytes - std::min(partial_bytes, division_.cache_bytes / kCreditDivisor));
}

uint64_t MemoryBudget::compute_shard_list_share(uint64_t row_count) const {
  return estimate_shard_list_bytes(division_, row_count) - compute_excess_shard_list_bytes(division_, row_count);
}

StateOverhead MemoryBudget::compute_state_overhead(const wire::JobSummary& job) const {
  return {.file_list_bytes = compute_file_list_state_bytes(job.file_list_bytes()),
          .worker_bytes = compute_excess_shard_list_bytes(division_, job.row_count()),
          .min_memory_limit = compute_shard_memory_limit(job.row_count(), max_thread_count_, kMaxShardRows)};
}

std::optional<Error> MemoryBudget::find_refusal(const wire::JobSummary& job) const {
  const StateOverhead overhead = compute_state_overhead(job);
  const uint64_t max_state_bytes = std::max(job.max_state_bytes() + overhead.file_list_bytes, job.min_state_bytes());
  if (can_hold_file_list(division_.cache_bytes, job.file_list_bytes()) &&
      can_hold_state(division_.cache_bytes, job.min_state_bytes(), overhead)) {
    return std::nullopt;
  }
  return create_state_refusal(std::max(max_state_bytes, compute_held_file_list_bytes(job.file_list_bytes())), overhead);
}

wire::MemoryRefusal MemoryBudget::encode_refusal(const Error& error, const wire::JobSummary& job) const {
  wire::MemoryRefusal refusal;
  refusal.set_message(error.what());
  // A worker with a smaller cache may have fewer threads, and thus fewer shards.
  if (compute_excess_shard_list_bytes(division_, job.row_count()) == 0) refusal.set_cache_bytes(division_.cache_bytes);
  return refusal;
}

JobDemand MemoryBudget::estimate_demand(const wire::JobSummary& job, size_t worker_count, JobRole role) const {
  const uint64_t cache_bytes = role == JobRole::kSmall ? get_small_job_cache_bytes() : division_.cache_bytes;
  JobDemand demand;
  demand.capacity.set_thread_count(division_.thread_count);
  demand.capacity.set_shard_rows(division_.shard_rows);
  demand.capacity.set_cache_bytes(cache_bytes);
  demand.capacity.set_credit_bytes(choose_credit_bytes(job, cache_bytes, role));
  demand.partial_bytes = kBytesPerCreditByte * demand.capacity.credit_bytes();

  const uint64_t shard_list_bytes = estimate_shard_list_bytes(division_, job.row_count());
  const uint64_t slack_bytes = std::min(kMaxUncommittedShardListBytes, 2 * division_.cache_bytes);
  demand.uncommitted_shard_list_bytes =
      std::min(shard_list_bytes, slack_bytes - std::min(slack_bytes, uncommitted_shard_list_bytes_.load()));
  const uint64_t max_bytes = compute_max_state_bytes(division_.cache_bytes);
  demand.state_bytes = std::min(std::max(job.expected_state_bytes(), job.min_state_bytes()), max_bytes);
  const uint64_t list_bytes = job.file_list_bytes() + shard_list_bytes - demand.uncommitted_shard_list_bytes;
  demand.committed_bytes = demand.partial_bytes + std::min(demand.state_bytes + list_bytes, max_bytes);
  demand.data_bytes = estimate_data_bytes(job, worker_count, cache_bytes, role);
  return demand;
}

std::shared_ptr<void> MemoryBudget::try_commit_demand(const JobDemand& demand, JobCache& cache, bool is_forced) {
  if (!cache.try_commit_memory(demand.committed_bytes, demand.state_bytes) && !is_forced) return nullptr;
  uncommitted_shard_list_bytes_ += demand.uncommitted_shard_list_bytes;
  return {&cache, [this, size_bytes = demand.uncommitted_shard_list_bytes,
                   reservation = cache.try_reserve(demand.partial_bytes)](JobCache* job_cache) {
            uncommitted_shard_list_bytes_ -= size_bytes;
            job_cache->release_commitment();
          }};
}

std::shared_ptr<void> MemoryBudget::try_reserve_memory(uint64_t size_bytes, Cache& cache) const {
  // The peak of a file list may exceed the limit of a state.
  if (!can_hold_file_list(division_.cache_bytes, size_bytes) ||
      size_bytes > compute_max_committed_bytes(division_.cache_bytes))
    size_bytes = std::min(size_bytes, compute_max_state_bytes(division_.cache_bytes));
  const auto reservation = std::make_shared<JobCache>(cache);
  if (!reservation->try_commit_memory(size_bytes, /*state_bytes=*/0)) return nullptr;
  reservation->resize_state_reservation(size_bytes);
  return reservation;
}

std::shared_ptr<void> MemoryBudget::try_charge_idle_file_list(uint64_t size_bytes) {
  const uint64_t total_bytes = idle_file_list_bytes_ += size_bytes;
  const std::shared_ptr<void> charge(this, [this, size_bytes](void*) { idle_file_list_bytes_ -= size_bytes; });
  return total_bytes <= division_.cache_bytes / 16 ? charge : nullptr;
}

std::shared_ptr<void> MemoryBudget::charge_queued_record(uint64_t size_bytes) {
  queued_record_bytes_ += size_bytes;
  return {nullptr, [this, size_bytes](void*) { queued_record_bytes_ -= size_bytes; }};
}

}  // namespace exactsplit
