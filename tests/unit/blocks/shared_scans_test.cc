#include "blocks/shared_scans.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <vector>

namespace exactsplit {
namespace {

constexpr uint64_t kBlockBytes = kMebibyte;
constexpr uint64_t kCacheBytes = 16 * kMebibyte;

class SharedScansTest : public testing::Test {
 protected:
  SharedBuffer create_block() { return std::make_shared<Buffer>(job_.allocate_buffer(kBlockBytes)); }

  void retain_blocks(int count) {
    for (int index = 0; index < count; ++index) scans_.retain_block(job_, {std::to_string(index)}, create_block());
  }

  Cache cache_{{.memory_bytes = kCacheBytes}};
  JobCache job_{cache_};
  SharedScans scans_{kCacheBytes / 4, std::chrono::hours(1)};
};

TEST_F(SharedScansTest, IsSharedWhileTwoJobsHaveJoined) {
  const std::shared_ptr<void> first = scans_.join_scan(1);
  const std::shared_ptr<void> other = scans_.join_scan(2);
  EXPECT_FALSE(scans_.is_shared(1));
  std::shared_ptr<void> second = scans_.join_scan(1);
  EXPECT_TRUE(scans_.is_shared(1));
  EXPECT_FALSE(scans_.is_shared(2));
  second.reset();
  EXPECT_FALSE(scans_.is_shared(1));
}

TEST_F(SharedScansTest, KeepsLatestAndEarliestBlocksOfScanThatExceedsCache) {
  retain_blocks(100);
  for (const char* name : {"0", "5", "97", "98", "99"}) EXPECT_TRUE(job_.contains_entry({name})) << name;
  EXPECT_FALSE(job_.contains_entry({"50"}));
  EXPECT_LE(cache_.get_statistics().memory_bytes, kCacheBytes);
}

TEST_F(SharedScansTest, ProtectsBlocksUntilNoScanIsShared) {
  const std::shared_ptr<void> first = scans_.join_scan(1);
  std::shared_ptr<void> second = scans_.join_scan(1);
  retain_blocks(100);
  EXPECT_FALSE(job_.try_reserve(kCacheBytes - kBlockBytes));
  second.reset();
  EXPECT_TRUE(job_.try_reserve(kCacheBytes - kBlockBytes));
}

TEST_F(SharedScansTest, YieldsToObjectsAndKeepsWhatFitsBesideThem) {
  std::vector<std::unique_ptr<JobCache>> jobs;
  for (int index = 0; index < 3; ++index) {
    jobs.emplace_back(std::make_unique<JobCache>(cache_))
        ->find_or_create_object<int>({"state", CacheScope::kJob}, []() -> SizedObject<int> {
          return {std::make_shared<int>(), 9 * kBlockBytes / 2};
        });
  }
  retain_blocks(100);
  for (const auto& job : jobs) EXPECT_TRUE(job->contains_entry({"state", CacheScope::kJob}));
  EXPECT_TRUE(job_.contains_entry({"99"}));
}

TEST_F(SharedScansTest, OneThreadAtATimeClaimsKey) {
  std::atomic<int> holder_count = 0;
  const auto claim_repeatedly = [&] {
    for (int index = 0; index < 1000; ++index) {
      const std::shared_ptr<void> claim = scans_.claim_key("block");
      EXPECT_EQ(++holder_count, 1);
      EXPECT_TRUE(scans_.is_claimed("block"));
      --holder_count;
    }
  };
  std::future<void> other = std::async(std::launch::async, claim_repeatedly);
  claim_repeatedly();
  other.get();
  EXPECT_FALSE(scans_.is_claimed("block"));
}

TEST_F(SharedScansTest, ReplacesExpiredClaimWhoseEndThenHasNoEffect) {
  SharedScans scans(0, std::chrono::milliseconds(1));
  std::shared_ptr<void> blocked = scans.claim_key("block");
  const std::shared_ptr<void> replacement = scans.claim_key("block");
  blocked.reset();
  EXPECT_TRUE(scans.is_claimed("block"));
}

}  // namespace
}  // namespace exactsplit
