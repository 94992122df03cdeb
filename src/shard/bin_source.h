#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "cache/cache.h"
#include "counting/bin_column.h"
#include "counting/row_selection.h"
#include "input/cells/column_values.h"
#include "model/manifest.h"
#include "shard/bin_output.h"
#include "shard/binner_cache.h"
#include "shard/block_table.h"
#include "shard/disk_bypass.h"
#include "shard/piece_orders.h"
#include "shard/row_classes.h"
#include "step/job_context.h"

namespace exactsplit {

using ColumnSpan = std::span<const ManifestColumn* const>;

// The bins of one column of a shard. `buffer` owns the memory of `view`.
struct BinColumn {
  SharedBuffer buffer;
  BinColumnView view;
};

// Whether this job will read the bins again: in several passes, perhaps in one, or probably not.
enum class Reuse : uint8_t { kExpected, kPossible, kUnlikely };

// Returns whether caching the job's bins costs less than reading the input again.
bool is_caching_cheaper(const JobContext& context);

// The one reader of bins: from this worker's blocks, or from the input. It keeps the bins that it computes as blocks,
// also for later jobs, if that costs less than reading the input again. All of its per-row results are in counting
// order (PieceOrders). Use it after the validation step. Methods throw as Dataset's reads do. Thread-safe.
class BinSource {
 public:
  // `context` must outlive the source. Except in insert_column, a `column` stays at its address until the last call.
  explicit BinSource(const JobContext& context) : BinSource(context, {}) {}
  // Has the job and the strata of `source`. A shard stands for those of its rows that lie in `sample`, which ascends.
  BinSource(const BinSource& source, std::vector<RowRange> sample);
  BinSource(const BinSource&) = delete;
  BinSource& operator=(const BinSource&) = delete;
  ~BinSource();

  [[nodiscard]] const JobContext& get_context() const { return context_; }
  // Returns a key that is unique to this source, for an entry that does not outlive the job. Keys with the same `type`
  // begin with get_state_prefix(type).
  [[nodiscard]] CacheKey get_state_key(std::string_view type, RowRange shard) const;
  [[nodiscard]] CacheKey get_state_prefix(std::string_view type) const;

  // True if workers with enough room cache the bins. Equal on all members.
  [[nodiscard]] bool caches_bins(Reuse reuse) const {
    return is_caching_cheaper_ && (reuse != Reuse::kUnlikely || fits_in_memory_);
  }

  // Returns the rows that `shard` stands for.
  [[nodiscard]] std::vector<RowRange> list_input_ranges(RowRange shard) const;
  [[nodiscard]] size_t count_rows(RowRange shard) const;
  [[nodiscard]] std::shared_ptr<const RowClasses> get_classes(RowRange shard) const;

  // Returns `values`, which has one element for each row that `shard` stands for, in counting order: that of
  // get_classes, list_strata and all bins. It is equal on all workers, except among the rows of a stripe that are all
  // filtered.
  template <typename Value>
  [[nodiscard]] std::vector<Value> order_rows(RowRange shard, std::span<const Value> values) const {
    std::vector<Value> ordered_values;
    ordered_values.reserve(values.size());
    for (const uint32_t offset : list_row_offsets(shard)) ordered_values.push_back(values[offset]);
    return ordered_values;
  }
  // Returns, in counting order, each row's index among the rows that `shard` stands for.
  [[nodiscard]] std::vector<uint32_t> list_row_offsets(RowRange shard) const;

  // Sets the job's strata, in byte order. Call it between steps.
  void set_stratum_texts(std::vector<std::string> texts) { stratum_texts_ = std::move(texts); }
  [[nodiscard]] const std::vector<std::string>& get_stratum_texts() const { return stratum_texts_; }
  [[nodiscard]] bool has_strata() const { return !stratum_texts_.empty(); }
  // Returns the stratum index of each row. Requires has_strata.
  [[nodiscard]] std::vector<uint8_t> list_strata(RowRange shard) const;

  // Lets the blocks of `fine` supply `coarse`, which is coarsen_column(fine). Requires a sample. Call it between
  // steps.
  void add_coarse_column(const ManifestColumn& coarse, const ManifestColumn& fine) { fine_columns_[&coarse] = &fine; }

  [[nodiscard]] BinColumn get_column(RowRange shard, const ManifestColumn& column, Reuse reuse) const;

  // Passes the bins of all rows to `consume`.
  void read_bins(RowRange shard, const ManifestColumn& column, Reuse reuse, const BinConsumer& consume) const;

  // Passes the bins of the selected rows to `consumer`, and those of all rows to `observe`, which may be empty. Of a
  // column that is neither cached nor observed, only the selected rows are binned.
  void read_selected_bins(RowRange shard, const ManifestColumn& column, const RowSelection& selection, Reuse reuse,
                          const ColumnConsumer& consumer, const BinConsumer& observe) const;

  // Returns a digest of everything but the rows that determines their classes, strata and bins in `columns`.
  [[nodiscard]] std::string compute_rules_digest(ColumnSpan columns) const;

  // Returns the reads of the input that `columns` need, unless their bins are cached.
  [[nodiscard]] ColumnReads list_reads(RowRange shard, ColumnSpan columns) const;

  // Start to read the columns' blocks that are on disk. Those of one call are read together.
  void prefetch_columns(std::span<const RowRange> shards, ColumnSpan columns) const;
  void prefetch_column(RowRange shard, const ManifestColumn& column) const {
    prefetch_columns({&shard, 1}, std::array{&column});
  }

  // Bins and caches a column whose `values`, one for each row of `shard`, are already in memory.
  void insert_column(RowRange shard, const ManifestColumn& column, NumericBatch values) const;

  // Returns whether this worker has the column's blocks for all rows of `shard`. Then reads need no input.
  [[nodiscard]] bool has_blocks(RowRange shard, const ManifestColumn& column) const;
  // Builds and keeps the column's missing blocks, whatever the job's policy for keeping them is.
  void prepare_blocks(RowRange shard, const ManifestColumn& column) const;
  // Returns the part of a block's `size_bytes` that the rows of `shard` account for.
  [[nodiscard]] uint64_t prorate_block_size(RowRange shard, const BlockKey& key, uint64_t size_bytes) const;
  // Builds and keeps the column's block of `rows`, which are the shard's rows in one stripe. Returns false instead if
  // there is no room.
  [[nodiscard]] bool load_block(RowRange shard, RowRange rows, const ManifestColumn& column) const;

  using PieceFilter = std::function<bool(const Piece&)>;
  // Takes a new block, and whether it has no unverified rows.
  using BlockConsumer = std::function<void(const Piece&, const RowOrder* order, Buffer content, bool is_complete)>;

  [[nodiscard]] std::shared_ptr<const ShardPieces> get_pieces(RowRange shard) const;
  // Returns the column whose blocks supply `column`.
  [[nodiscard]] const BlockColumn& describe_column(const ManifestColumn& column) const;
  [[nodiscard]] const BlockTable& get_block_table() const { return blocks_; }
  [[nodiscard]] const PieceOrders& get_orders() const { return orders_; }
  // Passes a new block of each piece for which `is_missing` holds to `consume_block`.
  void build_blocks(const ShardPieces& shard, const ManifestColumn& column, const PieceFilter& is_missing,
                    const BlockConsumer& consume_block) const;

 private:
  BinSource(const JobContext& context, std::vector<RowRange> sample);

  class ColumnReader;

  // `row_values` has one element for each row of `shard`, in file order.
  [[nodiscard]] std::vector<uint8_t> order_shard_rows(RowRange shard, std::span<const uint8_t> row_values) const;
  [[nodiscard]] bool contains_blocks(const ShardPieces& shard, const BlockColumn& column) const;
  [[nodiscard]] bool should_keep_block(const Piece& piece, const BlockColumn& column, Reuse reuse) const;
  [[nodiscard]] DiskBypass::ColumnAccess start_disk_access(const ShardPieces& shard, const BlockColumn& column) const;
  [[nodiscard]] BlockConsumer create_inserter(const BlockColumn& column) const;
  // Returns ranges of the indices of adjacent pieces for which `is_missing` holds.
  [[nodiscard]] static std::vector<Range> list_missing_runs(const ShardPieces& shard, const PieceFilter& is_missing);
  void read_column(RowRange shard, const ManifestColumn& column, Reuse reuse, const BinOutput& output) const;
  // Reads the adjacent pieces with `indices`, and builds a block of each that `needs_block` accepts. The cells come
  // from `values` if it is set. A preparation also reads the row groups without counted rows.
  struct InputRead {
    Range indices;
    PieceFilter needs_block;
    BlockConsumer consume_block;
    const NumericBatch* values = nullptr;
    // Times the read if it has the whole shard, before any block is consumed. May be null.
    DiskBypass::ColumnAccess* disk_access = nullptr;
  };
  void read_input(const ShardPieces& shard, const ManifestColumn& column, const InputRead& read,
                  const BinOutput& output) const;

  const JobContext& context_;
  JobCache& cache_;
  std::vector<RowRange> sample_;
  std::string state_prefix_;
  std::vector<std::string> stratum_texts_;
  std::map<const ManifestColumn*, const ManifestColumn*> fine_columns_;
  bool is_caching_cheaper_;
  bool may_bypass_disk_;
  bool has_few_bins_;
  bool fits_in_memory_;
  bool tracks_resident_blocks_;
  PieceOrders orders_;
  BlockTable blocks_;
  mutable std::mutex descriptions_mutex_;
  mutable std::unordered_map<const ManifestColumn*, BlockColumn> descriptions_;
  mutable BinnerCache binners_;
  mutable DiskBypass bypass_;
  mutable std::atomic<bool> has_streamed_blocks_ = false;  // It has inserted some with BlockMemory::kBypass.
};

}  // namespace exactsplit
