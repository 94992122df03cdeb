#include "worker/engine/file_list_runner.h"

#include <memory>

#include "protocol/core/timeouts.h"
#include "store/missing_bucket_error.h"

namespace exactsplit {

std::chrono::duration<double> get_stall_timeout(const EngineOptions& options) {
  const Timeouts timeouts{std::chrono::duration<double>(options.failure_timeout).count()};
  return std::chrono::duration<double>(timeouts.get_stall_timeout());
}

void FileListRunner::run_attempt(const std::function<void(FileListMemory&)>& attempt) {
  constexpr std::chrono::seconds kMemoryTimeout{1};
  const auto reserve_memory = [this](uint64_t size_bytes) -> std::shared_ptr<void> {
    if (!is_admitted_) return resources_.memory_budget.try_reserve_memory(size_bytes, resources_.cache);
    const auto reservation = std::make_shared<JobCache>(resources_.cache);
    reservation->resize_state_reservation(size_bytes);
    return reservation;
  };
  const auto estimate_state_bytes = [this] { return definition_.estimate_unpinned_state_bytes(); };
  FileListMemory memory(resources_.memory_budget.get_cache_bytes(), reserve_memory, estimate_state_bytes,
                        awaited_bytes_.exchange(0));
  const Clock::time_point attempt_time = Clock::now();
  try {
    missing_objects_.run_load([&] { memory.run_attempts(kMemoryTimeout, [&] { attempt(memory); }); });
  } catch (const FileListBusyError&) {
    awaited_bytes_ = memory.get_awaited_bytes();
    throw;
  } catch (const MissingBucketError& error) {
    if (!may_wait_for_bucket(error, attempt_time)) throw;
    throw_unavailable("{}; waiting for the bucket", error.what());
  }
  const std::lock_guard lock(mutex_);
  missing_bucket_time_.reset();
}

bool FileListRunner::may_wait_for_bucket(const MissingBucketError& error, Clock::time_point attempt_time) {
  constexpr std::chrono::duration<double> kUnknownBucketTimeout{2};  // Delays the refusal of a mistyped name.
  const auto timeout = error.has_existed() ? get_stall_timeout(resources_.options) : kUnknownBucketTimeout;
  const std::lock_guard lock(mutex_);
  if (!missing_bucket_time_) missing_bucket_time_ = Clock::now();
  return attempt_time - *missing_bucket_time_ < timeout;
}

}  // namespace exactsplit
