#include "shard/column_reader.h"

#include <utility>

#include "shard/coarse_column.h"

namespace exactsplit {
namespace {

// A consumer of packed rows gains more than packing costs, unless it needs few of them.
bool should_pack_input(const BinOutput& output, size_t row_count) {
  return output.consume_packed_rows && (output.observe || output.selection->get_selected_count() >= row_count / 2);
}

// On a virtual machine, new pages for many blocks cost more than reading those once from the disk
// (journal/first-search.md), and may cost more than reading them in several passes.
BlockMemory choose_block_memory(Reuse reuse) {
  return reuse == Reuse::kExpected ? BlockMemory::kKeepIfCheaper : BlockMemory::kBypass;
}

}  // namespace

BinSource::ColumnReader::ColumnReader(const BinSource& source, RowRange shard, const ManifestColumn& column,
                                      const BlockColumn& stored, Reuse reuse, const BinOutput& output)
    : source_(source),
      blocks_(source.blocks_),
      shard_(source.get_pieces(shard)),
      column_(column),
      stored_(stored),
      reuse_(reuse),
      output_(output),
      packs_input_(!is_coarse() && should_pack_input(output, source.count_rows(shard))),
      new_block_memory_(source.has_few_bins_ || blocks_.is_shared() ? BlockMemory::kKeep : choose_block_memory(reuse)),
      disk_access_(source.start_disk_access(*shard_, stored)),
      collector_(output, /*may_collect=*/!is_coarse()) {}

bool BinSource::ColumnReader::should_keep_block(const Piece& piece) const {
  return !disk_access_.is_bypassed() && !is_coarse() && source_.should_keep_block(piece, stored_, reuse_);
}

// A job that has found all of its blocks keeps them in memory, because its rows are searched repeatedly.
std::optional<PieceBlock> BinSource::ColumnReader::find_block(const Piece& piece) const {
  return blocks_.find_block(shard_->shard, piece, stored_,
                            source_.has_streamed_blocks_ ? new_block_memory_ : BlockMemory::kKeep);
}

void BinSource::ColumnReader::pass_block(const Piece& piece, const PieceBlock& block) {
  if (collector_.try_add_block(block)) return;
  collector_.stop_collecting();
  if (is_coarse() && !coarse_output_) coarse_output_ = coarsen_output(*stored_.column, output_);
  (coarse_output_ ? *coarse_output_ : output_).pass_block(block, piece.first_position, piece.rows.size());
}

PieceBlock BinSource::ColumnReader::adopt_block(const Piece& piece, const RowOrder* order, Buffer content,
                                                bool is_complete, bool is_kept) const {
  const auto insert_block = [&](Buffer inserted_content) {
    blocks_.insert_order(piece, order);
    if (new_block_memory_ != BlockMemory::kKeep) source_.has_streamed_blocks_ = true;
    return blocks_.insert_block(piece, stored_, std::move(inserted_content), is_complete, new_block_memory_);
  };
  // The key of an incomplete block may meanwhile have that of a job with another filter.
  if (is_kept && !is_complete)
    insert_block(copy_to_buffer(source_.cache_, {content.get_span<char>().data(), content.size()}));
  SharedBuffer shared_content =
      is_kept && is_complete ? insert_block(std::move(content)) : std::make_shared<Buffer>(std::move(content));
  return {Block(std::move(shared_content), piece.rows.size(), stored_.column->get_bin_count()), piece.rows,
          RangeSet({0, piece.rows.size()})};
}

size_t BinSource::ColumnReader::read_input(size_t index) {
  // The read has the rows that list_reads has announced.
  Range indices{index, index + 1};
  for (; indices.end < shard_->pieces.size(); ++indices.end) {
    const Piece& next = shard_->pieces[indices.end];
    if (next.rows.begin != shard_->join_rows(indices).end ||
        (!disk_access_.is_bypassed() && blocks_.may_find_block(next, stored_)))
      break;
  }
  const auto needs_block = [this](const Piece& piece) { return packs_input_ || should_keep_block(piece); };
  const auto consume_block = [this](const Piece& piece, const RowOrder* order, Buffer content, bool is_complete) {
    const PieceBlock block = disk_access_.time_block_access([&] {
      const bool is_kept = packs_input_ ? should_keep_block(piece) : !disk_access_.is_bypassed();
      return adopt_block(piece, order, std::move(content), is_complete, is_kept);
    });
    if (packs_input_) pass_block(piece, block);
  };
  if (!packs_input_) collector_.stop_collecting();
  source_.read_input(*shard_, column_, {indices, needs_block, consume_block, /*values=*/nullptr, &disk_access_},
                     packs_input_ ? BinOutput() : output_);
  return indices.end;
}

void BinSource::ColumnReader::read_pieces() {
  for (size_t index = 0; index < shard_->pieces.size();) {
    const Piece& piece = shard_->pieces[index];
    std::optional<PieceBlock> block =
        disk_access_.is_bypassed() ? std::nullopt : disk_access_.time_block_access([&] { return find_block(piece); });
    const std::shared_ptr<void> claim = block ? nullptr : blocks_.claim_construction(piece, stored_);
    if (claim) block = find_block(piece);
    if (block) pass_block(piece, *block);
    index = block ? index + 1 : read_input(index);
  }
  collector_.finish_column();
  disk_access_.finish_read();
}

}  // namespace exactsplit
