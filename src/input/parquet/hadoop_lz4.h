#pragma once

#include <arrow/util/compression.h>

#include <cstdint>
#include <span>

namespace exactsplit {

// Decompresses Hadoop's LZ4 stream: blocks that each have their uncompressed size, followed by any number of
// size-prefixed raw LZ4 chunks. Arrow's own codec accepts only one chunk in a block, which Hadoop exceeds in pages
// above 256 KiB. Returns false unless `input` is such a stream of exactly output.size() bytes.
bool try_decompress_hadoop_lz4(arrow::util::Codec& raw_codec, std::span<const uint8_t> input,
                               std::span<uint8_t> output);

}  // namespace exactsplit
