#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "cache/free_extent_set.h"

namespace exactsplit {

// A sparse, unlinked file with mode 0600, so the kernel frees it however the process ends. Its first `page_cache_bytes`
// go through the page cache, where a cyclic scan of more would never hit. The rest uses direct I/O where the file
// system supports that, so addresses, offsets and sizes must be page-aligned. Thread-safe.
class SpillFile {
 public:
  SpillFile(std::filesystem::path directory, uint64_t page_cache_bytes);
  ~SpillFile();

  // Creates the file if needed. Returns by how many bytes it may grow while leaving headroom for the file system's
  // other users, such as the store, or 0 if it cannot be created. Call it before the first allocate_extent.
  uint64_t measure_available_bytes();

  [[nodiscard]] std::optional<Range> allocate_extent(uint64_t size);

  // Also returns the extent's blocks to the file system.
  void free_extent(Range extent);

  // Return whether all of `extent` was transferred.
  [[nodiscard]] bool write_extent(Range extent, const std::byte* data) const;
  [[nodiscard]] bool read_extent(Range extent, std::byte* data) const;

  // Asks the kernel to read the pages of `extent` that it has evicted. Returns false if the extent uses direct I/O.
  [[nodiscard]] bool prefetch_to_page_cache(Range extent) const;

 private:
  [[nodiscard]] bool is_buffered(Range extent) const { return extent.end <= page_cache_bytes_; }
  [[nodiscard]] int get_descriptor(Range extent) const;
  bool open_file();

  const std::filesystem::path directory_;
  const uint64_t page_cache_bytes_;
  std::mutex mutex_;
  mutable std::mutex buffered_write_mutex_;  // Concurrent writers would spin on the kernel's inode lock.
  int descriptor_ = -1;
  int direct_descriptor_ = -1;  // Stays -1 if direct I/O is not supported.
  bool has_logged_failure_ = false;
  FreeExtentSet free_extents_;
};

}  // namespace exactsplit
