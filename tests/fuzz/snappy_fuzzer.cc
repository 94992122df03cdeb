#include <arrow/util/compression.h>
#include <hwy/targets.h>

#include <cstdlib>
#include <random>
#include <vector>

#include "common/bytes.h"
#include "input/parquet/snappy_decoder.h"

namespace exactsplit {
namespace {

arrow::util::Codec& get_reference_codec() {
  static const auto codec = *arrow::util::Codec::Create(arrow::Compression::SNAPPY);
  return *codec;
}

// Returns a block without spare capacity, so that the sanitizer detects a read past its end.
std::vector<uint8_t> compress_block(std::span<const uint8_t> content) {
  std::vector<uint8_t> block(get_reference_codec().MaxCompressedLen(content.size(), content.data()));
  const int64_t size = *get_reference_codec().Compress(content.size(), content.data(), block.size(), block.data());
  return {block.begin(), block.begin() + size};
}

// Aborts unless every SIMD target has the result of libsnappy.
void compare_with_reference(const std::vector<uint8_t>& block, size_t content_size) {
  std::vector<uint8_t> expected(content_size);
  const bool is_valid =
      get_reference_codec().Decompress(block.size(), block.data(), content_size, expected.data()).ok();
  static const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  for (const int64_t target : targets) {
    hwy::GetChosenTarget().Update(target);
    std::vector<uint8_t> content(content_size);
    if (decompress_snappy(block, content) != is_valid || (is_valid && content != expected)) std::abort();
  }
}

// Returns literals and overlapping copies of many lengths and offsets.
std::vector<uint8_t> generate_content(uint16_t seed) {
  std::minstd_rand random(seed);
  const size_t max_length = 2U << random() % 7;
  std::vector<uint8_t> content(1);
  for (const size_t size = random() % 3000; content.size() < size;) {
    for (size_t count = random() % max_length; count > 0; --count) content.push_back(random());
    const size_t offset = 1 + random() % std::min(content.size(), size_t{2} << random() % 12);
    for (size_t count = random() % (4 + max_length); count > 0; --count) content.push_back(*(content.end() - offset));
  }
  return content;
}

// Random bytes rarely form a block that is long enough for the vector loops. The input is therefore a seed, and a list
// of (16-bit position, byte) changes to the elements of a valid block.
void decode_edited_block(ByteReader reader) {
  constexpr size_t kMaxSizePrefixBytes = 2;
  const std::vector<uint8_t> content = generate_content(reader.read_fixed<uint16_t>());
  std::vector<uint8_t> block = compress_block(content);
  while (reader.get_remaining().size() >= 3) {
    const size_t position = kMaxSizePrefixBytes + reader.read_fixed<uint16_t>() % (block.size() - kMaxSizePrefixBytes);
    block[position] = reader.read_fixed<uint8_t>();
  }
  compare_with_reference(block, content.size());
}

}  // namespace
}  // namespace exactsplit

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size >= 2) exactsplit::decode_edited_block(exactsplit::ByteReader({reinterpret_cast<const char*>(data), size}));
  return 0;
}
