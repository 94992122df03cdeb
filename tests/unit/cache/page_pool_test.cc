#include "cache/page_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>
#include <set>

#include "unit/cache/cache_fixture.h"

namespace exactsplit {
namespace {

// Measures only the pages that buffers have used, which excludes the heap and sanitizer memory.
class PageTracker {
 public:
  void add_buffer(const SharedBuffer& buffer) {
    if (reinterpret_cast<uintptr_t>(buffer->data()) % page_bytes_ != 0) return;  // It is on the heap.
    for (size_t offset = 0; offset < buffer->size(); offset += page_bytes_) pages_.insert(buffer->data() + offset);
  }

  [[nodiscard]] uint64_t measure_resident_bytes() const {
    return page_bytes_ * std::ranges::count_if(pages_, is_page_resident);
  }

 private:
  static bool is_page_resident(const std::byte* page) {
    unsigned char flags = 0;
    return mincore(const_cast<std::byte*>(page), 1, &flags) == 0 && (flags & 1) != 0;
  }

  size_t page_bytes_ = round_up_to_pages(1);
  std::set<const std::byte*> pages_;
};

TEST(PagePoolTest, BoundsResidentMemoryWhenLargeBuffersAndReservationReplaceSmallBuffers) {
  constexpr uint64_t kMebibyte = 1 << 20;
  constexpr uint64_t kBudgetBytes = 128 * kMebibyte;
  constexpr uint64_t kSmallBufferCount = 2000;
  Cache cache({.memory_bytes = kBudgetBytes});
  JobCache job(cache);
  std::mt19937_64 random(1);
  PageTracker tracker;
  for (uint64_t index = 0; index < kSmallBufferCount; ++index) {
    tracker.add_buffer(insert_filled_buffer(job, make_key("small", index), index, random() % (kMebibyte / 8)));
  }
  EXPECT_GT(tracker.measure_resident_bytes(), kBudgetBytes / 2);
  for (uint64_t index = 0; index < kSmallBufferCount; index += 2) job.erase_entry(make_key("small", index));
  for (uint64_t index = 0; index < 100; ++index)
    tracker.add_buffer(insert_filled_buffer(job, make_key("large", index), index, kMebibyte));
  EXPECT_LT(tracker.measure_resident_bytes(), kBudgetBytes + 10 * kMebibyte);

  const auto reservation = job.try_reserve(kBudgetBytes * 3 / 4);
  ASSERT_TRUE(reservation);
  EXPECT_LT(tracker.measure_resident_bytes(), kBudgetBytes / 4 + 10 * kMebibyte);
}

TEST(PagePoolTest, KeepsAdjacentPagesWhenLargePoolIsDestroyed) {
  PagePool other_pool(0);
  std::vector<Buffer> other_buffers;
  {
    PagePool pool(0);
    std::vector<Buffer> buffers;
    for (int index = 0; index < 3; ++index) {
      buffers.emplace_back(pool, size_t{200} << 20);
      std::ranges::fill(other_buffers.emplace_back(other_pool, size_t{2} << 20).get_span<uint64_t>(), 1);
    }
  }
  for (const Buffer& buffer : other_buffers) EXPECT_EQ(std::ranges::count(buffer.get_span<uint64_t>(), 0), 0);
}

TEST(PagePoolTest, AllocatesPrefaultedPagesAndKeepsThoseInUse) {
  constexpr size_t kSize = size_t{4} << 20;
  PagePool pool(64 * kSize);
  ASSERT_TRUE(pool.prefault_page(4 * kSize, 8 * kSize));
  // Only half of it has been faulted in.
  std::byte* first = pool.allocate_pages(kSize);
  std::fill_n(first, kSize, std::byte{7});
  size_t page_count = 0;
  while (pool.prefault_page(4 * kSize, kSize)) ++page_count;
  EXPECT_EQ(page_count, 2);
  while (pool.prefault_page(4 * kSize, 8 * kSize)) ++page_count;
  EXPECT_EQ(page_count, 6);
  EXPECT_EQ(std::count(first, first + kSize, std::byte{7}), kSize);

  std::byte* second = pool.allocate_pages(2 * kSize);
  std::vector<unsigned char> flags(2 * kSize / round_up_to_pages(1));
  ASSERT_EQ(mincore(second, 2 * kSize, flags.data()), 0);
  EXPECT_TRUE(std::ranges::all_of(flags, [](unsigned char flag) { return (flag & 1) != 0; }));
  pool.free_pages(first, kSize);
  pool.free_pages(second, 2 * kSize);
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
