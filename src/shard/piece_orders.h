#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "blocks/block_key.h"
#include "cache/cache.h"
#include "shard/row_order.h"
#include "shard/shard_pieces.h"
#include "shard/sort_plan.h"
#include "step/job_context.h"

namespace exactsplit {

// Null stands for file order.
using RowOrderPointer = std::shared_ptr<const RowOrder>;

// Returns whether the job's filter keeps any row of `piece`. Always true in a preparation, whose blocks serve any
// filter. Throws as get_row_classes does.
bool has_counted_rows(const JobContext& context, RowRange shard, const Piece& piece);

// The counting order of pieces: by a hash of the treatment's text, so that the counters of one treatment are in use at
// a time (journal/counting-order.md). It is a function of the rows and of get_rules(), whatever the job's filter, label
// and list of treatments are. Thread-safe.
class PieceOrders {
 public:
  // `context` must outlive this object.
  explicit PieceOrders(const JobContext& context);

  // Returns false if the stripe of `piece` has file order.
  [[nodiscard]] bool is_sorted(const Piece& piece) const;
  // Returns what determines the order, besides the rows.
  [[nodiscard]] ByteView get_rules(const Piece& piece) const { return is_sorted(piece) ? rules_digest_ : ByteView(); }

  // Returns the order of each piece, which is arbitrary for one without counted rows. Concurrent callers share the
  // work. Throws as Dataset's reads do.
  [[nodiscard]] std::vector<RowOrderPointer> list_orders(const ShardPieces& shard) const;

  // Returns the plan that sorts the rows of `selection`, which is null for all, in the piece with `index`. Returns null
  // for file order. Call it after this thread's list_orders of `shard`.
  [[nodiscard]] std::shared_ptr<const SortPlan> get_sort_plan(const ShardPieces& shard, size_t index,
                                                              const RowSelection* selection) const;
  // Removes all plans from the cache.
  void erase_sort_plans() const;

  // These take one of the block_rows of a sorted piece, and read no input. find_order returns null if it is unknown.
  [[nodiscard]] RowOrderPointer find_order(const Piece& piece, BlockRows rows) const;
  [[nodiscard]] bool contains_order(const Piece& piece, BlockRows rows) const;

  // Keeps `order` beside the blocks of the piece's rows.
  void store_order(const Piece& piece, const RowOrder& order) const;

 private:
  struct ShardOrders {
    RowRange shard;
    std::vector<RowOrderPointer> orders;
    std::vector<std::pair<std::string, std::shared_ptr<const SortPlan>>> plans;  // By piece, with their cache keys.
  };

  [[nodiscard]] ShardOrders& get_latest_orders() const;
  [[nodiscard]] std::vector<RowOrderPointer> load_orders(const ShardPieces& shard) const;
  [[nodiscard]] BlockKey get_block_key(const Piece& piece, BlockRows rows) const;
  [[nodiscard]] CacheKey get_cache_key(const Piece& piece, BlockRows rows) const;
  [[nodiscard]] std::vector<uint8_t> read_keys(const Piece& piece) const;
  [[nodiscard]] RowOrderPointer get_order(RowRange shard, const Piece& piece) const;
  [[nodiscard]] ColumnReads list_reads(const ShardPieces& shard) const;

  const JobContext& context_;
  std::string rules_digest_;  // Empty without a treatment column.
  mutable std::mutex mutex_;
  // Each thread's last result, in its scratch memory. With a full cache, every column would sort the rows again.
  mutable std::map<std::thread::id, ShardOrders> latest_orders_;
  mutable std::atomic<bool> has_sort_plans_ = false;
};

}  // namespace exactsplit
