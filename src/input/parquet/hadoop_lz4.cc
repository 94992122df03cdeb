#include "input/parquet/hadoop_lz4.h"

#include <optional>

namespace exactsplit {
namespace {

// Removes a big-endian 32-bit size from `input`.
std::optional<size_t> take_size(std::span<const uint8_t>& input) {
  if (input.size() < sizeof(uint32_t)) return std::nullopt;
  size_t size = 0;
  for (const uint8_t byte : input.first<sizeof(uint32_t)>()) size = size << 8 | byte;
  input = input.subspan(sizeof(uint32_t));
  return size;
}

// Removes the chunks that fill `block` from `input`.
bool try_decompress_block(arrow::util::Codec& raw_codec, std::span<const uint8_t>& input, std::span<uint8_t> block) {
  while (!block.empty()) {
    const std::optional<size_t> chunk_size = take_size(input);
    if (!chunk_size || *chunk_size > input.size()) return false;
    const arrow::Result<int64_t> size = raw_codec.Decompress(*chunk_size, input.data(), block.size(), block.data());
    if (!size.ok()) return false;
    input = input.subspan(*chunk_size);
    block = block.subspan(*size);
  }
  return true;
}

}  // namespace

bool try_decompress_hadoop_lz4(arrow::util::Codec& raw_codec, std::span<const uint8_t> input,
                               std::span<uint8_t> output) {
  while (!input.empty()) {
    const std::optional<size_t> block_size = take_size(input);
    if (!block_size || *block_size > output.size()) return false;
    if (!try_decompress_block(raw_codec, input, output.first(*block_size))) return false;
    output = output.subspan(*block_size);
  }
  return output.empty();
}

}  // namespace exactsplit
