#pragma once

#include <cstdint>
#include <span>

namespace exactsplit {

// Decompresses a raw Snappy block. Returns false unless it is valid and has exactly output.size() bytes. Columns of
// numbers compress to one short literal and one short copy every few values, for which this is several times as fast as
// libsnappy (journal/parquet-decoding.md). Thread-safe.
[[nodiscard]] bool decompress_snappy(std::span<const uint8_t> input, std::span<uint8_t> output);

}  // namespace exactsplit
