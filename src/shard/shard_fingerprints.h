#pragma once

#include <memory>
#include <string>
#include <vector>

#include "counting/fingerprint.h"
#include "shard/node_counter.h"

namespace exactsplit {

// Computes the data fingerprints of shards, which the cache keeps for later jobs. Each shard's row sums are cached
// together with the set of columns that they cover, so a column is added exactly once although tasks repeat and entries
// are evicted. Methods throw as Dataset's reads do. Thread-safe.
class ShardFingerprints {
 public:
  // `source` and the job's `columns` must outlive this object.
  ShardFingerprints(const BinSource& source, std::vector<const ManifestColumn*> columns);
  ShardFingerprints(const ShardFingerprints&) = delete;
  ShardFingerprints& operator=(const ShardFingerprints&) = delete;
  ~ShardFingerprints();

  // Returns an observer that adds columns to the row sums of `shard`, or an empty one if that would save no time.
  [[nodiscard]] ColumnObserver create_observer(RowRange shard) const;

  // Reads the columns that no observer has added, and returns the fingerprint of `shard`.
  [[nodiscard]] Fingerprint compute_fingerprint(RowRange shard) const;

 private:
  class RowSums;

  [[nodiscard]] CacheKey get_fingerprint_key(RowRange shard) const;
  [[nodiscard]] SizedObject<RowSums> create_row_sums(RowRange shard) const;

  const BinSource& source_;
  const JobContext& context_;
  std::vector<const ManifestColumn*> columns_;
  std::string digest_;  // Of everything but the shard that determines a fingerprint.
};

}  // namespace exactsplit
