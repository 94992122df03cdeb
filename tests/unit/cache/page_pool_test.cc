#include "cache/page_pool.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>
#include <string>

#include "unit/cache/cache_fixture.h"

namespace exactsplit {
namespace {

// Returns the resident size of the mappings with MADV_HUGEPAGE, which excludes the heap and sanitizer memory.
uint64_t measure_resident_pool_bytes() {
  std::ifstream mappings("/proc/self/smaps");
  uint64_t total_bytes = 0;
  uint64_t mapping_bytes = 0;
  for (std::string line; std::getline(mappings, line);) {
    if (line.starts_with("Rss:")) mapping_bytes = std::stoull(line.substr(4)) << 10;
    if (line.starts_with("VmFlags:") && line.find(" hg") != std::string::npos) total_bytes += mapping_bytes;
  }
  return total_bytes;
}

TEST(PagePoolTest, BoundsResidentMemoryWhenLargeBuffersAndReservationReplaceSmallBuffers) {
  constexpr uint64_t kMebibyte = 1 << 20;
  constexpr uint64_t kBudgetBytes = 128 * kMebibyte;
  constexpr uint64_t kSmallBufferCount = 2000;
  Cache cache({.memory_bytes = kBudgetBytes});
  JobCache job(cache);
  std::mt19937_64 random(1);
  for (uint64_t index = 0; index < kSmallBufferCount; ++index) {
    insert_filled_buffer(job, make_key("small", index), index, random() % (kMebibyte / 8));
  }
  if (measure_resident_pool_bytes() == 0) GTEST_SKIP() << "the kernel has no transparent huge pages";
  for (uint64_t index = 0; index < kSmallBufferCount; index += 2) job.erase_entry(make_key("small", index));
  for (uint64_t index = 0; index < 100; ++index) insert_filled_buffer(job, make_key("large", index), index, kMebibyte);
  EXPECT_LT(measure_resident_pool_bytes(), kBudgetBytes + 10 * kMebibyte);

  const auto reservation = job.try_reserve(kBudgetBytes * 3 / 4);
  ASSERT_TRUE(reservation);
  EXPECT_LT(measure_resident_pool_bytes(), kBudgetBytes / 4 + 10 * kMebibyte);
}

TEST(PagePoolTest, JoinsAndReusesFreedPages) {
  PagePool pool(0);
  Buffer first(pool, 100'000);
  Buffer second(pool, 100'000);
  const Buffer third(pool, 100'000);
  const std::byte* address = first.data();
  first = {};
  second = {};
  EXPECT_EQ(Buffer(pool, 200'000).data(), address);
}

}  // namespace
}  // namespace exactsplit
