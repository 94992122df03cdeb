#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cache/cache.h"
#include "counting/bin_column.h"
#include "counting/coarse_bin_map.h"
#include "counting/row_lists.h"
#include "counting/row_order.h"
#include "input/column_values.h"
#include "model/manifest.h"
#include "shard/bin_generator.h"
#include "shard/binner_cache.h"
#include "step/job_context.h"

namespace exactsplit {

using ColumnSpan = std::span<const ManifestColumn* const>;

// A column and the bins in which it is counted.
struct CountedColumn {
  const ManifestColumn* column = nullptr;
  const CoarseBinMap* coarse_map = nullptr;  // Null for the column's own bins.

  [[nodiscard]] uint32_t get_bin_count() const {
    return coarse_map != nullptr ? coarse_map->get_coarse_bin_count() : column->get_bin_count();
  }
};

using CountedColumnSpan = std::span<const CountedColumn>;

// A shard whose rows are sorted by class.
struct OrderedShard {
  RowRange rows;
  RowOrder order;
  RowLists root_lists;
};

// The bins of one column of an OrderedShard. `buffer` owns the memory of `view`.
struct BinColumn {
  SharedBuffer buffer;
  BinColumnView view;
};

// What happens to the bins of random-access input that do not fit in memory. Those of files always spill.
enum class OverflowPolicy { kRegenerate, kSpill };

// Reads and bins the columns of shards through the cache, which keeps the results for later jobs. Use it after the
// validation step. Methods throw as Dataset's reads do. Thread-safe.
class BinSource {
 public:
  // `context` must outlive the source. Except in insert_column, a `column` stays at its address until the last call.
  explicit BinSource(const JobContext& context, OverflowPolicy overflow_policy = OverflowPolicy::kRegenerate);

  [[nodiscard]] std::shared_ptr<const OrderedShard> get_shard(RowRange rows) const;

  [[nodiscard]] BinColumn get_column(const OrderedShard& shard, const ManifestColumn& column) const;

  // Like get_column, but returns nothing if the column is not cached and can be regenerated. A caller that needs
  // only some rows then calls generate_bins.
  [[nodiscard]] std::optional<BinColumn> find_column(const OrderedShard& shard, const ManifestColumn& column) const;

  // Returns the cached uint32_t words of `columns` (interleaved_columns.h), or null. With `may_create`, it interleaves
  // them if the cache has ample room and an earlier job has cached all bins. A single job would not repay the memory
  // (journal/counting.md).
  [[nodiscard]] SharedBuffer find_interleaved_columns(const OrderedShard& shard, CountedColumnSpan columns,
                                                      bool may_create) const;

  // Returns the uint16_t bin of each of `row_offsets`, which are relative to the shard. Requires random-access input
  // and a numeric column.
  [[nodiscard]] Buffer generate_bins(const OrderedShard& shard, const ManifestColumn& column,
                                     std::span<const uint32_t> row_offsets) const;

  // Returns what generate_bins uses, for a caller that consumes the bins in cache-sized pieces.
  [[nodiscard]] BinGenerator create_generator(const OrderedShard& shard, const ManifestColumn& column) const;

  // Starts to read the column if it is spilled.
  void prefetch_column(RowRange rows, const ManifestColumn& column) const;

  // Bins and caches a column whose `values`, one for each of `rows`, are already in memory.
  void insert_column(RowRange rows, const ManifestColumn& column, NumericBatch values) const;

  // Returns the shards that were in use before the previous call but not since, because their rows have moved to other
  // workers. Erases their bins if memory is short. Call it between steps.
  std::vector<RowRange> release_unused_shards();

 private:
  [[nodiscard]] std::string get_shard_prefix(RowRange rows) const;
  [[nodiscard]] CacheKey get_column_key(RowRange rows, const ManifestColumn& column) const;
  [[nodiscard]] bool is_generated(const ManifestColumn& column) const;
  // Returns the uint16_t bin of each position.
  [[nodiscard]] Buffer compute_position_bins(const OrderedShard& shard, const ManifestColumn& column) const;
  [[nodiscard]] SpillPolicy get_spill_policy(const ManifestColumn& column) const;

  const JobContext& context_;
  JobCache& cache_;
  std::string class_digest_;
  bool can_regenerate_;
  mutable BinnerCache binners_;
  mutable std::atomic<bool> has_binned_column_ = false;
  mutable std::atomic<double> interleaving_loss_seconds_ = 0;
  mutable std::mutex shards_mutex_;
  mutable std::set<RowRange> current_shards_;  // Used since the last call of release_unused_shards.
  std::set<RowRange> previous_shards_;
};

}  // namespace exactsplit
