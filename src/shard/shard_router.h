#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "shard/bin_source.h"
#include "shard/class_planes.h"
#include "shard/shared_row_array.h"
#include "shard/tree_paths.h"
#include "step/member_exchange.h"

namespace exactsplit {

// The class and the path of each row of a shard, in counting order. It is valid until the step ends.
struct RoutedRows {
  ClassPlanes classes;
  RowPaths paths;
  std::shared_ptr<const void> path_owner;
};

// Finds the classes and leaves of shards in the tree of one step (journal/distributed-routing.md).
//
// The cache keeps a bit for each row and level from step to step, so only new splits are applied. The shard's member
// applies them. For a column of which it has no blocks, it asks a holder, which answers if it has the blocks and the
// node's rows. Other members fetch the classes and the new splits' bits from the shard's member. Whatever gets no
// answer is computed from the input.
//
// Create and destroy it only between steps. Methods throw as Dataset's reads do, and StepCancelledError. Thread-safe.
class ShardRouter {
 public:
  // `source` must outlive the router, and has one at a time.
  ShardRouter(const BinSource& source, TreePointer tree);
  ~ShardRouter();

  [[nodiscard]] const TreePaths& get_tree_paths() const { return tree_; }

  // Returns the rows with the paths to their roots, or if `needs_leaves` to their leaves. Concurrent calls share the
  // work.
  [[nodiscard]] RoutedRows route_rows(RowRange shard, bool needs_leaves);

  // Sends the first requests of route_rows. Their replies are held, uncharged, until that is called.
  void prefetch_rows(RowRange shard, bool needs_leaves);

 private:
  class ShardPaths;
  struct ColumnUpdate;
  struct LevelUpdate;
  struct Update;

  [[nodiscard]] CacheKey get_paths_key(RowRange shard) const;
  [[nodiscard]] std::shared_ptr<ShardPaths> get_paths(RowRange shard) const;
  [[nodiscard]] std::shared_ptr<Update> start_update(RowRange shard);
  void request_splits(RowRange shard, LevelUpdate& level) const;
  void apply_level(RowRange shard, const RowPaths& paths, LevelUpdate& level, ShardPaths& target) const;
  void apply_member_reply(RowRange shard, const RowPaths& paths, ByteView reply, Update& update) const;
  [[nodiscard]] Bytes serve_paths(RowRange shard, ByteView argument);
  [[nodiscard]] Bytes encode_paths(RowRange shard, ByteView argument);
  [[nodiscard]] std::optional<Bytes> serve_split(RowRange shard, ByteView argument) const;

  const BinSource& source_;
  JobCache& cache_;
  MemberExchange& exchange_;
  TreePaths tree_;
  SharedRowArray classes_;
  ExchangeMethod paths_method_;
  ExchangeMethod split_method_;
  std::mutex mutex_;
  std::map<RowRange, std::shared_ptr<Update>> updates_;  // Those that have started and are incomplete.
  std::shared_ptr<void> paths_registration_;
  std::shared_ptr<void> split_registration_;
};

}  // namespace exactsplit
