#pragma once

#include "counting/fingerprint.h"
#include "shard/column_sums.h"

// The terms of the data fingerprint in a step's decision. Their keys have the highest bit, which no other key has.
namespace exactsplit {

Bytes encode_fingerprint(const Fingerprint& fingerprint);
Fingerprint decode_fingerprint(ByteView encoded);

// Adds the `terms` of a tile. No other tile may use its `index`.
void add_fingerprint_entry(size_t index, const Fingerprint& terms, ResultEntries& entries);
// Adds an entry for each of `columns`, which have `sums` over all rows.
void add_fingerprint_entries(const ColumnSums& column_sums, ColumnSpan columns, std::span<const uint64_t> sums,
                             ResultEntries& entries);

// Returns the sum of the terms in `decision`.
Fingerprint sum_fingerprint_entries(const ResultEntries& decision);

}  // namespace exactsplit
