#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "counting/fingerprint.h"
#include "shard/node_counter.h"

namespace exactsplit {

// Computes the data fingerprints of shards, which the cache keeps for later jobs. Each shard's row sums are cached
// together with the multiplicity of each column in them, so a column counts exactly once although tasks repeat or run
// on other workers, and entries are evicted. Methods throw as Dataset's reads do. Thread-safe.
class ShardFingerprints {
 public:
  // `source` and the job's `columns` must outlive this object. Some of them may be `early_columns`.
  ShardFingerprints(const BinSource& source, std::vector<const ManifestColumn*> columns, ColumnSpan early_columns = {});
  ShardFingerprints(const ShardFingerprints&) = delete;
  ShardFingerprints& operator=(const ShardFingerprints&) = delete;
  ~ShardFingerprints();

  // Returns an observer that adds columns to the row sums of `shard`, or an empty one if that would save no time.
  [[nodiscard]] ColumnObserver create_observer(RowRange shard) const;

  // Reads `column` and adds it to the row sums of `shard`, unless it is in them once already. Returns whether it did.
  bool add_column(RowRange shard, const ManifestColumn& column, Reuse reuse) const;
  // Adds one of the early columns, which a member reads for its own rows ahead of the pass. Returns false if none is
  // left.
  [[nodiscard]] bool add_early_column(RowRange shard) const;
  [[nodiscard]] size_t get_early_column_count() const { return early_columns_.size(); }

  // Removes and returns the row sums of `shard`, or nothing if there are none. They have 8 bytes for each row.
  [[nodiscard]] Bytes export_row_sums(RowRange shard) const;
  // Adds another worker's row sums. They are ignored once compute_fingerprint has begun.
  void import_row_sums(RowRange shard, ByteView encoded) const;

  // Reads the columns that were not added exactly once, and returns the fingerprint of `shard`.
  [[nodiscard]] Fingerprint compute_fingerprint(RowRange shard) const;

 private:
  class RowSums;

  [[nodiscard]] bool needs_row_sums(RowRange shard) const;
  [[nodiscard]] CacheKey get_fingerprint_key(RowRange shard) const;
  [[nodiscard]] SizedObject<RowSums> create_row_sums(RowRange shard) const;
  [[nodiscard]] std::shared_ptr<RowSums> find_or_create_row_sums(RowRange shard) const;

  const BinSource& source_;
  const JobContext& context_;
  std::vector<const ManifestColumn*> columns_;
  std::vector<const ManifestColumn*> early_columns_;
  std::string digest_;                             // Of everything but the shard that determines a fingerprint.
  mutable std::atomic<size_t> created_count_ = 0;  // Of row sums.
};

// Returns what `encoded`, the exported row sums of `shard`, holds for `rows`, as row sums that `rows` can import.
Bytes convert_row_sums(RowRange shard, ByteView encoded, RowRange rows);

}  // namespace exactsplit
