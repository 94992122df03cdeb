#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "shard/bin_source.h"
#include "shard/shared_row_array.h"

namespace exactsplit {

// The fingerprint anchors that this worker has had in earlier jobs without sums (journal/stored-anchors.md). A block
// has the base anchors of one piece, as far as those jobs counted its rows, so it serves any label and strata, and any
// filter that counts no further row. Create and destroy it only between steps. Thread-safe.
class StoredAnchors {
 public:
  // `source` must outlive this object.
  StoredAnchors(const BinSource& source, ColumnSpan anchor_columns);
  StoredAnchors(const StoredAnchors&) = delete;
  StoredAnchors& operator=(const StoredAnchors&) = delete;
  ~StoredAnchors();

  // Returns whether find_or_store_anchors will probably find the anchors. Performs no I/O.
  [[nodiscard]] bool may_find_anchors(RowRange shard) const;

  // Returns the anchors of the shard's rows from the blocks. If those lack any, it returns those of `compute_anchors`,
  // and stores them if the job keeps its bins. Throws as Dataset's reads do, and StepCancelledError.
  [[nodiscard]] std::shared_ptr<const uint16_t> find_or_store_anchors(
      RowRange shard, const std::function<std::shared_ptr<const uint16_t>()>& compute_anchors) const;

 private:
  // Takes the anchors of some rows, and their classes and strata.
  using Converter = std::function<void(std::span<uint16_t> anchors, const uint8_t* classes, const uint8_t* strata)>;

  [[nodiscard]] BlockKey get_block_key(const Piece& piece) const;
  void convert_anchors(RowRange shard, std::span<uint16_t> anchors, const Converter& convert) const;
  [[nodiscard]] std::optional<Buffer> load_anchors(RowRange shard) const;
  void store_anchors(RowRange shard, const uint16_t* anchors) const;

  const BinSource& source_;
  const JobContext& context_;
  std::string columns_digest_;
  mutable SharedRowArray classes_;
};

}  // namespace exactsplit
