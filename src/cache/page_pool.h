#pragma once

#include <cstddef>

#include "cache/adaptive_mutex.h"
#include "cache/free_extent_set.h"

namespace exactsplit {

// Returns `size` rounded up to whole memory pages, which also satisfies the alignment of direct I/O.
size_t round_up_to_pages(size_t size);

// Allocates runs of pages from regions that are backed by transparent huge pages, and reuses freed pages instead of
// faulting in new ones (journal/worker-cache.md). It maps at most the peak of the allocated bytes plus 1/16 of
// `budget_bytes` or 4 MiB. Thread-safe. All pages must be freed before the pool is destroyed.
class PagePool {
 public:
  explicit PagePool(uint64_t budget_bytes);
  ~PagePool();

  // `size` is a positive number of whole pages. Throws std::bad_alloc.
  [[nodiscard]] std::byte* allocate_pages(size_t size);

  // Frees whole pages, which may be part of an allocation.
  void free_pages(std::byte* data, size_t size);

  // Returns up to `size` bytes of free pages to the operating system, but leaves `kept_bytes` of them.
  void release_free_pages(uint64_t size, uint64_t kept_bytes);

 private:
  void map_region(size_t size);
  void unmap_free_pages(uint64_t kept_bytes);

  const uint64_t max_fragment_bytes_;
  AdaptiveMutex mutex_;
  FreeExtentSet free_extents_;
};

}  // namespace exactsplit
