#include "input/parquet/snappy_decoder.h"

#include <arrow/util/compression.h>

#include <optional>
#include <random>

#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

using ByteVector = std::vector<uint8_t>;

class SnappyDecoderTest : public SimdTargetTest {
 protected:
  // Random bytes alternate with repetitions, which may overlap their source.
  ByteVector generate_content() {
    const size_t size = 1 + random_() % (2 << random_() % 14);
    const size_t max_literal_size = 2 << random_() % 9;
    const size_t max_copy_size = 8 << random_() % 5;
    ByteVector content = {1};
    while (content.size() < size) {
      for (size_t count = random_() % max_literal_size; count > 0; --count) content.push_back(random_());
      const size_t offset = 1 + random_() % std::min<size_t>(content.size(), 2 << random_() % 13);
      for (size_t count = random_() % max_copy_size; count > 0; --count)
        content.push_back(content[content.size() - offset]);
    }
    return content;
  }

  // The result has no spare capacity, so AddressSanitizer sees any read past its end.
  ByteVector compress_content(const ByteVector& content) {
    ByteVector block(codec_->MaxCompressedLen(content.size(), content.data()));
    return {block.begin(),
            block.begin() + *codec_->Compress(content.size(), content.data(), block.size(), block.data())};
  }

  std::optional<ByteVector> decompress_with_library(const ByteVector& block, size_t size) {
    ByteVector output(size);
    const int64_t result = codec_->Decompress(block.size(), block.data(), size, output.data()).ValueOr(-1);
    return std::cmp_equal(result, size) ? std::optional(output) : std::nullopt;
  }

  static std::optional<ByteVector> decompress_block(const ByteVector& block, size_t size) {
    ByteVector output(size);
    return decompress_snappy(block, output) ? std::optional(output) : std::nullopt;
  }

  std::unique_ptr<arrow::util::Codec> codec_ = *arrow::util::Codec::Create(arrow::Compression::SNAPPY);
};

INSTANTIATE_TEST_SUITE_P(, SnappyDecoderTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         SimdTargetTest::get_target_name);

TEST_P(SnappyDecoderTest, AgreesWithTheLibraryOnValidAndCorruptBlocks) {
  for (int iteration = 0; iteration < 1000; ++iteration) {
    const ByteVector content = generate_content();
    const ByteVector block = compress_content(content);
    ASSERT_EQ(decompress_block(block, content.size()), content) << iteration;
    ASSERT_FALSE(decompress_block(block, content.size() + 1)) << iteration;
    ASSERT_FALSE(decompress_block({block.begin(), block.begin() + random_() % block.size()}, content.size()))
        << iteration;
    for (int mutation = 0; mutation < 8; ++mutation) {
      ByteVector corrupt = block;
      corrupt[random_() % block.size()] = random_();
      ASSERT_EQ(decompress_block(corrupt, content.size()), decompress_with_library(corrupt, content.size()))
          << iteration;
    }
  }
}

TEST_P(SnappyDecoderTest, DecodesFourByteOffsetsWhichTheLibraryDoesNotWrite) {
  ByteVector block = {0x80 | 203 % 128, 203 / 128, 2 << 2, 'a', 'b', 'c'};
  for (int index = 0; index < 100; ++index) block.insert(block.end(), {1 << 2 | 3, 3, 0, 0, 0});
  ASSERT_TRUE(decompress_block(block, 203));
  EXPECT_EQ(decompress_block(block, 203), decompress_with_library(block, 203));
}

}  // namespace
}  // namespace exactsplit
