#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "blocks/block_key.h"
#include "blocks/page_fault_budget.h"
#include "cache/cache.h"

namespace exactsplit {

class BlockArchive;
class BlockStore;

struct BlockJobOptions {
  std::vector<std::string> input_paths;  // Users list and drop blocks by these.
  // The job exists to store blocks. It waits for the disk, and its blocks outlive a temporary worker.
  bool is_preparation = false;
  std::string archive_uri;  // Missing blocks are fetched from there, unless it is empty.
  // Of a preparation: other members hold most blocks of this one's rows, so only record_blocks writes to the disk.
  bool has_other_holders = false;
  // The column groups that other members hold, in the order in which this one's copies make room for the job's blocks.
  std::vector<uint32_t> surplus_groups;
  // For the job's PageFaultBudget. If both are empty, new pages cost nothing.
  PageFaultBudget::PrefaultFunction prefault_page;
  PageFaultBudget::IdleRunner run_when_idle;
};

struct RecordedBlock {
  BlockKey key;
  uint64_t size_bytes = 0;
  bool is_new = false;
  SharedBuffer content;  // Of a new block, if requested.
};

struct BlockCounters {
  uint64_t read_bytes = 0;     // That find_block has returned.
  uint64_t written_bytes = 0;  // To the store.
};

// Whether a block that passes through a call also stays in the memory cache, if that has room. A new block that the
// store does not take stays there anyway. With kKeepIfCheaper, a PageFaultBudget decides for a block that would be read
// with direct I/O.
enum class BlockMemory : uint8_t { kKeep, kKeepIfCheaper, kBypass };

// One running job's access to this worker's blocks: in the memory cache, and in the BlockStore on disk, which survives
// restarts. Any block may be missing at any time. One that is returned has exactly the bytes that were inserted under
// its key. I/O errors and corruption are misses, never exceptions. Thread-safe.
//
// A block takes 100 bytes of memory, and is padded to 4 KiB on disk, so blocks should have 64 KiB or more.
class JobBlocks {
 public:
  // Both must outlive this object. Without a store, blocks are only cached.
  explicit JobBlocks(JobCache& cache, BlockStore* store = nullptr);
  ~JobBlocks();

  // Call it before any block is used. Only the first call has an effect.
  void configure_job(const BlockJobOptions& options);

  // Makes the job share the blocks that it loads with the running jobs that pass the same `scan_id`, which is not 0.
  // Only the first call has an effect.
  void join_scan(uint64_t scan_id);
  // Returns 0 before join_scan.
  [[nodiscard]] uint64_t get_scan_id() const;
  [[nodiscard]] bool is_scan_shared() const;
  // Call it before building the block, and look for the block again unless the result is null. Waits briefly while
  // another thread holds the result for the same key.
  [[nodiscard]] std::shared_ptr<void> claim_construction(const BlockKey& key);

  // Keeps `content`, from JobCache::allocate_buffer, unless `key` exists or there is no room. Returns the content in
  // all cases. The block can be found at once, and is written in the background. May wait briefly for the write queue.
  SharedBuffer insert_block(const BlockKey& key, Buffer content, BlockMemory memory = BlockMemory::kKeep);

  // Returns the block, or null. Blocks while it is read, unless it was prefetched.
  [[nodiscard]] SharedBuffer find_block(const BlockKey& key, BlockMemory memory = BlockMemory::kKeep);

  // Counts a read of a block that the caller has kept a reference to.
  void record_read(uint64_t size_bytes);

  [[nodiscard]] bool is_block_in_memory(const BlockKey& key) const;
  // Returns whether a new block would go to the disk alone, and only for this job.
  [[nodiscard]] bool would_spill_block(uint64_t size_bytes) const;

  // Queues a read of the block if it is not in memory. Call it for all of the next task's blocks, in the order of use.
  void prefetch_block(const BlockKey& key);
  // Starts the queued reads together, as the next find_block from the disk would.
  void start_prefetches();

  // Returns whether find_block will probably succeed, without waiting for I/O. Like a find, it protects the block from
  // eviction while this job runs.
  [[nodiscard]] bool contains_block(const BlockKey& key);

  void erase_block(const BlockKey& key);

  // The job will read blocks with this BlockKey::stripe, so its earlier writes must not evict them.
  void announce_stripe(const std::string& stripe);
  // Another member has fetched blocks of the group. If it is surplus, it now makes room before the other groups.
  void mark_exported(uint32_t column_group);
  // The group is no longer surplus.
  void retain_group(uint32_t column_group);

  // Returns whether a new block of `size_bytes` would now be written to the store, and displace no expendable one.
  [[nodiscard]] bool can_store_block(uint64_t size_bytes);
  // Returns whether a new block of `size_bytes` would now be kept, in memory or on disk.
  [[nodiscard]] bool can_keep_block(uint64_t size_bytes);

  // Members are being lost before their new blocks repay their cost, so for `seconds` a search should avoid that cost.
  // Replaces the previous duration.
  void start_streaming(double seconds);
  [[nodiscard]] bool is_streaming() const;

  // Replaces the archive of BlockJobOptions. Throws as open_store does.
  std::shared_ptr<BlockArchive> open_archive(const std::string& uri);

  // Returns the distinct blocks that `function` inserts or finds present on this thread. Meanwhile contains_block first
  // fetches a block from the archive, so that it is exact.
  static std::vector<RecordedBlock> record_blocks(bool keeps_contents, const std::function<void()>& function);

  [[nodiscard]] bool is_block_written(const BlockKey& key) const;
  // Returns once the blocks that were inserted so far are written, or after a timeout.
  void wait_for_writes();

  // Returns whether later workers will read this one's blocks beside their own, so that a second copy has no use.
  [[nodiscard]] bool is_shared_with_later_workers() const;

  // Returns whether this worker, like all members, is on its client's machine and exits with that.
  [[nodiscard]] bool is_worker_temporary() const;

  [[nodiscard]] BlockCounters get_counters() const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace exactsplit
