#include "shard/shard_pieces.h"

#include <utility>

#include "input/dataset.h"
#include "input/stripe_map.h"
#include "shard/row_order.h"

namespace exactsplit {

bool is_preparation(const JobContext& context) { return context.traits.moves_blocks; }

uint64_t BlockRows::get_row_count() const {
  return unpruned_stripe != nullptr ? unpruned_stripe->row_count : numbered_rows.size();
}

const std::string& Piece::get_stripe_digest(BlockRows part) const {
  return part.unpruned_stripe != nullptr ? part.unpruned_stripe->digest : stripe_digest;
}

std::string Piece::format_rows(BlockRows part) const {
  const RowRange range = part.numbered_rows;
  return range == stripe ? "" : fmt::format("/{}-{}", range.begin - stripe.begin, range.end - stripe.begin);
}

BlockCoverage Piece::describe_coverage(BlockRows part, uint16_t column_tag) const {
  const uint64_t first_row = part.numbered_rows.begin - stripe.begin;
  return {static_cast<uint32_t>(first_row), static_cast<uint32_t>(first_row + part.get_row_count()), column_tag};
}

RangeSet Piece::find_offsets(BlockRows part) const {
  const Range offsets{rows.begin - part.numbered_rows.begin, rows.end - part.numbered_rows.begin};
  return part.unpruned_stripe != nullptr ? part.unpruned_stripe->find_offsets(offsets) : RangeSet(offsets);
}

RangeSet Piece::find_positions(BlockRows part, const RowOrder& order) const {
  const RangeSet offsets = find_offsets(part);
  if (part.unpruned_stripe == nullptr) return order.find_positions(offsets.get_ranges().front());
  // Many short ranges would cost more than counting a column.
  std::call_once(unpruned_positions_flag, [&] {
    for (const Range range : offsets.get_ranges()) unpruned_positions.insert(order.find_positions(range));
  });
  return unpruned_positions;
}

ShardPieces::ShardPieces(const Dataset& dataset, RowRange shard_rows, std::span<const RowRange> input_ranges)
    : shard(shard_rows) {
  const StripeMap& stripes = dataset.get_stripes();
  size_t position = 0;
  for (const RowRange range : input_ranges) {
    for (const RowRange rows : stripes.split_rows(range)) {
      Piece& piece = pieces.emplace_back();
      piece.rows = rows;
      piece.first_position = std::exchange(position, position + rows.size());
      piece.stripe = stripes.find_stripe(rows.begin);
      piece.stripe_digest = dataset.identify_rows(piece.stripe)->digest;
      piece.block_rows = {rows};
      for (const RowRange larger_rows : {piece.stripe.compute_intersection(shard), piece.stripe}) {
        if (larger_rows != piece.block_rows.back()) piece.block_rows.emplace_back(larger_rows);
      }
      if (const UnprunedStripe* unpruned_stripe = stripes.find_unpruned_stripe(piece.stripe))
        piece.block_rows.emplace_back(piece.stripe, unpruned_stripe);
    }
  }
}

uint64_t ShardPieces::estimate_memory_size() const {
  constexpr uint64_t kBytesPerPiece = 384;
  constexpr uint64_t kBytesPerKeptRange = 16 * sizeof(Range);  // Its positions for each treatment.
  uint64_t size_bytes = sizeof(ShardPieces) + (pieces.size() + 2) * kBytesPerPiece;
  for (const Piece& piece : pieces) {
    if (const UnprunedStripe* stripe = piece.block_rows.back().unpruned_stripe)
      size_bytes += stripe->kept_offsets.get_ranges().size() * kBytesPerKeptRange;
  }
  return size_bytes;
}

}  // namespace exactsplit
