#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <span>

#include "shard/bin_source.h"
#include "shard/striped_lock.h"
#include "shard/tree.h"

namespace exactsplit {

// The leaf of each row of one shard. It follows the job from tree to tree, and applies only the splits that differ.
class ShardRouter {
 public:
  ShardRouter(const BinSource& source, RowRange shard);

  [[nodiscard]] uint64_t get_memory_size() const { return row_nodes_.capacity(); }

  // Returns the node index of each row's leaf in `tree`. Concurrent calls, which share the work, must pass the same
  // tree. The result is valid until a call with another tree. Throws as Dataset's reads do.
  std::span<const uint32_t> route_rows(const BinSource& source, const TreePointer& tree);

 private:
  struct Update;

  std::shared_ptr<Update> get_update(const TreePointer& tree);

  RowRange shard_;
  Buffer row_nodes_;
  StripedLock stripes_;
  std::mutex update_mutex_;
  std::shared_ptr<Update> update_;  // The latest, which may be incomplete.
};

// Returns the job's cached router of `shard`.
std::shared_ptr<ShardRouter> get_router(const BinSource& source, RowRange shard);

}  // namespace exactsplit
