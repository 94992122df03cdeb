#pragma once

#include <chrono>
#include <condition_variable>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "cache/cache.h"
#include "cache/entry_table.h"
#include "cache/spill_file.h"
#include "common/io_thread_pool.h"

namespace exactsplit {

// The other user of a DiskTier's limit. Each evicts what the other's finished jobs have left. Thread-safe.
class DiskSharer {
 public:
  virtual ~DiskSharer() = default;

  [[nodiscard]] virtual uint64_t get_used_bytes() const = 0;
  // May stop counting at `max_bytes`.
  [[nodiscard]] virtual uint64_t sum_evictable_bytes(uint64_t max_bytes) const = 0;
  virtual void evict_bytes(uint64_t size_bytes) = 0;
};

// The buffers that are spilled to disk. Queued writes and prefetched buffers each occupy at most 1/32 of
// options.memory_bytes, or one buffer. Adjacent buffers that wait for an I/O thread share one system call.
// Thread-safe.
class DiskTier {
 public:
  // `page_pool` must outlive the tier.
  DiskTier(const CacheOptions& options, PagePool& page_pool);
  ~DiskTier();

  [[nodiscard]] EntryTable& get_table() { return table_; }

  // `sharer` may be null. Call it while no job runs.
  void set_sharer(DiskSharer* sharer) { sharer_ = sharer; }

  [[nodiscard]] bool can_make_room(const SpaceRequest& request);

  // Write the buffer, in the background or on this thread, if `key` is absent and there is room on disk. It can be read
  // at once.
  void queue_write(uint64_t job_number, const std::string& key, const SharedBuffer& buffer);
  void write_buffer(uint64_t job_number, const std::string& key, const SharedBuffer& buffer);

  // Returns null if `key` is absent. Also returns null, and erases the entry, if it was not written or is corrupt.
  SharedBuffer read_buffer(uint64_t job_number, const std::string& key);

  void prefetch_buffer(uint64_t job_number, const std::string& key);

 private:
  class SpilledBuffer;
  struct Transfer;
  using TransferPointer = std::shared_ptr<Transfer>;
  struct Prefetch {
    std::weak_ptr<SpilledBuffer> source;
    SharedBuffer content;  // Not verified.
    std::chrono::steady_clock::time_point expiry_time;
    std::shared_future<bool> is_read;
  };

  // Returns the new entry, whose content is not yet written, or null.
  std::shared_ptr<SpilledBuffer> insert_entry(uint64_t job_number, const std::string& key, const SharedBuffer& buffer);
  // Limits the table to the space that the file system has. Returns false if spilling is disabled.
  bool update_capacity();
  // Appends `buffer` to `last_transfer`, or replaces that by a new one, which an I/O thread passes to `run_transfer`.
  // Returns false if no thread can start. Requires mutex_.
  bool queue_transfer(TransferPointer& last_transfer, Range extent, const SharedBuffer& buffer,
                      void (DiskTier::*run_transfer)(Transfer&));
  void run_write(Transfer& transfer);
  void run_read(Transfer& transfer);
  // Requires mutex_.
  Prefetch take_prefetch(std::list<Prefetch>::iterator position);

  const uint64_t max_disk_bytes_;
  const uint64_t max_queue_bytes_;
  PagePool& page_pool_;
  DiskSharer* sharer_ = nullptr;
  SpillFile file_;
  EntryTable table_{0};
  std::mutex mutex_;
  std::condition_variable write_finished_;
  uint64_t queued_write_bytes_ = 0;
  uint64_t prefetched_bytes_ = 0;
  std::list<Prefetch> prefetches_;  // Newest first.
  TransferPointer last_write_;      // Null once it has started.
  TransferPointer last_read_;       // Null once it has started.
  IoThreadPool io_threads_;
};

}  // namespace exactsplit
