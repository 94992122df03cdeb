#include "shard/shard_pieces.h"

#include <utility>

#include "input/dataset.h"
#include "input/stripe_map.h"

namespace exactsplit {

bool is_preparation(const JobContext& context) { return context.traits.moves_blocks; }

std::string Piece::format_rows(RowRange part) const {
  return part == stripe ? "" : fmt::format("/{}-{}", part.begin - stripe.begin, part.end - stripe.begin);
}

BlockCoverage Piece::describe_coverage(RowRange part, uint16_t column_tag) const {
  return {static_cast<uint32_t>(part.begin - stripe.begin), static_cast<uint32_t>(part.end - stripe.begin), column_tag};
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
        if (larger_rows != piece.block_rows.back()) piece.block_rows.push_back(larger_rows);
      }
    }
  }
}

uint64_t ShardPieces::estimate_memory_size() const {
  constexpr uint64_t kBytesPerPiece = 320;
  return sizeof(ShardPieces) + (pieces.size() + 2) * kBytesPerPiece;
}

}  // namespace exactsplit
