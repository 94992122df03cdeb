#include "worker/admission/resident_memory_monitor.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include "cache/code_pages.h"
#include "cache/heap.h"
#include "worker/tasks/speed_recorder.h"

namespace exactsplit {
namespace {

// Covers what tasks allocate between two measurements.
constexpr uint64_t kMaxHeadroomBytes = 48 * kMebibyte;
// The kernel maps the neighbors of each used code page too, which can add up to 56 MiB. That fills the lowest limits.
constexpr uint64_t kMaxLimitForCodeRelease = 128 * kMebibyte;
// Requests that reach an idle worker together can allocate 26 MiB before the next measurement.
constexpr uint64_t kCodeReleaseHeadroomBytes = 32 * kMebibyte;

// Dozens of idle workers on a machine would take a third of a core. So a process that has used almost no CPU time
// waits for as long as requests would need to allocate `free_bytes`. Returns 0 for any other process.
std::chrono::milliseconds choose_idle_interval(uint64_t free_bytes, double& other_cpu_seconds) {
  constexpr double kMaxIdleCpuSeconds = 0.002;
  constexpr uint64_t kBytesPerMillisecond = kMebibyte;
  constexpr uint64_t kMaxMilliseconds = 100;
  const double cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC - get_thread_cpu_seconds();
  if (cpu_seconds - std::exchange(other_cpu_seconds, cpu_seconds) > kMaxIdleCpuSeconds) return {};
  return std::chrono::milliseconds(std::min(free_bytes / kBytesPerMillisecond, kMaxMilliseconds));
}

// Returns the delay until the next call. Trimming locks one arena after the other, so it gets little of the time.
std::chrono::milliseconds limit_resident_memory(Cache& cache, uint64_t memory_limit, double& other_cpu_seconds) {
  constexpr std::chrono::milliseconds kMinInterval{20};
  constexpr int kIntervalsPerDuration = 5;
  const double start_seconds = get_thread_cpu_seconds();
  trim_heap_near_limit(memory_limit);
  if (memory_limit <= kMaxLimitForCodeRelease && measure_resident_bytes() + kCodeReleaseHeadroomBytes > memory_limit)
    release_code_pages();
  const uint64_t target_bytes = memory_limit - std::min(kMaxHeadroomBytes, memory_limit / 16 * 3);
  std::chrono::milliseconds idle_interval{};
  if (const uint64_t resident_bytes = measure_resident_bytes(); resident_bytes > target_bytes) {
    cache.lower_entry_limit(resident_bytes - target_bytes);
    trim_heap_near_limit(memory_limit);
  } else {
    cache.raise_entry_limit(target_bytes - resident_bytes);
    idle_interval = choose_idle_interval(target_bytes - resident_bytes, other_cpu_seconds);
  }
  const std::chrono::duration<double> duration(get_thread_cpu_seconds() - start_seconds);
  return std::max(
      {kMinInterval, idle_interval, std::chrono::ceil<std::chrono::milliseconds>(kIntervalsPerDuration * duration)});
}

}  // namespace

ResidentMemoryMonitor::ResidentMemoryMonitor(Cache& cache, uint64_t memory_limit)
    : task_("limit the resident memory", [&cache, memory_limit, other_cpu_seconds = 0.0]() mutable {
        return limit_resident_memory(cache, memory_limit, other_cpu_seconds);
      }) {
  task_.start({});
}

}  // namespace exactsplit
