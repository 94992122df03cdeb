#pragma once

#include <sys/uio.h>

#include <atomic>
#include <filesystem>
#include <mutex>
#include <optional>
#include <span>

#include "cache/free_extent_set.h"

namespace exactsplit {

// A sparse, unlinked file with mode 0600, so the kernel frees it however the process ends. It uses direct I/O where the
// file system supports that, so addresses, offsets and sizes must be page-aligned. Thread-safe.
class SpillFile {
 public:
  explicit SpillFile(std::filesystem::path directory);
  ~SpillFile();

  // Creates the file if needed. Returns by how many bytes it may grow, or 0 if it cannot be created. Call it before the
  // first allocate_extent.
  uint64_t measure_available_bytes();

  [[nodiscard]] std::optional<Range> allocate_extent(uint64_t size);

  // Also returns the extent's blocks to the file system, until start_closing.
  void free_extent(Range extent);
  // Leaves all blocks to the destructor, which frees them much faster than one call for each extent.
  void start_closing() { is_closing_ = true; }

  // Return whether all of `extent` was transferred. The sizes of the at most IOV_MAX `parts` sum to its size.
  [[nodiscard]] bool write_extent(Range extent, std::span<const iovec> parts) const;
  [[nodiscard]] bool read_extent(Range extent, std::span<const iovec> parts) const;

 private:
  bool open_file();

  const std::filesystem::path directory_;
  std::mutex mutex_;
  int descriptor_ = -1;
  bool has_logged_failure_ = false;
  std::atomic<bool> is_closing_ = false;
  FreeExtentSet free_extents_;
};

}  // namespace exactsplit
