#include "blocks/page_fault_budget.h"

#include <algorithm>
#include <utility>

namespace exactsplit {
namespace {

// Of a search that counts level by level, after any one of its passes.
constexpr double kExpectedReadCount = 3;
// The CPU time of a direct read and its checksum.
constexpr double kReadSecondsPerByte = 0.2e-9;
// The lengths of the moving averages. A disk that stalls briefly keeps few blocks in memory.
constexpr double kAveragedPageCount = 16;
constexpr double kAveragedBytes = 1 << 30;
// After rejecting this much, a thread faults in one page anyway, because the cost may have fallen.
constexpr uint64_t kProbeIntervalBytes = 64 * PageFaultBudget::kPageBytes;

}  // namespace

PageFaultBudget::PageFaultBudget(PrefaultFunction prefault_page, IdleRunner run_when_idle)
    : prefault_page_(std::move(prefault_page)), run_when_idle_(std::move(run_when_idle)) {}

bool PageFaultBudget::is_fault_cheaper() const {
  return page_seconds_ / kPageBytes <= kExpectedReadCount * (kReadSecondsPerByte + wait_seconds_per_byte_);
}

bool PageFaultBudget::try_add_page(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  const std::optional<double> seconds = prefault_page_();
  lock.lock();
  unprobed_bytes_ = 0;
  page_seconds_ = seconds ? page_seconds_ + (*seconds - page_seconds_) / kAveragedPageCount : 0;
  if (seconds) prefaulted_bytes_ += kPageBytes;
  return seconds.has_value();
}

bool PageFaultBudget::should_keep_block(uint64_t size_bytes, double wait_seconds, bool is_new) {
  std::unique_lock lock(mutex_);
  wait_seconds_per_byte_ +=
      (wait_seconds - wait_seconds_per_byte_ * std::min<double>(size_bytes, kAveragedBytes)) / kAveragedBytes;
  while (prefaulted_bytes_ < size_bytes) {
    if (!is_fault_cheaper() && unprobed_bytes_ < kProbeIntervalBytes) {
      unprobed_bytes_ += size_bytes;
      if (is_new) rejected_bytes_ += size_bytes;
      const bool starts_task = !std::exchange(has_idle_task_, true);
      lock.unlock();
      if (starts_task) run_when_idle_([this] { add_idle_page(); });
      return false;
    }
    if (!try_add_page(lock)) break;
  }
  prefaulted_bytes_ -= std::min(prefaulted_bytes_, size_bytes);
  if (!is_new) rejected_bytes_ -= std::min(rejected_bytes_, size_bytes);
  return true;
}

void PageFaultBudget::add_idle_page() {
  std::unique_lock lock(mutex_);
  has_idle_task_ = prefaulted_bytes_ < rejected_bytes_ && try_add_page(lock);
  if (!has_idle_task_) return;
  lock.unlock();
  run_when_idle_([this] { add_idle_page(); });
}

}  // namespace exactsplit
