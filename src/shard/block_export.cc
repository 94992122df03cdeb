#include "shard/block_export.h"

#include <map>
#include <optional>
#include <utility>
#include <vector>

namespace exactsplit {
namespace {

// Allocates the result once, since it has megabytes.
Bytes encode_blocks(std::span<const SharedBuffer> blocks) {
  size_t size_bytes = 0;
  for (const SharedBuffer& block : blocks) size_bytes += sizeof(uint64_t) + block->size();
  Bytes encoded;
  encoded.reserve(size_bytes);
  for (const SharedBuffer& block : blocks) {
    ByteWriter size_writer;
    size_writer.write_varint(block->size());
    encoded.append(size_writer.take_bytes()).append(block->get_span<char>().data(), block->size());
  }
  return encoded;
}

// Returns a block of exactly the rows of the piece with `index`.
SharedBuffer extract_block(const BinSource& source, const ShardPieces& shard, size_t index, const BlockColumn& column,
                           const PieceBlock& found) {
  const BlockTable& blocks = source.get_block_table();
  const Piece& piece = shard.pieces[index];
  const RangeSet& unverified_rows = found.block.get_description().unverified_rows;
  const bool has_same_filter =
      found.block.get_description().rules_checksum == blocks.describe_block(nullptr, {}).rules_checksum;
  if (found.rows == piece.rows && (unverified_rows.empty() || has_same_filter)) return found.block.get_content();
  BlockWriter writer(*source.get_context().cache, piece.rows.size(), column.column->get_bin_count());
  if (!has_counted_rows(source.get_context(), shard.shard, piece))
    return std::make_shared<Buffer>(
        writer.finish_block(blocks.describe_block(nullptr, RangeSet({0, piece.rows.size()}))));
  BinOutput{.consume = [&](std::span<const uint16_t> bins) { writer.append_bins(bins); }}.pass_block(found, 0,
                                                                                                     piece.rows.size());
  // A block with pruned rows has no unverified ones.
  const uint64_t first_row = found.rows.numbered_rows.begin;
  return std::make_shared<Buffer>(writer.finish_block(blocks.describe_block(
      source.get_orders().list_orders(shard)[index].get(),
      select_offsets(unverified_rows, {piece.rows.begin - first_row, piece.rows.end - first_row}))));
}

}  // namespace

Bytes export_blocks(const BinSource& source, RowRange shard, ColumnSpan columns) {
  const std::shared_ptr<const ShardPieces> pieces = source.get_pieces(shard);
  std::vector<SharedBuffer> blocks;
  for (const ManifestColumn* column : columns) {
    const BlockColumn& stored = source.describe_column(*column);
    std::map<RowRange, SharedBuffer> contents;
    for (size_t index = 0; index < pieces->pieces.size(); ++index) {
      const Piece& piece = pieces->pieces[index];
      if (const std::optional<PieceBlock> found = source.get_block_table().find_block(shard, piece, stored))
        contents[piece.rows] = extract_block(source, *pieces, index, stored, *found);
    }
    source.build_blocks(
        *pieces, *stored.column, [&](const Piece& piece) { return !contents.contains(piece.rows); },
        [&](const Piece& piece, const RowOrder* /*order*/, Buffer content, bool /*is_complete*/) {
          contents[piece.rows] = std::make_shared<Buffer>(std::move(content));
        });
    for (const auto& [rows, content] : contents) blocks.push_back(content);
  }
  return encode_blocks(blocks);
}

std::shared_ptr<void> import_blocks(const BinSource& source, RowRange shard, ColumnSpan columns, ByteView encoded) {
  const std::shared_ptr<const ShardPieces> pieces = source.get_pieces(shard);
  const auto pins = std::make_shared<std::vector<SharedBuffer>>();
  ByteReader reader(encoded);
  for (const ManifestColumn* column : columns) {
    const BlockColumn& stored = source.describe_column(*column);
    for (const Piece& piece : pieces->pieces)
      pins->push_back(source.get_block_table().import_block(piece, stored, reader.read_string()));
  }
  if (!reader.is_at_end()) throw_internal("cannot import blocks: {} bytes remain", reader.get_remaining().size());
  return pins;
}

std::shared_ptr<void> pin_blocks(const BinSource& source, RowRange shard, const ManifestColumn& column) {
  const BlockColumn& stored = source.describe_column(column);
  const std::shared_ptr<const ShardPieces> pieces = source.get_pieces(shard);
  const auto pins = std::make_shared<std::vector<SharedBuffer>>();
  for (const Piece& piece : pieces->pieces) {
    if (!pins->emplace_back(source.get_block_table().pin_block(piece, stored))) return nullptr;
  }
  return pins;
}

}  // namespace exactsplit
