#include <arrow/util/compression.h>
#include <gtest/gtest.h>
#include <parquet/exception.h>

#include "input/parquet/page_reader.h"
#include "unit/input/memory_file_reader.h"

namespace exactsplit {
namespace {

Bytes encode_size(size_t size) {
  Bytes bytes;
  for (const int shift : {24, 16, 8, 0}) bytes.push_back(static_cast<char>(size >> shift));
  return bytes;
}

Bytes compress_raw(ByteView content) {
  const auto codec = arrow::util::Codec::Create(arrow::Compression::LZ4).ValueOrDie();
  const auto* input = reinterpret_cast<const uint8_t*>(content.data());
  Bytes output(codec->MaxCompressedLen(content.size(), input), '\0');
  output.resize(
      codec->Compress(content.size(), input, output.size(), reinterpret_cast<uint8_t*>(output.data())).ValueOrDie());
  return output;
}

Bytes encode_block(ByteView content) {
  constexpr size_t kChunkBytes = 261'100;  // Hadoop's buffer of 256 KiB, less its allowance for expansion.
  Bytes block = encode_size(content.size());
  for (size_t offset = 0; offset < content.size(); offset += kChunkBytes) {
    const Bytes chunk = compress_raw(content.substr(offset, kChunkBytes));
    block += encode_size(chunk.size()) + chunk;
  }
  return block;
}

class HadoopLz4Test : public testing::Test {
 protected:
  HadoopLz4Test() {
    for (uint64_t index = 0; content_.size() < 1'000'000; ++index) content_ += std::to_string(index * index % 5003);
  }

  [[nodiscard]] Bytes read_page(const Bytes& stored) const {
    const MemoryFileReader file("a.parquet", stored);
    const ParquetChunk chunk{.bytes = {0, stored.size()}, .codec = 5};
    PageReader reader(file, chunk, 0, stored);
    const PageHeader header{.stored_size = static_cast<int32_t>(stored.size()),
                            .uncompressed_size = static_cast<int32_t>(content_.size())};
    const std::span<const uint8_t> values = reader.read_content(header, false).values;
    return {values.begin(), values.end()};
  }

  Bytes content_;
};

TEST_F(HadoopLz4Test, ReadsBlockOfSeveralChunks) { EXPECT_TRUE(read_page(encode_block(content_)) == content_); }

TEST_F(HadoopLz4Test, ReadsSmallLargeAndEmptyBlocks) {
  EXPECT_TRUE(read_page(encode_block(content_.substr(0, 9)) + encode_block(content_.substr(9)) + encode_block("")) ==
              content_);
}

TEST_F(HadoopLz4Test, ReadsRawLz4WithSameCodecId) { EXPECT_TRUE(read_page(compress_raw(content_)) == content_); }

TEST_F(HadoopLz4Test, RejectsStreamOfOtherSize) {
  const Bytes block = encode_block(content_);
  for (const Bytes& stored : {block.substr(0, 3), block.substr(0, 6), block.substr(0, block.size() - 1), block + "x",
                              encode_block(content_ + "x"), encode_block(content_.substr(1))}) {
    EXPECT_THROW(std::ignore = read_page(stored), parquet::ParquetException) << stored.size();
  }
}

}  // namespace
}  // namespace exactsplit
