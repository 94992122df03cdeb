#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "blocks/block_key.h"
#include "common/range_set.h"
#include "shard/shared_tasks.h"
#include "step/job_context.h"

namespace exactsplit {

class RowOrder;
struct UnprunedStripe;

// Returns whether the job exists to store blocks. These serve any filter, so it also reads the filtered rows.
bool is_preparation(const JobContext& context);

// The rows of a block: some of one stripe, or all of its UnprunedStripe.
struct BlockRows {
  BlockRows(RowRange kept_rows, const UnprunedStripe* stripe = nullptr)
      : numbered_rows(kept_rows), unpruned_stripe(stripe) {}

  [[nodiscard]] uint64_t get_row_count() const;
  bool operator==(const BlockRows&) const = default;

  RowRange numbered_rows;
  const UnprunedStripe* unpruned_stripe;  // Null if the block has no other rows.
};

// The rows that one input range of a shard has in one stripe: the unit of counting order and of a block.
struct Piece {
  RowRange rows;
  size_t first_position = 0;  // Among the shard's rows in counting order.
  RowRange stripe;
  std::string stripe_digest;
  // The rows of the blocks that could supply `rows`: those themselves, and then any larger ones.
  std::vector<BlockRows> block_rows;

  // Facts that are found once. 0 stands for an unknown one.
  mutable std::atomic<uint64_t> order_digest = 0;
  mutable std::atomic<int8_t> has_counted_rows = 0;  // 1 or -1.
  mutable std::atomic<int8_t> was_searched = 0;      // 1 or -1.
  mutable std::once_flag unpruned_positions_flag;
  mutable RangeSet unpruned_positions;  // Of `rows` in the order of their UnprunedStripe.

  // These take one of block_rows. The first three return the parts of its key.
  [[nodiscard]] const std::string& get_stripe_digest(BlockRows part) const;
  // Returns a text that names `part` among the rows of that stripe. It is empty for all.
  [[nodiscard]] std::string format_rows(BlockRows part) const;
  [[nodiscard]] BlockCoverage describe_coverage(BlockRows part, uint16_t column_tag = 0) const;
  // Returns the offsets of `rows` in `part`.
  [[nodiscard]] RangeSet find_offsets(BlockRows part) const;
  // Returns their positions in `order`, which is that of `part`.
  [[nodiscard]] RangeSet find_positions(BlockRows part, const RowOrder& order) const;
};

// A shard's pieces, in row order. Thread-safe.
struct ShardPieces {
  // `input_ranges` are ascending rows of `shard`. Performs no I/O.
  ShardPieces(const Dataset& dataset, RowRange shard_rows, std::span<const RowRange> input_ranges);

  [[nodiscard]] uint64_t estimate_memory_size() const;
  // Returns the rows of the adjacent pieces with `indices`.
  [[nodiscard]] RowRange join_rows(Range indices) const {
    return {pieces[indices.begin].rows.begin, pieces[indices.end - 1].rows.end};
  }

  RowRange shard;
  std::deque<Piece> pieces;
  mutable std::atomic<bool> was_read = false;  // This job has read a column of all pieces here.
  mutable SharedTasks order_tasks;
  mutable std::atomic<bool> has_started_orders = false;
};

}  // namespace exactsplit
