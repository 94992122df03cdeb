#pragma once

#include <cstdint>
#include <span>

namespace exactsplit {

// Decompresses a page whose column chunk has `codec`, as the file stores it. Throws parquet::ParquetException if the
// codec is unknown, or `input` is no stream of exactly output.size() bytes. Thread-safe: each thread keeps its own
// decompression contexts, of about 100 KiB.
void decompress_page(uint16_t codec, std::span<const uint8_t> input, std::span<uint8_t> output);

}  // namespace exactsplit
