#include "cache/cache.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

#include "common/error.h"
#include "unit/cache/cache_fixture.h"

namespace exactsplit {
namespace {

class CacheTest : public testing::Test {
 protected:
  static std::shared_ptr<const int> create_object(JobCache& job, const CacheKey& key, int value, uint64_t size_bytes) {
    return job.find_or_create_object<const int>(
        key, [&] { return SizedObject<const int>{std::make_shared<int>(value), size_bytes}; });
  }

  Cache cache_{{.memory_bytes = 20 * kSlotBytes}};
};

TEST_F(CacheTest, KeepsStableThirdWhenJobCyclesOverThreeTimesTheCapacity) {
  JobCache job(cache_);
  EXPECT_EQ(scan_buffers(job, "a", 60), 0);
  EXPECT_EQ(scan_buffers(job, "a", 60), 20);
  EXPECT_EQ(scan_buffers(job, "a", 60), 20);
  EXPECT_FALSE(job.can_keep_in_memory(kBufferBytes));
  EXPECT_FALSE(job.can_keep_on_disk(1));
  EXPECT_EQ(cache_.get_statistics().eviction_count, 0);
  EXPECT_EQ(cache_.get_statistics().memory_hit_count, 40);
  EXPECT_EQ(cache_.get_statistics().miss_count, 140);
}

TEST_F(CacheTest, EntryLimitEvictsEntriesButDoesNotLimitReservations) {
  Cache cache({.memory_bytes = 800 * kSlotBytes});
  JobCache job(cache);
  scan_buffers(job, "a", 800);
  const uint64_t bytes_per_entry = cache.get_statistics().memory_bytes / 800;
  cache.lower_entry_limit(320 * kSlotBytes);
  scan_buffers(job, "a", 800);
  EXPECT_LT(scan_buffers(job, "a", 800), 800);
  cache.lower_entry_limit(UINT64_MAX);
  scan_buffers(job, "a", 800);
  EXPECT_EQ(scan_buffers(job, "a", 800), 100 * kSlotBytes / bytes_per_entry);
  EXPECT_TRUE(job.try_reserve(799 * kSlotBytes));
  cache.raise_entry_limit(UINT64_MAX);
  scan_buffers(job, "a", 800);
  EXPECT_EQ(scan_buffers(job, "a", 800), 800);
}

TEST_F(CacheTest, EntryLimitDoesNotAffectSmallCache) {
  JobCache job(cache_);
  scan_buffers(job, "a", 10);
  cache_.lower_entry_limit(UINT64_MAX);
  EXPECT_EQ(scan_buffers(job, "a", 20), 10);
  EXPECT_EQ(scan_buffers(job, "a", 20), 20);
}

TEST_F(CacheTest, EntryLimitNeitherEvictsNorRejectsObjectsOfRunningJob) {
  Cache cache({.memory_bytes = 800 * kSlotBytes});
  {
    JobCache job(cache);
    create_object(job, {"before"}, 1, 200 * kSlotBytes);
    cache.lower_entry_limit(UINT64_MAX);
    create_object(job, {"after"}, 2, 200 * kSlotBytes);
    JobCache other_job(cache);
    scan_buffers(other_job, "a", 1);
    create_object(other_job, {"other"}, 3, kSlotBytes);
    for (const char* name : {"before", "after", "other"}) EXPECT_TRUE(job.contains_entry({name})) << name;
  }
  cache.lower_entry_limit(UINT64_MAX);
  EXPECT_LE(cache.get_statistics().memory_bytes, 100 * kSlotBytes);
}

TEST_F(CacheTest, EvictsLeastRecentlyUsedFinishedJobFirst) {
  const auto run_job = [&](const std::string& prefix, uint64_t buffer_count) {
    JobCache job(cache_);
    EXPECT_TRUE(job.can_keep_in_memory(19 * kSlotBytes));
    return scan_buffers(job, prefix, buffer_count);
  };
  run_job("a", 10);
  run_job("b", 10);
  EXPECT_EQ(run_job("a", 10), 10);
  run_job("c", 4);
  EXPECT_EQ(run_job("a", 10), 10);
  EXPECT_EQ(run_job("b", 10), 6);
}

TEST_F(CacheTest, KeepsEntriesOfSmallJobsWhileLargeJobFillsTheCache) {
  JobCache large_job(cache_);
  scan_buffers(large_job, "large", 60);
  for (const uint64_t expected_hit_count : {0, 4, 4}) {
    {
      JobCache small_job(cache_);
      EXPECT_EQ(scan_buffers(small_job, "small", 4), expected_hit_count);
    }
    EXPECT_EQ(scan_buffers(large_job, "large", 60), 16);
  }
}

TEST_F(CacheTest, DividesCapacityEquallyBetweenTwoLargeJobs) {
  JobCache first_job(cache_);
  JobCache second_job(cache_);
  scan_buffers(first_job, "a", 60);
  scan_buffers(second_job, "b", 60);
  EXPECT_EQ(scan_buffers(first_job, "a", 60), 10);
  EXPECT_EQ(scan_buffers(second_job, "b", 60), 10);
}

TEST_F(CacheTest, EvictsBuffersForObjectButNotObjectForBuffers) {
  JobCache job(cache_);
  scan_buffers(job, "a", 20);
  create_object(job, {"object"}, 7, 5 * kSlotBytes);
  EXPECT_EQ(scan_buffers(job, "a", 60), 15);
  EXPECT_EQ(*job.find_object<const int>({"object"}), 7);
}

TEST_F(CacheTest, ReturnsObjectThatExceedsTheCapacity) {
  JobCache job(cache_);
  EXPECT_EQ(*create_object(job, {"object"}, 7, 21 * kSlotBytes), 7);
  EXPECT_FALSE(job.contains_entry({"object"}));
}

TEST_F(CacheTest, CreatesObjectOnceForConcurrentCallersAndRetriesAfterFailure) {
  JobCache job(cache_);
  std::atomic<int> creation_count = 0;
  std::atomic<int> failure_count = 0;
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      try {
        const auto object = job.find_or_create_object<int>({"object"}, [&] {
          std::this_thread::sleep_for(std::chrono::milliseconds(10));
          if (++creation_count == 1) throw_unavailable("cannot read the input");
          return SizedObject<int>{std::make_shared<int>(7), sizeof(int)};
        });
        EXPECT_EQ(*object, 7);
      } catch (const Error&) {
        ++failure_count;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(creation_count, 2);
  EXPECT_EQ(failure_count, 1);
}

TEST_F(CacheTest, HidesJobScopedEntriesFromOtherJobsAndErasesThemWithTheJob) {
  const CacheKey key{"keys", CacheScope::kJob};
  JobCache other_job(cache_);
  {
    JobCache job(cache_);
    insert_filled_buffer(job, key, 1);
    EXPECT_TRUE(job.contains_entry(key));
    EXPECT_FALSE(job.contains_entry({key.name, CacheScope::kWorker}));
    EXPECT_FALSE(other_job.contains_entry(key));
  }
  EXPECT_EQ(cache_.get_statistics().memory_bytes, 0);
}

TEST_F(CacheTest, ErasesOnlyKeysWithThePrefix) {
  JobCache job(cache_);
  scan_buffers(job, "a", 12);
  job.erase_entries_with_prefix({"a1"});
  EXPECT_EQ(scan_buffers(job, "a", 12), 9);
}

TEST_F(CacheTest, ChargesErasedBufferUntilLastReferenceIsDestroyed) {
  JobCache job(cache_);
  SharedBuffer buffer = insert_filled_buffer(job, {"a"}, 5);
  EXPECT_FALSE(job.try_reserve(20 * kSlotBytes));
  job.erase_entry({"a"});
  EXPECT_EQ(job.find_buffer({"a"}), nullptr);
  EXPECT_FALSE(job.try_reserve(20 * kSlotBytes));
  EXPECT_EQ(buffer->get_span<uint64_t>().back(), 5);
  buffer.reset();
  EXPECT_TRUE(job.try_reserve(20 * kSlotBytes));
}

TEST_F(CacheTest, EvictsForReservationOnlyWhenItSucceeds) {
  JobCache job(cache_);
  scan_buffers(job, "a", 20);
  auto reservation = job.try_reserve(8 * kSlotBytes);
  EXPECT_EQ(cache_.get_statistics().reserved_bytes, 8 * kSlotBytes);
  EXPECT_FALSE(job.try_reserve(13 * kSlotBytes));
  EXPECT_EQ(scan_buffers(job, "a", 20), 12);
  reservation.reset();
  scan_buffers(job, "a", 20);
  EXPECT_EQ(scan_buffers(job, "a", 20), 20);
}

TEST_F(CacheTest, ChargesShrunkBufferForItsRemainingPages) {
  JobCache job(cache_);
  Buffer buffer = job.allocate_buffer(30 * kSlotBytes);
  buffer.shrink_to(100);
  job.insert_buffer({"a"}, std::move(buffer), SpillPolicy::kNever);
  EXPECT_EQ(job.find_buffer({"a"})->size(), 100);
  EXPECT_LT(cache_.get_statistics().memory_bytes, kSlotBytes);
}

}  // namespace
}  // namespace exactsplit
