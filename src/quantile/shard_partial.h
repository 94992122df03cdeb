#pragma once

#include "common/bytes.h"
#include "quantile/search_state.h"
#include "quantile/value_reader.h"

namespace exactsplit {

struct ShardPartial {
  Bytes partial;
  // What saves the shard a pass over its values in later rounds: its cell counts, or its candidates. It is empty if the
  // previous summary still serves.
  Bytes summary;
};

// Returns one shard's contribution to the current round. In a kSample round, `read_values` yields only the rows of
// list_sample_rows. `summary` is empty, or any earlier one of the shard, at an address that is a multiple of 8.
// Thread-safe.
ShardPartial compute_shard_partial(const SearchState& state, const ValueReader& read_values, ByteView summary);

}  // namespace exactsplit
