#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "cache/cache.h"
#include "counting/bin_column.h"
#include "counting/row_selection.h"
#include "input/cells/column_values.h"
#include "model/manifest.h"
#include "shard/binner_cache.h"
#include "shard/row_classes.h"
#include "shard/shard_history.h"
#include "step/job_context.h"

namespace exactsplit {

using ColumnSpan = std::span<const ManifestColumn* const>;

// The bins of one column of a shard. `buffer` owns the memory of `view`.
struct BinColumn {
  SharedBuffer buffer;
  BinColumnView view;
};

// Whether this job will probably read the bins again.
enum class Reuse : uint8_t { kExpected, kUnlikely };

// Returns whether caching the job's bins costs less than reading the input again.
bool is_caching_cheaper(const JobContext& context);

// The one reader of bins: from memory, from the spill file, from those of overlapping shards, or from the input. It
// caches the bins that it computes, also for later jobs, if that costs less than reading the input again. Use it after
// the validation step. Methods throw as Dataset's reads do. Thread-safe.
class BinSource {
 public:
  // `context` must outlive the source. Except in insert_column, a `column` stays at its address until the last call.
  // With a `sample` of ascending ranges, a shard stands for those of its rows that lie in them.
  explicit BinSource(const JobContext& context, std::vector<RowRange> sample = {});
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
    return is_caching_cheaper_ && (reuse == Reuse::kExpected || fits_in_memory_);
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

  [[nodiscard]] BinColumn get_column(RowRange shard, const ManifestColumn& column, Reuse reuse) const;

  // Passes the bins of all rows to `consume`.
  void read_bins(RowRange shard, const ManifestColumn& column, Reuse reuse, const BinConsumer& consume) const;

  // Passes the bins of the selected rows to `consume`, and those of all rows to `observe`, which may be empty. Of a
  // column that is neither cached nor observed, only the selected rows are binned.
  void read_selected_bins(RowRange shard, const ManifestColumn& column, const RowSelection& selection, Reuse reuse,
                          const BinConsumer& consume, const BinConsumer& observe) const;

  // Returns a digest of everything but the rows that determines their classes, strata and bins in `columns`.
  [[nodiscard]] std::string compute_rules_digest(ColumnSpan columns) const;

  // Returns the reads of the input that `columns` need, unless their bins are cached.
  [[nodiscard]] ColumnReads list_reads(RowRange shard, ColumnSpan columns) const;

  // Starts to read the column if it is spilled.
  void prefetch_column(RowRange shard, const ManifestColumn& column) const;

  // Bins and caches a column whose `values`, one for each row of `shard`, are already in memory.
  void insert_column(RowRange shard, const ManifestColumn& column, NumericBatch values) const;

  // Returns whether this worker has the column's blocks for all rows of `shard`. Performs no I/O.
  [[nodiscard]] bool has_blocks(RowRange shard, const ManifestColumn& column) const;
  // Builds and keeps the column's missing blocks, whatever the job's policy for keeping them is.
  void prepare_blocks(RowRange shard, const ManifestColumn& column) const;
  // Returns the blocks of `columns`, and what else reading them needs. Builds those that this worker lacks.
  [[nodiscard]] Bytes export_blocks(RowRange shard, ColumnSpan columns) const;
  // Keeps the result of export_blocks for equal arguments, if there is room. Throws kInternal if it is malformed.
  void import_blocks(RowRange shard, ColumnSpan columns, ByteView encoded) const;

 private:
  [[nodiscard]] std::vector<uint8_t> select_sampled_rows(RowRange shard, std::span<const uint8_t> row_values) const;
  [[nodiscard]] CacheKey get_column_key(RowRange shard, const ManifestColumn& column) const;
  [[nodiscard]] CacheKey get_column_key(const RowIdentity& rows, const ManifestColumn& column) const;
  // Returns the shard's input ranges, split by where the column's bins are.
  [[nodiscard]] std::vector<ShardOverlap> list_parts(RowRange shard, const ManifestColumn& column) const;
  // Erases the column of each overlapping shard that this worker's shards no longer need.
  void erase_sources(RowRange shard, const ManifestColumn& column) const;
  [[nodiscard]] bool should_cache_column(RowRange shard, const ManifestColumn& column, Reuse reuse) const;
  [[nodiscard]] BinColumn create_view(RowRange shard, const ManifestColumn& column, const SharedBuffer& buffer) const;
  // `selection` may be null, for all rows.
  void bin_input(RowRange shard, const ManifestColumn& column, const RowSelection* selection,
                 const BinConsumer& consume) const;
  // Packs the bins that `write_bins` passes to its argument, and caches them if `is_cached`.
  SharedBuffer store_column(RowRange shard, const ManifestColumn& column, bool is_cached,
                            const std::function<void(const BinConsumer&)>& write_bins) const;

  const JobContext& context_;
  JobCache& cache_;
  std::vector<RowRange> sample_;
  std::vector<std::string> stratum_texts_;
  std::string class_digest_;
  bool is_caching_cheaper_;
  bool fits_in_memory_;
  mutable BinnerCache binners_;
};

}  // namespace exactsplit
