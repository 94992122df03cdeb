#pragma once

#include <cstddef>

#include "cache/adaptive_mutex.h"
#include "cache/free_extent_set.h"

namespace exactsplit {

// Returns `size` rounded up to whole memory pages, which also satisfies the alignment of direct I/O.
size_t round_up_to_pages(size_t size);

// Allocates runs of pages from regions that are backed by transparent huge pages, and reuses freed pages instead of
// faulting in new ones (journal/worker-cache.md). It maps at most the peak of the allocated bytes plus 1/16 of
// `budget_bytes` or 4 MiB, beside prefaulted pages. Thread-safe. All pages must be freed before the pool is destroyed.
class PagePool {
 public:
  explicit PagePool(uint64_t budget_bytes);
  ~PagePool();

  // `size` is a positive number of whole pages. Throws std::bad_alloc.
  [[nodiscard]] std::byte* allocate_pages(size_t size);

  // Frees whole pages, which may be part of an allocation.
  void free_pages(std::byte* data, size_t size);

  // Unmaps up to `size` bytes of free pages, but leaves `kept_bytes` of them. Returns the unmapped size.
  uint64_t release_free_pages(uint64_t size, uint64_t kept_bytes);

  // Faults in one more free huge page. Returns false instead if the pool has `total_bytes`, or its free pages would
  // exceed `max_free_bytes`.
  bool prefault_page(uint64_t total_bytes, uint64_t max_free_bytes);

 private:
  [[nodiscard]] Range map_region(size_t size);
  [[nodiscard]] Range take_unfaulted_page();
  void unmap_free_pages(uint64_t kept_bytes);

  const uint64_t max_fragment_bytes_;
  AdaptiveMutex mutex_;
  FreeExtentSet free_extents_;
  uint64_t mapped_bytes_ = 0;
  Range unfaulted_addresses_;  // The rest of the region that prefault_page has mapped. Not in free_extents_.
};

}  // namespace exactsplit
