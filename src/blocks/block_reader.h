#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <chrono>
#include <cstdint>
#include <deque>
#include <future>
#include <list>
#include <memory>
#include <mutex>

#include "blocks/block_index.h"
#include "blocks/read_timeout.h"
#include "blocks/segment_file.h"
#include "cache/cache.h"
#include "common/io_thread_pool.h"

namespace exactsplit {

struct BlockRead {
  enum class Status : uint8_t {
    kComplete,
    kAbsent,  // The file was deleted or truncated.
    kFailed,  // Another read may succeed.
    kLate,    // This or an earlier read has timed out.
  };

  Status status = Status::kComplete;
  SharedBuffer content;  // Null unless it is complete.
};

// Of one thread's calls to BlockReader::read_block.
struct BlockReadTotals {
  double wait_seconds = 0;  // Without the waits for blocks that then stay in memory.
  uint64_t size_bytes = 0;  // Without those that the page cache has returned at once.
};

// Reads blocks on its own threads, so that a hung disk blocks no task for long. Prefetches start in the order of their
// requests, while the unused ones hold at most `max_prefetch_bytes` or one block. Checks no content. Thread-safe.
class BlockReader {
 public:
  explicit BlockReader(uint64_t max_prefetch_bytes) : max_prefetch_bytes_(max_prefetch_bytes) {}

  // `cache` only allocates. With `can_rebuild`, the caller can read the block's input, so the read is late as soon as
  // it takes much longer than usual.
  BlockRead read_block(const BlockLocation& location, IoMode mode, JobCache& cache, bool can_rebuild);
  // Queues a prefetch. The next start_prefetches or read_block starts the queued ones together.
  void prefetch_block(const BlockLocation& location, IoMode mode, const JobCache& cache);
  void start_prefetches(JobCache& cache);

  // Frees the prefetches that were requested with `cache`.
  void cancel_prefetches(const JobCache& cache);

  [[nodiscard]] static BlockReadTotals get_thread_totals();
  // Reads again the latest blocks of read_block, briefly and with direct I/O. Returns the bytes per
  // second, or infinity if none of them is left. Blocks for as long as the disk does.
  [[nodiscard]] double measure_read_rate();

 private:
  using Clock = std::chrono::steady_clock;
  using Result = std::shared_future<BlockRead>;

  struct Prefetch {
    BlockLocation location;
    const JobCache* requester = nullptr;
    Result result;  // Invalid until the read starts.
    Clock::time_point start_time;
  };
  using PrefetchList = std::list<Prefetch>;

  struct ReadBatch;

  // Returns whether a read has timed out and still runs, since at least `min_duration` ago.
  [[nodiscard]] bool is_stalled(Clock::duration min_duration);
  void start_batch(const std::shared_ptr<ReadBatch>& batch);
  // These require mutex_.
  [[nodiscard]] bool try_make_room(uint64_t size_bytes);
  Result take_prefetch(PrefetchList::iterator prefetch);

  const uint64_t max_prefetch_bytes_;
  std::mutex mutex_;
  PrefetchList waiting_prefetches_;  // Both lists have the oldest first.
  PrefetchList started_prefetches_;
  boost::unordered_flat_map<uint64_t, PrefetchList::iterator> prefetches_by_checksum_;
  uint64_t started_bytes_ = 0;
  std::atomic<int64_t> advice_count_ = 0;  // Further buffered prefetches that start a read. Renewed by each miss.
  ReadTimeout timeout_;
  Result stalled_read_;
  Clock::time_point stall_start_time_;
  std::deque<BlockLocation> recent_blocks_;  // Of read_block. The latest is last.
  IoThreadPool threads_{8};
};

}  // namespace exactsplit
