#pragma once

#include <array>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <unordered_map>
#include <vector>

#include "blocks/block_directory.h"
#include "blocks/block_index.h"
#include "blocks/block_reader.h"
#include "blocks/shared_scans.h"
#include "cache/cache.h"
#include "cache/disk_tier.h"

namespace exactsplit {

// Begins the CacheKey of a block in memory.
inline constexpr std::string_view kBlockCachePrefix = "block/";

struct BlockStoreOptions {
  BlockOwner owner;
  uint64_t disk_bytes = 0;    // Shared with the Cache's spill file and the TemporaryFilePool. 0 disables the store.
  uint64_t memory_bytes = 0;  // Of the Cache. The index, the write queue and the prefetches each take up to 1/32.
  // The memory that the cluster's workers on this machine may expect of the page cache, together. An input whose blocks
  // exceed their share of it uses direct I/O.
  uint64_t page_cache_bytes = 0;
  // The worker serves one command. It also reads the directories of the cluster's other workers on this machine.
  bool is_temporary = false;
};

struct BlockStoreStatistics {
  uint64_t block_count = 0;
  uint64_t disk_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t evicted_bytes = 0;
  uint64_t error_count = 0;  // Failed writes, and unreadable or corrupt blocks.
};

struct BlockInsertion {
  bool is_new = false;
  std::chrono::nanoseconds wait_time{};  // For the write queue.
};

// The blocks on one worker's disk, in append-only segment files (journal/block-store.md). They survive restarts. After
// a power loss or any damage to the files, a block is intact or absent. Jobs use the store through JobBlocks. No method
// throws for an I/O error. Thread-safe.
class BlockStore final : private DiskSharer {
 public:
  // Loads the tables that an earlier process has left. Creates no file. `cache` must outlive the store.
  BlockStore(const BlockStoreOptions& options, Cache& cache);
  // Waits briefly for the queued writes.
  ~BlockStore() override;

  [[nodiscard]] bool is_enabled() const { return options_.disk_bytes != 0; }
  [[nodiscard]] bool is_temporary() const { return options_.is_temporary; }
  // Also works while the store is disabled.
  [[nodiscard]] SharedScans& get_shared_scans() { return shared_scans_; }

  // Methods that take `usage` must be called between these two. `cache` is the job's.
  void start_job(BlockUsage& usage);
  void finish_job(BlockUsage& usage, const JobCache& cache);

  // Queues the write, unless `key` exists, there is no room, or the queue stays full for `timeout`. The block can be
  // read at once.
  BlockInsertion insert_block(BlockUsage& usage, const BlockKey& key, const SharedBuffer& content,
                              const InputLabel& label, std::chrono::nanoseconds timeout);
  // Returns null if the block is absent, corrupt, unreadable or late. Erases it if it is corrupt, if its file lacks it,
  // or if its reads have failed for a minute.
  SharedBuffer read_block(BlockUsage& usage, const BlockKey& key, JobCache& cache);
  void prefetch_block(BlockUsage& usage, const BlockKey& key, JobCache& cache);
  void start_prefetches(JobCache& cache) { reader_.start_prefetches(cache); }
  [[nodiscard]] double measure_read_rate() { return reader_.measure_read_rate(); }
  // Returns the block's size if it is present, and protects it from eviction.
  std::optional<uint64_t> use_block(BlockUsage& usage, const BlockKey& key);
  [[nodiscard]] bool is_block_written(const BlockKey& key) const;
  // Returns whether reads of the block use the page cache.
  [[nodiscard]] bool is_block_buffered(const BlockKey& key) const;
  void erase_block(const BlockKey& key);
  // Protects the segments with this BlockKey::stripe as if the job had asked for one of its blocks.
  void announce_stripe(BlockUsage& usage, ByteView stripe);
  // See SurplusBlocks. A group of which the job inserts a block is no longer surplus.
  void set_surplus_groups(BlockUsage& usage, const std::vector<uint32_t>& column_groups);
  void mark_exported(BlockUsage& usage, uint32_t column_group);
  void retain_group(BlockUsage& usage, uint32_t column_group);
  [[nodiscard]] bool can_insert_block(BlockUsage& usage, uint64_t size_bytes, bool evicts_expendable_blocks = true);
  // Returns once the writes and removals that are now queued have ended, or after `timeout`.
  void wait_for_writes(std::chrono::nanoseconds timeout);

  // Returns the groups of which the worker has any block with this BlockKey::stripe: on disk, or recently in memory. A
  // hint for placement, without I/O or any effect on eviction. A group on disk needs blocks for half of its columns,
  // whose number is its byte of `group_sizes`.
  [[nodiscard]] ColumnGroupSet get_column_groups(ByteView stripe, ByteView group_sizes = {}) const;
  // The same for a worker that cannot build missing blocks. Returns ascending parts of the stripe, each with the groups
  // of which the disk has all of its rows in all columns. Only blocks with one of `tags` count.
  [[nodiscard]] std::vector<StripePart> list_complete_groups(ByteView stripe, ByteView group_sizes,
                                                             const ColumnTagSet& tags) const;
  [[nodiscard]] bool has_column_groups() const;  // Of any stripe.
  // Makes get_column_groups include a block that may only be in memory.
  void record_cached_block(const BlockKey& key);
  // Returns the most that the store may hold under its limit and the file system's free space.
  [[nodiscard]] uint64_t measure_capacity_bytes() const;

  [[nodiscard]] std::vector<InputSummary> list_inputs() const;
  // Removes the blocks of one input, or of all, and returns what they were. Empties the blocks' memory cache.
  std::vector<InputSummary> drop_inputs(std::optional<uint64_t> input_id);

  [[nodiscard]] BlockStoreStatistics get_statistics() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct OpenSegment {
    SegmentPointer segment;
    uint32_t end_offset = kSegmentDataOffset;
    uint32_t entry_count = 0;
  };
  struct QueuedWrite {
    BlockLocation location;
    SharedBuffer content;
    IoMode mode = IoMode::kDirect;
  };
  // Changes its segments' files in the order of the index's changes. The kernel serializes the writes to one file.
  struct Writer {
    std::unordered_map<uint64_t, OpenSegment> open_segments;  // By the label's id.
    std::deque<QueuedWrite> queue;
    uint64_t queued_bytes = 0;
    IoThreadPool thread{1};
  };

  [[nodiscard]] uint64_t get_used_bytes() const override;
  [[nodiscard]] uint64_t sum_evictable_bytes(uint64_t max_bytes) const override;
  void evict_bytes(uint64_t size_bytes) override;

  // These serve the TemporaryFilePool, and include the spill file.
  [[nodiscard]] uint64_t sum_cached_bytes() const;
  void evict_excess();

  void load_directory(const std::filesystem::path& directory, bool is_own);
  void write_next_blocks(Writer& writer);

  // The remaining methods require mutex_.
  std::optional<BlockLocation> find_and_use(BlockUsage& usage, BlockId id);
  void update_page_cache_share();
  [[nodiscard]] IoMode choose_io_mode(const Segment& segment) const;
  [[nodiscard]] bool accepts_block(uint64_t size_bytes) const;
  // Returns by how many bytes the store would exceed a limit with `size_bytes` more.
  [[nodiscard]] uint64_t compute_excess_bytes(uint64_t size_bytes, uint64_t available_bytes) const;
  bool queue_write(BlockUsage& usage, TableEntry entry, const SharedBuffer& content, const InputLabel& label);
  [[nodiscard]] size_t choose_writer() const;
  bool try_submit_change(const Segment& segment, std::function<void()> change);
  [[nodiscard]] bool is_index_full() const;
  // Closes decoded files that are in the way of `size_bytes` more.
  void evict_idle_files(uint64_t size_bytes);
  bool make_room(BlockUsage* usage, uint64_t size_bytes);
  OpenSegment* open_segment(size_t writer_index, const InputLabel& label, uint64_t size_bytes);
  bool evict_block(const std::optional<BlockLocation>& victim);
  bool evict_segment(BlockUsage* usage);
  void remove_segment(const SegmentPointer& segment);
  void erase_location(const BlockLocation& location);
  // Returns whether the block's reads have failed for so long that it must be replaced.
  bool record_read_failure(const TableEntry& entry);
  void report_read_failure(std::string_view reason);
  void check_write_progress(Clock::duration wait_time, uint64_t initial_written_bytes);
  void report_write_failure(const std::string& reason);

  const BlockStoreOptions options_;
  const uint64_t max_queue_bytes_;
  const uint64_t max_file_bytes_;
  Cache& cache_;
  mutable std::mutex mutex_;
  std::condition_variable write_finished_;
  BlockDirectory directory_;
  BlockIndex index_;
  uint64_t page_cache_share_bytes_ = 0;
  std::unordered_map<uint64_t, ColumnGroupSet> cached_column_groups_;  // By stripe.
  std::unordered_map<uint64_t, SharedBuffer> unwritten_blocks_;        // By checksum.
  uint64_t queued_write_bytes_ = 0;
  uint64_t queued_removal_bytes_ = 0;
  Clock::time_point write_retry_time_;
  bool is_write_stalled_ = false;  // Until any write ends.
  bool has_logged_failure_ = false;
  std::unordered_map<uint64_t, Clock::time_point> first_failure_times_;  // By checksum, until a read succeeds.
  Clock::time_point next_read_warning_time_;
  BlockStoreStatistics statistics_;
  SharedScans shared_scans_{options_.memory_bytes / 6};
  BlockReader reader_{max_queue_bytes_};
  IoThreadPool cleanup_thread_{1};
  std::array<Writer, 8> writers_;
};

}  // namespace exactsplit
