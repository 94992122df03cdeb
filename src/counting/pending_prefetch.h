#pragma once

#include <cstddef>
#include <span>

namespace exactsplit {

// Packed bins that the calling thread will read soon. A burst of prefetches stalls the core, so the reader of a column
// sets this before it selects bins or calls a BinConsumer, which may take it and prefetch it between its own
// instructions. The reader prefetches what remains. It changes only time.
inline thread_local std::span<const std::byte> pending_prefetch;

inline constexpr size_t kCacheLineSize = 64;

inline void prefetch_to_level_2(const std::byte* address) { __builtin_prefetch(address, /*rw=*/0, /*locality=*/2); }

inline void prefetch_bytes(std::span<const std::byte> bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) prefetch_to_level_2(&bytes[offset]);
}

}  // namespace exactsplit
