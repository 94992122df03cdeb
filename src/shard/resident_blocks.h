#pragma once

#include <boost/container/flat_map.hpp>
#include <memory>
#include <mutex>

#include "cache/cache.h"
#include "common/range_set.h"

namespace exactsplit {

// Weak references to the blocks of one column that a job has found or built, by their rows. While the memory cache
// holds a block, later passes find it here without its key and the worker's locks (journal/first-search.md).
// Thread-safe.
class ResidentBlocks {
 public:
  // Returns null if the block is unknown or evicted.
  [[nodiscard]] SharedBuffer find_block(RowRange rows) const {
    const std::lock_guard lock(mutex_);
    const auto entry = blocks_.find(rows);
    return entry == blocks_.end() ? nullptr : entry->second.lock();
  }

  // A null `content` removes the block.
  void set_block(RowRange rows, const SharedBuffer& content) {
    const std::lock_guard lock(mutex_);
    blocks_[rows] = content;
  }

 private:
  mutable std::mutex mutex_;
  boost::container::flat_map<RowRange, std::weak_ptr<const Buffer>> blocks_;
};

}  // namespace exactsplit
