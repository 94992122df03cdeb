#pragma once

#include <memory>

#include "shard/bin_source.h"

// The blocks of a shard as they travel between members. The functions throw as Dataset's reads do. Thread-safe.
namespace exactsplit {

// Returns the blocks of `columns`, and what else reading them needs. Builds those that this worker lacks.
[[nodiscard]] Bytes export_blocks(const BinSource& source, RowRange shard, ColumnSpan columns);

// Keeps the result of export_blocks for equal arguments, if there is room, and at least while the result is held.
// Throws kInternal if it is malformed.
std::shared_ptr<void> import_blocks(const BinSource& source, RowRange shard, ColumnSpan columns, ByteView encoded);

// Loads the column's blocks, which can be read at least while the result is held. Returns null if one cannot be loaded.
[[nodiscard]] std::shared_ptr<void> pin_blocks(const BinSource& source, RowRange shard, const ManifestColumn& column);

}  // namespace exactsplit
