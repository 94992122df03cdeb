#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "counting/fingerprint.h"
#include "shard/bin_source.h"

namespace exactsplit {

// Computes the data fingerprints of shards. Each shard's row sums are cached together with the set of columns that
// they cover, so a column is added exactly once although tasks repeat and entries are evicted. A shard that has
// lost its last rows to another worker keeps the sums of the others. Methods throw as Dataset's reads do. Thread-safe.
class ShardFingerprints {
 public:
  using ColumnVisitor = std::function<void(const OrderedShard& shard, const BinColumnView& bins)>;

  // The arguments must outlive this object.
  ShardFingerprints(const JobContext& context, const BinSource& bin_source)
      : context_(context), bin_source_(bin_source) {}

  // Returns whether calls of add_columns save time. With few columns, reading them again costs less than keeping the
  // row sums of every shard.
  [[nodiscard]] bool is_incremental() const;

  // Loads each of `columns`, passes it to `visit`, and adds it to the shard's row sums unless they cover it.
  void add_columns(RowRange rows, ColumnSpan columns, const ColumnVisitor& visit) const;

  // Adds those of the job's `columns` that the shard's row sums lack, and returns its fingerprint.
  [[nodiscard]] Fingerprint compute_fingerprint(RowRange rows, ColumnSpan columns) const;

  // Frees the row sums of all shards.
  void erase_row_sums() const;

 private:
  class RowSums;

  [[nodiscard]] SizedObject<RowSums> create_row_sums(const OrderedShard& shard) const;
  // Returns the row sums of a shard of which `rows` are the first rows, or null.
  [[nodiscard]] std::shared_ptr<RowSums> find_untrimmed_row_sums(RowRange rows) const;
  void add_batch(const OrderedShard& shard, ColumnSpan columns, size_t batch_index, RowSums& row_sums,
                 const ColumnVisitor& visit) const;

  const JobContext& context_;
  const BinSource& bin_source_;
  mutable std::mutex shard_ends_mutex_;
  mutable std::map<uint64_t, uint64_t> shard_ends_;  // By first row: the end of the latest shard with cached row sums.
};

}  // namespace exactsplit
