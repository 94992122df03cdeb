#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <thread>
#include <vector>

#include "cache/cache.h"
#include "unit/cache/cache_fixture.h"
#include "unit/temporary_directory.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

class DiskTierTest : public testing::Test {
 protected:
  // Returns a path that opens the unlinked spill file.
  [[nodiscard]] fs::path find_spill_file() const {
    for (const auto& descriptor : fs::directory_iterator("/proc/self/fd")) {
      std::error_code error;
      if (fs::read_symlink(descriptor, error).parent_path() == directory_) return descriptor;
    }
    return {};
  }

  // Spills one buffer and waits until the write queue has released it.
  static void spill_buffer(JobCache& job, const CacheKey& key) {
    const std::weak_ptr<const Buffer> buffer = insert_filled_buffer(job, key, 1, 5 * kSlotBytes);
    while (!buffer.expired()) std::this_thread::yield();
  }

  TemporaryDirectory parent_directory_;
  const fs::path directory_ = fs::canonical(parent_directory_.get_path()) / "cache";
  Cache cache_{{.memory_bytes = 4 * kSlotBytes, .disk_bytes = 20 * kSlotBytes, .directory = directory_}};
};

TEST_F(DiskTierTest, KeepsBuffersUpToDiskLimitForLaterJob) {
  for (const uint64_t expected_hit_count : {0, 24, 24}) {
    JobCache job(cache_);
    EXPECT_TRUE(job.can_keep_on_disk(20 * kSlotBytes));
    EXPECT_EQ(scan_buffers(job, "a", 40), expected_hit_count);
    EXPECT_FALSE(job.can_keep_on_disk(kSlotBytes));
  }
  EXPECT_EQ(cache_.get_statistics().disk_hit_count, 40);
  EXPECT_LE(fs::file_size(find_spill_file()), 20 * kSlotBytes);
}

TEST_F(DiskTierTest, ReplacesSpilledBuffersOfFinishedJob) {
  for (const std::string prefix : {"a", "b"}) {
    JobCache job(cache_);
    scan_buffers(job, prefix, 24);
    EXPECT_EQ(scan_buffers(job, prefix, 24), 24);
  }
}

TEST_F(DiskTierTest, SpillsBuffersThatOwnReservationOrObjectEvicts) {
  JobCache job(cache_);
  scan_buffers(job, "a", 4);
  const auto reservation = job.try_reserve(2 * kSlotBytes);
  job.find_or_create_object<int>({"object"}, [] { return SizedObject<int>{std::make_shared<int>(), kBufferBytes}; });
  EXPECT_EQ(scan_buffers(job, "a", 4), 4);
  EXPECT_EQ(cache_.get_statistics().disk_hit_count, 3);
}

TEST_F(DiskTierTest, UsesUnlinkedPrivateFile) {
  JobCache job(cache_);
  spill_buffer(job, {"a"});
  EXPECT_TRUE(fs::is_empty(directory_));
  EXPECT_EQ(fs::status(find_spill_file()).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(DiskTierTest, MissesWhenOneByteIsCorruptAndSpillsAgain) {
  JobCache job(cache_);
  spill_buffer(job, {"a"});
  std::fstream(find_spill_file()).seekp(1000).put('x');
  EXPECT_EQ(job.find_buffer({"a"}), nullptr);
  spill_buffer(job, {"a"});
  EXPECT_NE(job.find_buffer({"a"}), nullptr);
}

TEST_F(DiskTierTest, MissesWhenFileIsTruncated) {
  JobCache job(cache_);
  spill_buffer(job, {"a"});
  fs::resize_file(find_spill_file(), kSlotBytes);
  job.prefetch_buffer({"a"});
  EXPECT_EQ(job.find_buffer({"a"}), nullptr);
  EXPECT_FALSE(job.contains_entry({"a"}));
}

TEST_F(DiskTierTest, ReturnsEachBufferOfJoinedTransfers) {
  constexpr size_t kBufferCount = 600;
  const auto get_size = [](size_t index) { return 1 + index * 997 % 20'000; };
  Cache cache({.memory_bytes = 256 * kMebibyte, .disk_bytes = 64 * kMebibyte, .directory = directory_});
  JobCache job(cache);
  const auto reservation = job.try_reserve(256 * kMebibyte);
  ASSERT_TRUE(reservation);
  std::vector<std::weak_ptr<const Buffer>> buffers;
  for (size_t index = 0; index < kBufferCount; ++index) {
    Buffer buffer = job.allocate_buffer(get_size(index));
    std::ranges::fill(buffer.get_span<uint8_t>(), index % 251);
    buffers.push_back(job.insert_buffer(make_key("a", index), std::move(buffer), SpillPolicy::kAllowed));
  }
  while (!std::ranges::all_of(buffers, &std::weak_ptr<const Buffer>::expired)) std::this_thread::yield();
  for (size_t index = 0; index < kBufferCount; ++index) {
    if (index % 100 != 7) job.prefetch_buffer(make_key("a", index));
  }
  job.erase_entry(make_key("a", 50));
  for (size_t index = kBufferCount; index-- > 0;) {
    const SharedBuffer buffer = job.find_buffer(make_key("a", index));
    ASSERT_EQ(buffer != nullptr, index != 50) << index;
    if (buffer) {
      EXPECT_TRUE(std::ranges::equal(buffer->get_span<uint8_t>(), std::vector<uint8_t>(get_size(index), index % 251)));
    }
  }
}

TEST_F(DiskTierTest, UsesOnlyMemoryWhenDirectoryIsRegularFile) {
  std::ofstream(directory_).put('x');
  JobCache job(cache_);
  scan_buffers(job, "a", 10);
  EXPECT_EQ(scan_buffers(job, "a", 10), 4);
}

TEST_F(DiskTierTest, ReturnsCorrectContentWithinLimitsForConcurrentJobs) {
  std::vector<std::jthread> threads;
  for (const std::string prefix : {"a", "a", "b", "c"}) {
    threads.emplace_back([this, prefix] {
      for (int repetition = 0; repetition < 5; ++repetition) {
        JobCache job(cache_);
        const auto reservation = job.try_reserve(kSlotBytes / 2);
        scan_buffers(job, prefix, 12);
        job.erase_entry(make_key(prefix, repetition));
        scan_buffers(job, prefix, 12);
        EXPECT_LE(cache_.get_statistics().disk_bytes, 20 * kSlotBytes);
      }
    });
  }
  threads.clear();
  EXPECT_LE(cache_.get_statistics().memory_bytes, 4 * kSlotBytes);
}

}  // namespace
}  // namespace exactsplit
