#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "cache/cache.h"

namespace exactsplit {

// Each test buffer is charged slightly less than kSlotBytes, so a cache of n * kSlotBytes holds n of them for n < 60.
inline constexpr uint64_t kSlotBytes = 256 << 10;
inline constexpr uint64_t kBufferBytes = kSlotBytes - 5000;

inline CacheKey make_key(const std::string& prefix, uint64_t index) { return {prefix + std::to_string(index)}; }

// Inserts a buffer in which every word is `index`.
inline SharedBuffer insert_filled_buffer(JobCache& job, const CacheKey& key, uint64_t index,
                                         size_t size = kBufferBytes) {
  Buffer buffer = job.allocate_buffer(size);
  std::ranges::fill(buffer.get_span<uint64_t>(), index);
  return job.insert_buffer(key, std::move(buffer), SpillPolicy::kAllowed);
}

// Finds `buffer_count` buffers in order, checks their content and inserts the missing ones. Returns the hit count.
inline uint64_t scan_buffers(JobCache& job, const std::string& prefix, uint64_t buffer_count) {
  uint64_t hit_count = 0;
  for (uint64_t index = 0; index < buffer_count; ++index) {
    job.prefetch_buffer(make_key(prefix, index + 1));
    if (const SharedBuffer buffer = job.find_buffer(make_key(prefix, index))) {
      EXPECT_EQ(std::ranges::count(buffer->get_span<uint64_t>(), index), kBufferBytes / sizeof(uint64_t));
      ++hit_count;
    } else {
      insert_filled_buffer(job, make_key(prefix, index), index);
    }
  }
  return hit_count;
}

}  // namespace exactsplit
