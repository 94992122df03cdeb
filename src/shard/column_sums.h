#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "shard/anchor_source.h"
#include "shard/bin_source.h"
#include "shard/known_sums.h"

namespace exactsplit {

// Computes the column sums of fingerprint version 2 over shards. A sum needs only its column and the shard's anchors.
// The destructor stores the sums for later jobs. Create and destroy it only between steps. Methods
// throw as Dataset's reads do, and StepCancelledError. Thread-safe.
class ColumnSums {
 public:
  // `source` and the job's `columns`, which are in name order, must outlive this object.
  ColumnSums(const BinSource& source, std::vector<const ManifestColumn*> columns);
  ColumnSums(const ColumnSums&) = delete;
  ColumnSums& operator=(const ColumnSums&) = delete;
  ~ColumnSums();

  [[nodiscard]] const BinSource& get_source() const { return source_; }
  // Returns a digest of everything but the rows and the column that determines a sum.
  [[nodiscard]] const std::string& get_rules_digest() const { return digest_; }
  // Returns the index of `column` among the job's columns.
  [[nodiscard]] size_t find_column_index(const ManifestColumn& column) const;

  // Starts to fetch the anchors of the shards, either of which may be empty, unless the sums of `columns` are known.
  void prefetch_anchors(RowRange shard, RowRange next_shard, ColumnSpan columns) const;

  // Passes the bins of all rows of each column to its element of `observers`, unless that is empty.
  using TileReader = std::function<void(std::span<const BinConsumer> observers)>;

  // Returns the sum of each of `columns`. It shares the reads of `read_tile`, which it calls once.
  std::vector<uint64_t> observe_columns(RowRange shard, ColumnSpan columns, const TileReader& read_tile) const;
  // The same, with reads of its own.
  [[nodiscard]] std::vector<uint64_t> compute_sums(RowRange shard, ColumnSpan columns) const;
  // Returns the reads that compute_sums needs, without those of the anchors.
  [[nodiscard]] ColumnReads list_reads(RowRange shard, ColumnSpan columns) const;

 private:
  [[nodiscard]] std::shared_ptr<KnownSums> get_known_sums(RowRange shard) const;

  const BinSource& source_;
  JobCache& cache_;
  std::vector<const ManifestColumn*> columns_;
  AnchorSource anchors_;
  std::string digest_;
  std::vector<uint64_t> column_keys_;
  mutable std::mutex mutex_;
  mutable std::set<RowRange> summed_shards_;
};

// Column sums follow the rest of a tile's partial, in 8 bytes each.
Bytes append_column_sums(ByteView partial, std::span<const uint64_t> sums);
// Removes the sums of `column_count` columns from each of `partials`, and returns their totals.
std::vector<uint64_t> take_column_sums(std::span<ByteView> partials, size_t column_count);

}  // namespace exactsplit
