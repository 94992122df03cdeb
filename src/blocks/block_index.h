#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <boost/unordered/unordered_node_map.hpp>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "blocks/segment_format.h"
#include "common/range_set.h"

namespace exactsplit {

struct Segment {
  std::filesystem::path path;  // This and the next three are constant.
  InputLabel label;
  bool is_own = true;  // Another worker's segment is neither charged nor evicted.
  size_t writer_index = 0;

  uint64_t size_bytes = 0;
  uint32_t block_count = 0;
  int64_t use_time_ms = 0;
  uint32_t user_count = 0;
  bool is_stale = false;  // A job on its stripes lacked room, and has ended without using it.
  bool is_removed = false;
  std::set<uint64_t> stripes;
};

using SegmentPointer = std::shared_ptr<Segment>;

struct BlockLocation {
  SegmentPointer segment;
  TableEntry entry;
  uint64_t use_number = 0;  // BlockIndex's count of uses, at the block's latest one.
};

// The blocks of a job's stripes in the column groups that other members hold. They are evicted before any segment.
class SurplusBlocks {
 public:
  // `column_groups` are in the order of eviction, and modulo the size of a ColumnGroupSet.
  void set_groups(const std::vector<uint32_t>& column_groups);
  // The holder has fetched the group, which is now evicted before those that it has not.
  void mark_exported(uint32_t column_group);
  void retain_group(uint32_t column_group);

 private:
  friend class BlockIndex;

  std::deque<uint32_t> exported_groups_;
  std::deque<uint32_t> other_groups_;
  std::unordered_map<uint32_t, std::vector<BlockId>> blocks_;  // By column group, of listed_stripes_.
  std::unordered_set<uint64_t> listed_stripes_;
};

// What one running job has used.
struct BlockUsage {
  // A preparation may evict unused segments of its own stripes, such as those with earlier edges.
  bool is_preparation = false;
  bool can_rebuild_blocks = false;  // It is a search, and the worker can read the input of all of its blocks.
  boost::unordered_flat_set<uint64_t> stripes;
  boost::unordered_flat_set<SegmentPointer> segments;
  SurplusBlocks surplus;
  uint64_t initial_use_count = 0;
  std::optional<uint64_t> full_generation;  // When the job last found nothing to evict.
};

// By BlockKey::column_group, modulo the size.
using ColumnGroupSet = std::bitset<512>;

using ColumnTagSet = std::bitset<UINT16_MAX + 1>;

struct StripePart {
  Range rows;  // In the stripe.
  ColumnGroupSet column_groups;
};

struct BlockTotals {
  uint64_t block_count = 0;
  uint64_t size_bytes = 0;
};

struct InputSummary {
  InputLabel label;
  BlockTotals totals;
  int64_t use_time_ms = 0;
};

// Finds the blocks of a BlockStore, and chooses the segments to evict: the least recently used one that no running job
// has used or is likely to use. A job is likely to use the segments with a stripe that it has asked for, so repeated
// scans of three times the capacity keep the same third, while other rows replace them at once. What a job that lacked
// room has left unused is stale, and may be evicted in the next: whole segments, and single blocks of its other
// segments. So repeated jobs replace any earlier layout. Performs no I/O. Not thread-safe.
class BlockIndex {
 public:
  void add_segment(const SegmentPointer& segment);
  // Returns false, and does nothing, if the id exists.
  bool add_block(const BlockLocation& location);
  // Does nothing unless the id is at `location`. Returns whether it was.
  bool erase_block(const BlockLocation& location);
  void remove_segment(const SegmentPointer& segment);
  // Charges space that holds no indexed block.
  void add_padding(Segment& segment, uint64_t size_bytes);

  [[nodiscard]] std::optional<BlockLocation> find_block(BlockId id) const;
  // The same, and the block is no longer stale.
  std::optional<BlockLocation> use_block(BlockId id);

  // `usage` must stay at its address between these two.
  void start_job(BlockUsage& usage);
  void finish_job(BlockUsage& usage);
  // Returns whether this is the job's first use of the segment.
  static bool mark_used(BlockUsage& usage, const SegmentPointer& segment);

  // Returns null if there is none. `usage` is null for a request of the spill file.
  [[nodiscard]] SegmentPointer select_victim(BlockUsage* usage) const;
  // Returns the next of the job's surplus blocks to evict.
  [[nodiscard]] std::optional<BlockLocation> select_surplus_block(BlockUsage& usage) const;
  [[nodiscard]] std::optional<BlockLocation> select_stale_block();
  [[nodiscard]] std::optional<BlockLocation> select_expendable_block() const;
  [[nodiscard]] uint64_t sum_evictable_bytes(uint64_t max_bytes) const;

  // Of the own segments.
  [[nodiscard]] uint64_t get_disk_bytes() const { return disk_bytes_; }
  [[nodiscard]] uint64_t estimate_memory_bytes() const;
  [[nodiscard]] size_t get_block_count() const { return block_count_; }
  [[nodiscard]] const std::unordered_set<SegmentPointer>& get_segments() const { return segments_; }
  [[nodiscard]] uint64_t get_input_bytes(uint64_t input_id) const;
  // Returns the number of blocks in each group of a ColumnGroupSet.
  [[nodiscard]] std::vector<uint32_t> count_column_groups(uint64_t stripe) const;
  // See BlockStore::list_complete_groups.
  [[nodiscard]] std::vector<StripePart> list_complete_groups(uint64_t stripe, ByteView group_sizes,
                                                             const ColumnTagSet& tags) const;
  [[nodiscard]] std::vector<InputSummary> list_inputs() const;

 private:
  using Stripe = boost::unordered_node_map<uint64_t, BlockLocation>;  // By column.

  [[nodiscard]] bool is_evictable(const Segment& segment, const BlockUsage* requester) const;
  void list_stale_blocks(const BlockUsage& usage);
  void resize_segment(Segment& segment, uint64_t size_bytes);

  boost::unordered_flat_map<uint64_t, Stripe> stripes_;
  std::unordered_set<SegmentPointer> segments_;
  std::unordered_map<uint64_t, uint64_t> input_bytes_;  // By the label's id.
  std::unordered_set<const BlockUsage*> running_jobs_;
  std::set<std::pair<uint64_t, uint64_t>> expendable_blocks_;  // The ids of those in own segments.
  std::vector<BlockId> stale_blocks_;                          // Unless their use_number exceeds stale_use_count_.
  uint64_t stale_use_count_ = 0;
  uint64_t use_count_ = 0;
  uint64_t disk_bytes_ = 0;
  size_t block_count_ = 0;
  size_t own_block_count_ = 0;
  size_t own_segment_count_ = 0;
  uint64_t generation_ = 0;  // Grows when segments may become evictable.
};

// Returns the disk space that a block is charged.
constexpr uint64_t get_charged_size(uint64_t size) { return pad_block_size(size) + kTableEntryBytes; }
// The header, and the table's last page.
inline constexpr uint64_t kSegmentOverheadBytes = 2 * kSegmentPageBytes;

}  // namespace exactsplit
