#pragma once

#include <cstdint>

#include "blocks/block_key.h"
#include "cache/cache.h"

namespace exactsplit {

// Whether a block that passes through a call also stays in the memory cache, if that has room.
enum class BlockMemory : uint8_t { kKeep, kBypass };

// One running job's access to this worker's blocks: in the memory cache, and in the BlockStore on disk, which survives
// restarts. Any block may be missing at any time. One that is returned has exactly the bytes that were inserted under
// its key. I/O errors and corruption are misses, never exceptions. Thread-safe.
//
// Keys have about 50 bytes of overhead, and contents are padded to 4 KiB on disk, so blocks should have 64 KiB or more.
class JobBlocks {
 public:
  // `cache` must outlive this object.
  explicit JobBlocks(JobCache& cache) : cache_(cache) {}

  // Keeps `content`, from JobCache::allocate_buffer, unless `key` exists or there is no room. Returns the content in
  // all cases. The block can be found at once, and is written in the background. May wait briefly for the write queue.
  SharedBuffer insert_block(const BlockKey& key, Buffer content, BlockMemory memory = BlockMemory::kKeep);

  // Returns the block, or null. Blocks while it is read, unless it was prefetched.
  [[nodiscard]] SharedBuffer find_block(const BlockKey& key, BlockMemory memory = BlockMemory::kKeep);

  // Starts to read the block if it is not in memory. Call it for all of the next task's blocks, in the order of use.
  void prefetch_block(const BlockKey& key);

  // Returns whether find_block will probably succeed, without I/O. Like a find, it protects the block from eviction
  // while this job runs.
  [[nodiscard]] bool contains_block(const BlockKey& key);

  void erase_block(const BlockKey& key);

  // Returns whether a new block of `size_bytes` would now be kept, in memory or on disk.
  [[nodiscard]] bool can_keep_block(uint64_t size_bytes);

 private:
  JobCache& cache_;
};

}  // namespace exactsplit
