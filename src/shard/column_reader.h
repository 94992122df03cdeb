#pragma once

#include <memory>
#include <optional>

#include "shard/bin_source.h"

namespace exactsplit {

// One read of a shard's column: passes on the blocks that this worker has, and bins the other pieces from the input.
// Not thread-safe.
class BinSource::ColumnReader {
 public:
  // The blocks of `stored` supply `column`. The references must outlive the reader.
  ColumnReader(const BinSource& source, RowRange shard, const ManifestColumn& column, const BlockColumn& stored,
               Reuse reuse, const BinOutput& output);

  // Call it once. Throws as Dataset's reads do.
  void read_pieces();

 private:
  [[nodiscard]] bool is_coarse() const { return stored_.column != &column_; }
  [[nodiscard]] bool should_keep_block(const Piece& piece) const;
  [[nodiscard]] std::optional<PieceBlock> find_block(const Piece& piece) const;
  void pass_block(const Piece& piece, const PieceBlock& block);
  // Bins the piece at `index` and the missing ones that follow it. Returns the index after the last.
  size_t read_input(size_t index);
  // Returns the block of `piece` with `content`, and keeps it if `is_kept`.
  [[nodiscard]] PieceBlock adopt_block(const Piece& piece, const RowOrder* order, Buffer content, bool is_complete,
                                       bool is_kept) const;

  const BinSource& source_;
  const BlockTable& blocks_;
  const std::shared_ptr<const ShardPieces> shard_;
  const ManifestColumn& column_;
  const BlockColumn& stored_;
  const Reuse reuse_;
  const BinOutput& output_;
  const bool packs_input_;  // The input's bins become blocks before they are passed on.
  const BlockMemory new_block_memory_;
  DiskBypass::ColumnAccess disk_access_;
  BlockCollector collector_;
  std::optional<BinOutput> coarse_output_;
};

}  // namespace exactsplit
