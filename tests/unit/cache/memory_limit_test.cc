#include "cache/memory_limit.h"

#include <gtest/gtest.h>

#include <future>

#include "cache/cache.h"
#include "cache/heap.h"

namespace exactsplit {
namespace {

constexpr uint64_t kScratchBytes = 8 * kMebibyte;

TEST(MemoryLimitTest, SufficientLimitLeavesRoomForStateWithAnyThreadCount) {
  for (uint64_t state_bytes = 1; state_bytes < (uint64_t{1} << 40); state_bytes *= 3) {
    for (const uint32_t thread_count : {1, 2, 7, 64, 1024}) {
      const uint64_t limit = compute_sufficient_memory_limit(state_bytes);
      EXPECT_GE(compute_max_state_bytes(divide_memory_limit(limit, thread_count, 1 << 21).cache_bytes), state_bytes)
          << thread_count;
    }
  }
}

TEST(MemoryLimitTest, StateEvictsObjectsOfRunningJobAndIsChargedBeyondCapacity) {
  Cache cache({.memory_bytes = 4 * kMebibyte});
  {
    JobCache job_cache(cache);
    const std::optional<Reservation> reservation = job_cache.try_reserve(2 * kMebibyte);
    job_cache.find_or_create_object<int>({"object"},
                                         [] { return SizedObject<int>{std::make_shared<int>(), kMebibyte}; });
    ASSERT_TRUE(job_cache.contains_entry({"object"}));
    job_cache.resize_state_reservation(3 * kMebibyte);
    EXPECT_FALSE(job_cache.contains_entry({"object"}));
    EXPECT_EQ(cache.get_statistics().reserved_bytes, 5 * kMebibyte);
    job_cache.resize_state_reservation(kMebibyte);
    EXPECT_EQ(cache.get_statistics().reserved_bytes, 3 * kMebibyte);
  }
  EXPECT_EQ(cache.get_statistics().reserved_bytes, 0);
}

void expect_allocation_waits_for(JobCache& cache, Buffer buffer) {
  auto next_buffer = std::async(std::launch::async, [&] { return cache.allocate_scratch_buffer(kScratchBytes); });
  EXPECT_EQ(next_buffer.wait_for(std::chrono::milliseconds(50)), std::future_status::timeout);
  buffer = {};
  EXPECT_EQ(next_buffer.get().size(), kScratchBytes);
}

TEST(MemoryLimitTest, ScratchBufferWaitsWhileOthersTakeQuarterOfCache) {
  Cache cache({.memory_bytes = 8 * kScratchBytes});
  JobCache job_cache(cache);
  const Buffer first_buffer = job_cache.allocate_scratch_buffer(kScratchBytes);
  Buffer second_buffer = job_cache.allocate_scratch_buffer(kScratchBytes);
  EXPECT_EQ(cache.get_statistics().reserved_bytes, kScratchBytes);
  expect_allocation_waits_for(job_cache, std::move(second_buffer));
  EXPECT_EQ(cache.get_statistics().reserved_bytes, 0);
}

TEST(MemoryLimitTest, TrimsHeapOnlyNearHighLimit) {
  EXPECT_EQ(compute_trim_threshold(128 * kMebibyte), 96 * kMebibyte);
  EXPECT_EQ(compute_trim_threshold(6144 * kMebibyte), 5888 * kMebibyte);
}

TEST(MemoryLimitTest, OnlyOneScratchBufferExistsWhileCacheIsFull) {
  Cache cache({.memory_bytes = 8 * kScratchBytes});
  JobCache job_cache(cache);
  const std::optional<Reservation> reservation = job_cache.try_reserve(8 * kScratchBytes);
  ASSERT_TRUE(reservation);
  expect_allocation_waits_for(job_cache, job_cache.allocate_scratch_buffer(kScratchBytes));
}

}  // namespace
}  // namespace exactsplit
