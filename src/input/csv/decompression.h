#pragma once

#include <arrow/util/type_fwd.h>

#include <functional>

#include "input/io/file_reader.h"

namespace exactsplit {

// Receives the next non-empty part of a file's content. Returns whether it needs more.
using ChunkConsumer = std::function<bool(ByteView chunk)>;

// Passes the decompressed content of a file to `consume`. The file may hold several concatenated streams, and for
// LZ4_FRAME also the legacy format or Hadoop's block format. Throws kRefused if it is corrupt or truncated.
void decompress_file(const FileReader& reader, arrow::Compression::type compression, const ChunkConsumer& consume);

// Padding after a gzip member cannot be told from a lost member.
[[noreturn]] void throw_zero_filled_gzip(const FileReader& reader);

}  // namespace exactsplit
