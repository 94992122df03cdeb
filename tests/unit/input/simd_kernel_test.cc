#include <gmock/gmock.h>
#include <gmpxx.h>
#include <parquet/exception.h>

#include <numeric>

#include "input/cells/decimal.h"
#include "input/cells/integer_conversion.h"
#include "input/cells/value_text.h"
#include "input/csv/delimiter_search.h"
#include "input/parquet/hybrid_runs.h"
#include "input/parquet/validity.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(InputKernelTest);

template <typename Value>
void check_expansion(const std::vector<uint8_t>& bitmap, size_t row_count) {
  std::vector<Value> dense(row_count + kExpansionPadding);
  std::iota(dense.begin(), dense.end(), 1);
  std::vector<Value> expected(row_count, 999);
  size_t valid_count = 0;
  for (size_t row = 0; row < row_count; ++row) {
    if ((bitmap[row / 8] >> (row % 8) & 1) != 0) expected[row] = dense[valid_count++];
  }
  EXPECT_EQ(count_valid_rows(bitmap.data(), row_count), valid_count);
  std::vector<Value> buffer(dense.size());
  const std::span output(buffer.data(), row_count);
  expand_values(dense.data(), bitmap.data(), Value{999}, output);
  EXPECT_TRUE(std::ranges::equal(output, expected)) << row_count;
  expand_values(dense.data(), nullptr, Value{999}, output);
  EXPECT_TRUE(std::ranges::equal(output, std::span(dense).first(row_count))) << row_count;
}

TEST_P(InputKernelTest, ExpandsValuesToTheSetBits) {
  for (size_t row_count = 0; row_count < 200; ++row_count) {
    std::vector<uint8_t> bitmap(row_count / 8 + kExpansionPadding);
    for (uint8_t& byte : bitmap) byte = random_();
    check_expansion<float>(bitmap, row_count);
    check_expansion<double>(bitmap, row_count);
    check_expansion<uint32_t>(bitmap, row_count);
    check_expansion<uint16_t>(bitmap, row_count);
  }
}

TEST_P(InputKernelTest, FindsOnlyTheDelimitersOfTheLine) {
  for (size_t size = 1; size < 400; ++size) {
    std::string text(size, 'x');
    for (char& character : text) character = random_() % (1 + size % 7) == 0 ? ';' : 'x';
    const size_t begin = random_() % size;
    const Range line{begin, size % 2 == 0 ? size : begin + random_() % (size - begin)};
    std::vector<uint32_t> expected;
    for (size_t position = line.begin; position < line.end; ++position) {
      if (text[position] == ';') expected.push_back(position + 1);
    }
    std::vector<uint32_t> starts(expected.size() + kDelimiterSearchPadding);
    starts.resize(find_field_starts(text, line, ';', starts.data()));
    EXPECT_EQ(starts, expected);
  }
}

TEST_P(InputKernelTest, UnpacksIndicesOfEveryWidth) {
  for (size_t bit_width = 0; bit_width <= 32; ++bit_width) {
    std::vector<uint32_t> expected(1 + random_() % 100);
    std::vector<uint8_t> packed((expected.size() * bit_width + 7) / 8 + kIndexPadding * sizeof(uint32_t));
    for (uint8_t& byte : packed) byte = random_();
    for (size_t bit = 0; bit < expected.size() * bit_width; ++bit) {
      expected[bit / bit_width] |= (packed[bit / 8] >> bit % 8 & 1U) << bit % bit_width;
    }
    std::vector<uint32_t> indices(expected.size() + kIndexPadding);
    unpack_indices(packed.data(), bit_width, {indices.data(), expected.size()});
    indices.resize(expected.size());
    EXPECT_EQ(indices, expected) << bit_width;
    EXPECT_EQ(find_max_index(indices), std::ranges::max(expected));
  }
}

TEST_P(InputKernelTest, LooksUpPrefixOfIndicesInSmallDictionary) {
  for (std::vector<float> dictionary = {0.5}; dictionary.size() < 40; dictionary.push_back(dictionary.back() + 1)) {
    std::vector<uint32_t> indices(101);
    for (uint32_t& index : indices) index = random_() % dictionary.size();
    std::vector<float> values(indices.size());
    const size_t count = look_up_in_registers(dictionary, indices, values.data());
    EXPECT_TRUE(dictionary.size() > 2 || count + kIndexPadding > indices.size());
    for (size_t position = 0; position < count; ++position) ASSERT_EQ(values[position], dictionary[indices[position]]);
  }
}

TEST_P(InputKernelTest, LooksUpPrefixOfIndicesInSmallDictionaryOfBins) {
  for (std::vector<uint16_t> dictionary = {65535}; dictionary.size() < 70; dictionary.push_back(random_())) {
    std::vector<uint32_t> indices(101);
    for (uint32_t& index : indices) index = random_() % dictionary.size();
    std::vector<uint16_t> bins(indices.size());
    const size_t count = look_up_in_registers(dictionary, indices, bins.data());
    EXPECT_TRUE(dictionary.size() > 2 || count > indices.size() / 2);
    for (size_t position = 0; position < count; ++position) ASSERT_EQ(bins[position], dictionary[indices[position]]);
  }
}

TEST_P(InputKernelTest, RoundsIntegersOfEveryWidthToNearest) {
  for (int bit_width = 0; bit_width < 64; ++bit_width) {
    std::vector<int64_t> values(1 + random_() % 100);
    for (int64_t& value : values)
      value = static_cast<int64_t>(uint64_t{random_()} << 32 ^ random_()) >> (63 - bit_width);
    values[random_() % values.size()] = INT64_MIN >> (63 - bit_width);
    ASSERT_EQ(find_magnitude_bit_width<int64_t>(values), bit_width);
    std::vector<double> numbers(values.size());
    convert_to_doubles<int64_t>(values, 1, numbers.data());
    EXPECT_EQ(numbers, std::vector<double>(values.begin(), values.end())) << bit_width;
    if (bit_width > 24) continue;
    std::vector<float> floats(values.size());
    convert_to_floats<int64_t>(values, floats.data());
    EXPECT_EQ(floats, std::vector<float>(values.begin(), values.end())) << bit_width;
  }
}

TEST_P(InputKernelTest, ConvertsDecimalsOfEveryLengthAsTheirDigitsParse) {
  for (size_t size = 1; size <= 32; ++size) {
    const auto scale = static_cast<int32_t>(random_() % 26);
    const size_t max_used_size = size % 2 == 0 ? size : std::min<size_t>(size, 6);
    std::vector<std::string> encodings(300);
    std::vector<double> expected;
    for (std::string& bytes : encodings) {
      bytes.assign(size - 1 - random_() % max_used_size, random_() % 2 == 0 ? '\0' : '\xFF');
      while (bytes.size() < size) bytes.push_back(static_cast<char>(random_()));
      mpz_class integer = static_cast<int8_t>(bytes.front());
      for (const char byte : bytes.substr(1)) integer = integer * 256 + static_cast<uint8_t>(byte);
      expected.push_back(parse_number(integer.get_str() + "e-" + std::to_string(scale)).value());
    }
    std::vector<double> numbers(encodings.size());
    convert_decimals(std::vector<std::string_view>(encodings.begin(), encodings.end()), scale, numbers.data());
    EXPECT_EQ(numbers, expected) << size;
  }
}

TEST(IndexDecoderTest, RejectsOnlyUsedIndicesOutsideTheDictionary) {
  const std::vector<uint8_t> encoded = {4, 2 << 1, 2, 1 << 1 | 1, 0x10, 0xFF, 0xFF, 0xFF};
  IndexDecoder decoder;
  decoder.start_page(encoded, 3);
  EXPECT_THAT(decoder.decode_indices(3), testing::ElementsAre(2, 2, 0));
  EXPECT_THAT(decoder.decode_indices(1), testing::ElementsAre(1));
  EXPECT_THROW(decoder.decode_indices(1), parquet::ParquetException);
  decoder.start_page(encoded, 16);
  EXPECT_THROW(decoder.decode_indices(11), parquet::ParquetException);
}

TEST(ValidityTest, RejectsInvalidRuns) {
  std::vector<uint8_t> bitmap;
  const std::vector<std::vector<uint8_t>> encodings = {
      {}, {0, 1}, {30, 1}, {32}, {5, 0xFF}, {32, 2, 0, 0, 0, 0, 0, 0}, {0x80, 0x80, 0x80, 0x80, 0x80, 1, 1}};
  for (const std::vector<uint8_t>& encoded : encodings) EXPECT_FALSE(decode_validity(encoded, 16, bitmap));
  EXPECT_TRUE(decode_validity(std::vector<uint8_t>{32, 1}, 16, bitmap));
}

}  // namespace
}  // namespace exactsplit
