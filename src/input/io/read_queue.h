#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "cache/cache.h"
#include "common/range_set.h"
#include "input/inventory/pinned_files.h"

namespace exactsplit {

struct FileRange {
  size_t file_index = 0;  // In the inventory.
  Range bytes;            // Inside the file.

  auto operator<=>(const FileRange&) const = default;
};

// The content of a FileRange. `buffer` owns the memory of `bytes`.
struct PrefetchedBytes {
  Buffer buffer;
  ByteView bytes;
};

// Reads ranges of pinned files on the cache's background threads (journal/local-parquet.md). While it has reads, it
// reserves JobCache::get_max_queue_bytes() of the cache for them. Thread-safe.
class ReadQueue {
 public:
  // The arguments must outlive the queue. Its destructor does not wait for I/O.
  ReadQueue(PinnedFiles& files, JobCache& cache) : files_(files), cache_(cache) {}

  // Starts to read all of `ranges`, or returns false if they do not fit. Throws if a file cannot be opened.
  bool try_start_reads(std::span<const FileRange> ranges);

  // Removes the read of `range` and waits for it. The file had its pinned version after that read. Returns no bytes if
  // there is no such read or it failed, so that the caller's own read reports the current error.
  PrefetchedBytes take_bytes(const FileRange& range);

 private:
  class Read;
  struct Entry {
    std::shared_ptr<Read> read;
    std::chrono::steady_clock::time_point expiry_time;
  };
  using Entries = std::map<FileRange, Entry>;

  bool make_room(uint64_t size_bytes);
  Entries::iterator remove_entry(Entries::iterator position);

  PinnedFiles& files_;
  JobCache& cache_;
  std::mutex mutex_;
  Entries entries_;
  std::atomic<uint64_t> queued_bytes_ = 0;
  std::optional<Reservation> reservation_;
};

}  // namespace exactsplit
