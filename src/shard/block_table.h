#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "blocks/job_blocks.h"
#include "model/manifest.h"
#include "shard/block.h"
#include "shard/piece_orders.h"
#include "shard/resident_blocks.h"

namespace exactsplit {

// A column, with what its blocks' keys say about it.
struct BlockColumn {
  const ManifestColumn* column = nullptr;
  std::string digest;  // Of the formats, the column's read rules and its edges.
  uint32_t group = 0;
  uint16_t tag = 0;                                 // See BlockCoverage.
  std::shared_ptr<ResidentBlocks> resident_blocks;  // Of those without unverified rows. May be null.
};

BlockColumn describe_block_column(const Job& job, const Dataset& dataset, const ManifestColumn& column);

// A block, and where it has the rows of a piece.
struct PieceBlock {
  Block block;
  BlockRows rows;      // Of the whole block.
  RangeSet positions;  // Among its bins.
};

// The blocks of this worker that one job may use. A key names the versions and deletes of the stripe's files, the rows
// among them, the column's read rules and edges, and the rules of the row order, whose digest is checked too. So no
// block is stale. One with unverified rows has a key of its own. Thread-safe.
class BlockTable {
 public:
  // The arguments must outlive the table. If `is_small`, new blocks stay in memory.
  BlockTable(const JobContext& context, const PieceOrders& orders, bool is_small);

  [[nodiscard]] BlockColumn describe_column(const ManifestColumn& column) const;

  // Returns whether find_block will probably succeed without the shard's classes. Reads no input.
  [[nodiscard]] bool contains_block(const Piece& piece, const BlockColumn& column) const;
  // Returns whether it may succeed with them. Performs no I/O.
  [[nodiscard]] bool may_find_block(const Piece& piece, const BlockColumn& column) const;
  // Returns a block that has the bins of all counted rows of `piece`. Throws as get_row_classes does.
  [[nodiscard]] std::optional<PieceBlock> find_block(RowRange shard, const Piece& piece, const BlockColumn& column,
                                                     BlockMemory memory = BlockMemory::kKeep) const;
  // Returns whether the block of the piece's rows is on disk alone, or would be spilled.
  [[nodiscard]] bool needs_disk(const Piece& piece, const BlockColumn& column) const;
  void prefetch_block(const Piece& piece, const BlockColumn& column) const;

  // Returns whether other running jobs will probably read the blocks that this one builds.
  [[nodiscard]] bool is_shared() const;
  // See JobBlocks::claim_construction.
  [[nodiscard]] std::shared_ptr<void> claim_construction(const Piece& piece, const BlockColumn& column) const;

  // Returns the description of a block that this job has read.
  [[nodiscard]] BlockDescription describe_block(const RowOrder* order, RangeSet unverified_rows) const;
  [[nodiscard]] bool can_keep_block(const Piece& piece, const BlockColumn& column) const;
  // Keeps `content`, the block of the piece's rows, if there is room. `is_complete` if it has no unverified rows.
  SharedBuffer insert_block(const Piece& piece, const BlockColumn& column, Buffer content, bool is_complete,
                            BlockMemory memory = BlockMemory::kKeep) const;
  // Keeps the order of a new block, which may be null.
  void insert_order(const Piece& piece, const RowOrder* order) const;
  // Like insert_block, for a block from another member. It can be found while the result is held, even without room.
  // Throws kInternal if it is malformed.
  SharedBuffer import_block(const Piece& piece, const BlockColumn& column, ByteView content) const;
  // Loads the block that contains_block finds, which then can be found while the result is held. Returns null if there
  // is none, or if it is corrupt.
  [[nodiscard]] SharedBuffer pin_block(const Piece& piece, const BlockColumn& column) const;

  // Records this job's search of the piece's stripe. Returns whether an earlier one had the same edges.
  [[nodiscard]] bool record_search(const Piece& piece) const;

 private:
  [[nodiscard]] BlockKey get_key(const Piece& piece, BlockRows rows, const BlockColumn& column, bool is_complete) const;
  [[nodiscard]] SharedBuffer find_import(const BlockKey& key) const;
  [[nodiscard]] SharedBuffer add_pin(const BlockKey& key, const SharedBuffer& content) const;
  [[nodiscard]] bool contains_content(const BlockKey& key) const;
  [[nodiscard]] SharedBuffer find_content(const BlockKey& key, BlockMemory memory) const;
  void erase_content(const BlockKey& key) const;
  // Returns whether the job looks for blocks of this kind.
  [[nodiscard]] bool may_use_block(BlockRows rows, bool is_complete) const;
  // Returns the first of the piece's block_rows that has a block and, if it needs one, an order.
  [[nodiscard]] std::optional<BlockRows> find_block_rows(const Piece& piece, const BlockColumn& column,
                                                         bool is_complete) const;
  [[nodiscard]] std::optional<PieceBlock> load_block(const Piece& piece, BlockRows rows, const BlockColumn& column,
                                                     bool is_complete, BlockMemory memory = BlockMemory::kKeep) const;
  [[nodiscard]] bool has_counted_bins(RowRange shard, const Piece& piece, const PieceBlock& found) const;

  const JobContext& context_;
  const PieceOrders& orders_;
  const bool is_small_;
  const uint64_t rules_checksum_;
  mutable std::mutex mutex_;
  mutable std::map<std::string, std::weak_ptr<const Buffer>> imports_;
};

}  // namespace exactsplit
