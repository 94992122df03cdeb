#include "cache/heap.h"

#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "cache/memory_limit.h"

namespace exactsplit {

void configure_heap(uint64_t memory_limit) {
  // By default, glibc raises the mmap threshold up to this size, and lets each arena keep twice as much.
  constexpr uint64_t kDefaultMaxThreshold = 32 * kMebibyte;
  const uint64_t threshold = memory_limit / 128;
  if (threshold >= kDefaultMaxThreshold) {
    // Without padding, a new arena grows by one mprotect call for each page, which blocks other threads' page faults.
    mallopt(M_TOP_PAD, static_cast<int>(8 * kMebibyte));
    // Setting any parameter stops glibc from raising the thresholds.
    mallopt(M_MMAP_THRESHOLD, static_cast<int>(kDefaultMaxThreshold));
    mallopt(M_TRIM_THRESHOLD, static_cast<int>(2 * kDefaultMaxThreshold));
    return;
  }
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(threshold));
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(threshold));
  mallopt(M_ARENA_MAX, static_cast<int>(1 + memory_limit / (64 * kMebibyte)));
}

void trim_heap(uint64_t freed_bytes, uint64_t cache_bytes) {
  if (freed_bytes > cache_bytes / 16) malloc_trim(0);
}

uint64_t measure_resident_bytes() {
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

uint64_t compute_trim_threshold(uint64_t memory_limit) {
  // A full cache takes more than 3/4 of a high limit. Each trim then costs the page faults of the tasks' next buffers.
  constexpr uint64_t kMaxHeadroomBytes = 256 * kMebibyte;
  return memory_limit - std::min(memory_limit / 4, kMaxHeadroomBytes);
}

void trim_heap_near_limit(uint64_t memory_limit) {
  if (measure_resident_bytes() > compute_trim_threshold(memory_limit)) malloc_trim(0);
}

}  // namespace exactsplit
