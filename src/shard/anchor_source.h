#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "shard/bin_source.h"
#include "shard/shared_row_array.h"
#include "shard/stored_anchors.h"

namespace exactsplit {

// Returns those of a job's `columns`, which are in name order, whose bins determine a row's anchor
// (docs/fingerprint.md).
std::vector<const ManifestColumn*> select_anchor_columns(ColumnSpan columns);

// The fingerprint anchors of shards. The shard's member builds them from the classes and the anchor columns, and
// holders fetch them once, and store them for later jobs. The cache keeps them while this object exists. Create and
// destroy it only between steps. Methods throw as Dataset's reads do, and StepCancelledError. Thread-safe.
class AnchorSource {
 public:
  // `source` and the job's `columns`, which are in name order, must outlive this object.
  AnchorSource(const BinSource& source, ColumnSpan columns);
  AnchorSource(const AnchorSource&) = delete;
  AnchorSource& operator=(const AnchorSource&) = delete;
  ~AnchorSource();

  [[nodiscard]] ColumnSpan get_columns() const { return columns_; }

  // Starts to fetch the anchors of another member's shard, unless they are stored.
  void prefetch_anchors(RowRange shard) const;
  // Returns the anchor of each row, in counting order.
  [[nodiscard]] std::shared_ptr<const uint16_t> get_anchors(RowRange shard) const;

 private:
  class BuiltAnchors;

  [[nodiscard]] std::shared_ptr<const uint16_t> build_anchors(RowRange shard) const;
  [[nodiscard]] std::shared_ptr<const uint16_t> fetch_anchors(RowRange shard) const;
  // Returns the stored anchors, or else fetches or builds them.
  [[nodiscard]] std::shared_ptr<const uint16_t> find_anchors(RowRange shard, bool fetches) const;
  [[nodiscard]] Bytes encode_anchors(RowRange shard) const;

  const BinSource& source_;
  JobCache& cache_;
  std::vector<const ManifestColumn*> columns_;
  std::optional<StoredAnchors> stored_anchors_;
  mutable SharedRowArray shared_anchors_;
};

}  // namespace exactsplit
