#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "step/job_context.h"

namespace exactsplit {

// What a job derives from a few columns of a shard's rows in one stripe.
struct PieceData {
  Bytes row_values;  // One byte for each row.
  Bytes summary;
  bool is_reusable = true;  // False if it depends on the rows' numbers.
};

// Returns the data of the rows that `shard` has in each stripe, in row order. The memory cache keeps them under
// `key_prefix`, so a shard of other files or bounds finds those that it shares. For the others it prefetches
// `column_names`, and calls `read_piece` in parallel.
std::vector<PieceData> read_pieces(const JobContext& context, const std::string& key_prefix,
                                   std::span<const std::string> column_names, RowRange shard,
                                   const std::function<PieceData(RowRange)>& read_piece);

}  // namespace exactsplit
