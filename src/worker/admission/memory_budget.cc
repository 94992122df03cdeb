#include "worker/admission/memory_budget.h"

#include <algorithm>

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
// This much of all jobs' shard lists displaces only cached data, or else takes the slack in the process's memory.
constexpr uint64_t kMaxUnpooledShardListBytes = 32 * kMebibyte;
constexpr uint64_t kSmallPoolDivisor = 8;

// Waiting for a job with fewer cells takes seconds, and its state may reach its maximum as quickly.
constexpr double kMinLongJobCellCount = 1 << 28;

// In eighths of the cache (journal/small-jobs.md). One small job is planned for a cache of kSmallJobEighths. Jobs that
// pass a waiting one leave that much of the total for it.
constexpr uint64_t kSmallJobEighths = 2;
constexpr uint64_t kTotalSmallJobEighths = 3;
constexpr uint64_t kSmallJobScratchEighths = 1;

// Returns the size of one member's bins, and of the values that it holds while it freezes them.
double estimate_data_bytes(const wire::JobSummary& job, size_t worker_count) {
  constexpr double kBytesPerBin = 1.25;
  const size_t member_count = std::clamp<size_t>(worker_count, 1, compute_useful_worker_count(job));
  return count_cells(job) / static_cast<double>(member_count) *
         (kBytesPerBin + (job.cites_manifest() ? 0 : sizeof(float)));
}

uint64_t estimate_admitted_state_bytes(const wire::JobSummary& job, uint64_t max_state_bytes) {
  return job.file_list_bytes() + max_state_bytes;
}

// Returns the part of a long job's `state_bytes` beyond its file list and bin edges. That is a bound for its categories
// and for the last levels of its tree.
uint64_t estimate_speculative_bytes(const wire::JobSummary& job, uint64_t state_bytes) {
  constexpr uint64_t kEdgeBytesPerColumn = uint64_t{64} << 10;  // For 4,096 bins.
  if (count_cells(job) < kMinLongJobCellCount) return 0;
  const uint64_t expected_bytes = job.min_state_bytes() + job.column_count() * kEdgeBytesPerColumn;
  return state_bytes - std::min(state_bytes, expected_bytes);
}

}  // namespace

double count_cells(const wire::JobSummary& job) {
  return static_cast<double>(job.row_count()) * (job.column_count() + 2);
}

bool is_small_job(double cell_count, double max_cell_count) {
  constexpr double kMinSizeRatio = 16;
  return cell_count * kMinSizeRatio < max_cell_count;
}

MemoryBudget::MemoryBudget(uint64_t memory_limit, uint32_t thread_count, std::function<uint64_t()> get_reserved_bytes)
    : division_(divide_memory_limit(memory_limit, thread_count, kMaxShardRows)),
      max_thread_count_(thread_count),
      get_reserved_bytes_(std::move(get_reserved_bytes)) {}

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
  return create_state_refusal(std::max(max_state_bytes, job.file_list_bytes()), overhead);
}

wire::MemoryRefusal MemoryBudget::encode_refusal(const Error& error, const wire::JobSummary& job) const {
  wire::MemoryRefusal refusal;
  refusal.set_message(error.what());
  // A worker with a smaller cache may have fewer threads, and thus fewer shards.
  if (compute_excess_shard_list_bytes(division_, job.row_count()) == 0) refusal.set_cache_bytes(division_.cache_bytes);
  return refusal;
}

uint64_t MemoryBudget::get_small_job_scratch_bytes() const {
  return division_.cache_bytes / 8 * kSmallJobScratchEighths;
}

std::optional<JobAdmission> MemoryBudget::admit_job(const wire::JobSummary& job, JobCache& cache, bool is_forced,
                                                    bool is_small_pool_only, size_t worker_count) {
  if (auto admission = try_admit_job(job, job.max_state_bytes(), cache, is_forced, is_small_pool_only, worker_count)) {
    cache.set_state_limit(UINT64_MAX);
    return admission;
  }
  if (job.provisional_state_bytes() == 0 || !is_small_beside_long_job(job)) return std::nullopt;
  const uint64_t limit_bytes = std::max(job.provisional_state_bytes(), job.min_state_bytes());
  if (limit_bytes >= job.max_state_bytes()) return std::nullopt;
  cache.set_state_limit(limit_bytes);
  return try_admit_job(job, limit_bytes, cache, is_forced, is_small_pool_only, worker_count);
}

std::optional<JobAdmission> MemoryBudget::try_admit_job(const wire::JobSummary& job, uint64_t max_state_bytes,
                                                        JobCache& cache, bool is_forced, bool is_small_pool_only,
                                                        size_t worker_count) {
  const bool is_small = is_small_beside_admitted_jobs(job);
  const uint64_t cache_bytes = is_small ? division_.cache_bytes / 8 * kSmallJobEighths : division_.cache_bytes;
  const uint64_t max_credit_bytes = cache_bytes / kCreditDivisor;
  const uint64_t max_bytes_per_column = kCreditBytesPerClass * std::max(job.class_count(), kMinClassCount);
  const uint64_t bytes_per_column = std::min(max_bytes_per_column / sizeof(double), job.row_count()) * sizeof(double);
  const uint64_t credit_bytes =
      std::min(max_credit_bytes, (uint64_t{job.column_count()} + 16) * bytes_per_column + kMebibyte);
  const uint64_t size_bytes = kBytesPerCreditByte * credit_bytes;
  const uint64_t limit =
      credit_bytes == max_credit_bytes && !is_small ? division_.cache_bytes / 2 : division_.cache_bytes / 8 * 5;
  if (admitted_bytes_ + size_bytes > limit && !is_forced) return std::nullopt;
  const uint64_t shard_list_bytes = estimate_shard_list_bytes(division_, job.row_count());
  const uint64_t unpooled_bytes = std::min(
      shard_list_bytes, std::min(kMaxUnpooledShardListBytes, 2 * division_.cache_bytes) - unpooled_shard_list_bytes_);
  const auto compute_charged_bytes = [&](uint64_t limit_bytes) {
    return std::min(estimate_admitted_state_bytes(job, limit_bytes) + shard_list_bytes - unpooled_bytes,
                    compute_max_state_bytes(division_.cache_bytes));
  };
  const uint64_t state_bytes = compute_charged_bytes(max_state_bytes);
  std::shared_ptr<void> pool_charge = try_charge(size_bytes + state_bytes, is_forced, is_small_pool_only);
  const bool is_overcommitted = !pool_charge && is_small;
  if (is_overcommitted && cache.has_room_for_state(state_bytes))
    pool_charge = try_overcommit_memory(size_bytes + state_bytes);
  if (!pool_charge) return std::nullopt;
  const auto total_bytes = static_cast<uint64_t>(
      std::min<double>(cache_bytes, size_bytes + state_bytes + estimate_data_bytes(job, worker_count)));
  const std::shared_ptr<void> registration =
      try_register_job(job, is_small ? total_bytes : 0, is_forced, is_small_pool_only);
  if (!registration) return std::nullopt;
  std::optional<Reservation> reservation = cache.try_reserve(size_bytes);
  // Shard lists may fill the cache for hours, and the pools already bound the small jobs.
  if (!reservation && admitted_bytes_ != 0 && !is_small && !is_forced) return std::nullopt;

  admitted_bytes_ += size_bytes;
  unpooled_shard_list_bytes_ += unpooled_bytes;
  const uint64_t speculative_bytes = is_overcommitted ? 0 : estimate_speculative_bytes(job, state_bytes);
  speculative_bytes_ += speculative_bytes;
  cache.set_guaranteed_state_bytes(is_overcommitted ? 0 : max_state_bytes);
  std::shared_ptr<void> upgrade;
  if (max_state_bytes < job.max_state_bytes()) {
    const uint64_t upgraded_bytes = compute_charged_bytes(job.max_state_bytes());
    upgrade =
        register_upgrade(job.submission_time_ms(),
                         {.cache = &cache,
                          .size_bytes = upgraded_bytes - state_bytes,
                          .speculative_bytes = estimate_speculative_bytes(job, upgraded_bytes) - speculative_bytes,
                          .max_state_bytes = job.max_state_bytes()});
  }
  JobAdmission admission;
  admission.charge = {nullptr, [this, size_bytes, unpooled_bytes, speculative_bytes, reservation, pool_charge,
                                registration, upgrade](void*) {
                        admitted_bytes_ -= size_bytes;
                        unpooled_shard_list_bytes_ -= unpooled_bytes;
                        speculative_bytes_ -= speculative_bytes;
                      }};
  admission.capacity.set_thread_count(division_.thread_count);
  admission.capacity.set_shard_rows(division_.shard_rows);
  admission.capacity.set_cache_bytes(cache_bytes);
  admission.capacity.set_credit_bytes(credit_bytes);
  return admission;
}

std::shared_ptr<void> MemoryBudget::register_upgrade(int64_t submission_time_ms, AdmissionUpgrade upgrade) {
  const std::lock_guard lock(upgrade_mutex_);
  return {this, [this, entry = upgrades_by_submission_time_.emplace(submission_time_ms, std::move(upgrade))](void*) {
            const std::lock_guard lock(upgrade_mutex_);
            if (entry->second.pool_charge) speculative_bytes_ -= entry->second.speculative_bytes;
            upgrades_by_submission_time_.erase(entry);
          }};
}

bool MemoryBudget::try_upgrade_earlier_admissions(const wire::JobSummary& job) {
  if (count_cells(job) < kMinLongJobCellCount || is_small_beside_admitted_jobs(job)) return true;
  const std::lock_guard lock(upgrade_mutex_);
  for (auto& [submission_time_ms, upgrade] : upgrades_by_submission_time_) {
    if (submission_time_ms >= job.submission_time_ms() || upgrade.pool_charge) continue;
    upgrade.pool_charge = try_charge(upgrade.size_bytes);
    if (!upgrade.pool_charge) return false;
    speculative_bytes_ += upgrade.speculative_bytes;
    upgrade.cache->set_guaranteed_state_bytes(upgrade.max_state_bytes);
    upgrade.cache->set_state_limit(UINT64_MAX);
  }
  return true;
}

std::shared_ptr<void> MemoryBudget::try_reserve_memory(uint64_t size_bytes, Cache& cache, bool is_short_lived) {
  size_bytes = std::min(size_bytes, compute_max_state_bytes(division_.cache_bytes));
  std::shared_ptr<void> pool_charge = try_charge(size_bytes);
  const bool is_overcommitted = !pool_charge && is_short_lived;
  if (is_overcommitted) pool_charge = try_overcommit_memory(size_bytes);
  if (!pool_charge) return nullptr;
  const auto reservation = std::make_shared<std::pair<std::shared_ptr<void>, JobCache>>(std::move(pool_charge), cache);
  // The pools omit what blocked tasks of ended jobs hold.
  if (is_short_lived && reservation->second.needs_revoked_memory(size_bytes)) return nullptr;
  reservation->second.resize_state_reservation(size_bytes, is_overcommitted ? size_bytes : 0);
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

bool MemoryBudget::has_long_job() {
  const std::lock_guard lock(pool_mutex_);
  return !admitted_cell_counts_.empty() && *admitted_cell_counts_.rbegin() >= kMinLongJobCellCount;
}

bool MemoryBudget::is_small_beside_long_job(const wire::JobSummary& job) {
  return has_long_job() && is_small_beside_admitted_jobs(job);
}

bool MemoryBudget::is_idle_beside_long_job() {
  if (!has_long_job()) return false;
  const std::lock_guard lock(pool_mutex_);
  return small_job_bytes_ == passing_job_bytes_;
}

bool MemoryBudget::is_small_beside_admitted_jobs(const wire::JobSummary& job) {
  const std::lock_guard lock(pool_mutex_);
  return !admitted_cell_counts_.empty() && is_small_job(count_cells(job), *admitted_cell_counts_.rbegin());
}

std::shared_ptr<void> MemoryBudget::try_register_job(const wire::JobSummary& job, uint64_t small_job_bytes,
                                                     bool is_forced, bool is_small_pool_only) {
  const uint64_t eighth_bytes = division_.cache_bytes / 8;
  const uint64_t passing_bytes = is_small_pool_only ? small_job_bytes : 0;
  const std::lock_guard lock(pool_mutex_);
  const bool has_room = small_job_bytes_ + small_job_bytes <= eighth_bytes * kTotalSmallJobEighths &&
                        passing_job_bytes_ + passing_bytes <= eighth_bytes * (kTotalSmallJobEighths - kSmallJobEighths);
  if (small_job_bytes != 0 && !has_room && !is_forced) return nullptr;
  small_job_bytes_ += small_job_bytes;
  passing_job_bytes_ += passing_bytes;
  return {this, [=, this, entry = admitted_cell_counts_.insert(count_cells(job))](void*) {
            const std::lock_guard lock(pool_mutex_);
            small_job_bytes_ -= small_job_bytes;
            passing_job_bytes_ -= passing_bytes;
            admitted_cell_counts_.erase(entry);
          }};
}

std::shared_ptr<void> MemoryBudget::try_charge(uint64_t size_bytes, bool is_forced, bool is_small_pool_only) {
  const uint64_t cache_bytes = division_.cache_bytes;
  const uint64_t max_partial_bytes = kBytesPerCreditByte * (cache_bytes / kCreditDivisor);
  const std::lock_guard lock(pool_mutex_);
  uint64_t* pool_bytes = &small_pool_bytes_;
  if (size_bytes >= max_partial_bytes || small_pool_bytes_ + size_bytes > cache_bytes / kSmallPoolDivisor) {
    // The largest job fills the shared pool.
    const uint64_t capacity_bytes = compute_max_state_bytes(cache_bytes) + max_partial_bytes;
    if ((is_small_pool_only || shared_pool_bytes_ + size_bytes > capacity_bytes) && !is_forced) return nullptr;
    pool_bytes = &shared_pool_bytes_;
  }
  return charge_pool(*pool_bytes, size_bytes);
}

std::shared_ptr<void> MemoryBudget::try_overcommit_memory(uint64_t size_bytes) {
  if (!has_long_job() || get_reserved_bytes_() + size_bytes > division_.cache_bytes) return nullptr;
  const std::lock_guard lock(pool_mutex_);
  if (small_pool_bytes_ + shared_pool_bytes_ + size_bytes > division_.cache_bytes + speculative_bytes_) return nullptr;
  return charge_pool(shared_pool_bytes_, size_bytes);
}

std::shared_ptr<void> MemoryBudget::charge_pool(uint64_t& pool_bytes, uint64_t size_bytes) {
  pool_bytes += size_bytes;
  return {&pool_bytes, [this, size_bytes](uint64_t* charged_bytes) {
            const std::lock_guard lock(pool_mutex_);
            *charged_bytes -= size_bytes;
          }};
}

}  // namespace exactsplit
