#include <random>

#include "common/canonical_json.h"
#include "input/binned_read.h"
#include "input/parquet/parquet_column.h"
#include "unit/input/input_fixture.h"
#include "unit/input/memory_file_reader.h"
#include "unit/input/parquet_encoding.h"

namespace exactsplit {
namespace {

using PropertiesBuilder = parquet::WriterProperties::Builder;
constexpr auto kMissing = std::nullopt;

class ParquetTest : public InputTest {
 protected:
  // Also checks read_numeric_bins, under edges that separate all of the numbers.
  static Numbers read_numbers(const Dataset& dataset, const std::string& name, std::optional<RowRange> rows = {}) {
    const Numbers numbers = exactsplit::read_numbers(dataset, name, rows);
    std::set<double> distinct_numbers;
    for (const std::optional<double> number : numbers) {
      if (number && *number < INFINITY) distinct_numbers.insert(*number);
    }
    const std::vector<double> edges(distinct_numbers.begin(), distinct_numbers.end());
    std::vector<uint16_t> expected_bins;
    for (const std::optional<double> number : numbers)
      expected_bins.push_back(number ? std::ranges::lower_bound(edges, *number) - edges.begin() : edges.size() + 1);
    std::vector<uint16_t> bins;
    read_numeric_bins(dataset, name, rows.value_or(RowRange{0, dataset.get_row_count()}), NumericBinner(edges),
                      [&](uint64_t offset, std::span<const uint16_t> batch) {
                        EXPECT_EQ(offset, bins.size());
                        EXPECT_TRUE(!batch.empty() && batch.size() <= kMaxBatchRows);
                        bins.insert(bins.end(), batch.begin(), batch.end());
                      });
    EXPECT_EQ(bins, expected_bins);
    return numbers;
  }

  // Stores the values with and without a dictionary, and decimals as bytes and as integers.
  void check_values(const std::shared_ptr<arrow::DataType>& type, std::string_view json, const Numbers& numbers,
                    const Texts& texts) {
    SCOPED_TRACE(type->ToString());
    for (const auto& properties :
         {PropertiesBuilder().build(),
          PropertiesBuilder().disable_dictionary()->enable_store_decimal_as_integer()->build()}) {
      write_file("a.parquet", encode_parquet({{"x", parse_array(type, json)}}, properties));
      const Dataset dataset = open_dataset();
      EXPECT_EQ(read_numbers(dataset, "x"), numbers);
      EXPECT_EQ(read_texts(dataset, "x"), texts);
    }
  }

  // Writes integers below 2^15, with null rates from 0 to 1, and reads random ranges of them.
  void check_random_ranges(const std::shared_ptr<arrow::DataType>& type, PropertiesBuilder* builder) {
    SCOPED_TRACE(type->ToString());
    constexpr size_t kRowCount = 30000;
    Numbers numbers(kRowCount);
    Texts texts(kRowCount);
    std::string json;
    for (size_t row = 0; row < kRowCount; ++row) {
      json += row == 0 ? "[" : ",";
      if (random_() % 1000 < std::array<size_t, 6>{50, 0, 500, 1000, 2, 950}[row / 5000]) {
        json += "null";
        continue;
      }
      numbers[row] = random_() % (row + 1);
      texts[row] = format_number(*numbers[row]);
      json += type == arrow::utf8() ? quote_text(texts[row]) : texts[row];
    }
    write_file("a.parquet", encode_parquet({{"x", parse_array(type, json + "]")}}, builder->build()));
    const Dataset dataset = open_dataset();
    ASSERT_EQ(read_numbers(dataset, "x"), numbers);
    for (int repetition = 0; repetition < 8; ++repetition) {
      const uint64_t begin = random_() % kRowCount;
      const RowRange rows{begin, std::min(kRowCount, begin + 1 + random_() % 9000)};
      ASSERT_EQ(read_numbers(dataset, "x", rows), slice_rows(numbers, rows));
      ASSERT_EQ(read_texts(dataset, "x", rows), slice_rows(texts, rows));
    }
  }

  std::mt19937_64 random_{1};
  std::shared_ptr<arrow::Array> integers_ = parse_array(arrow::int32(), "[1, 2, 3]");
};

TEST_F(ParquetTest, ConvertsIntegersAndBooleans) {
  check_values(arrow::boolean(), "[true, null, false]", {1, kMissing, 0}, {"true", "", "false"});
  check_values(arrow::int8(), "[-128, null]", {-128, kMissing}, {"-128", ""});
  check_values(arrow::int32(), "[-16777216, 16777215]", {-16777216, 16777215}, {"-16777216", "16777215"});
  check_values(arrow::int32(), "[-16777217]", {-16777217}, {"-16777217"});
  check_values(arrow::uint32(), "[4294967295]", {4294967295.0}, {"4294967295"});
  check_values(arrow::int64(), "[9007199254740993, null, -1]", {0x1p53, kMissing, -1}, {"9007199254740993", "", "-1"});
  check_values(arrow::uint64(), "[18446744073709551615]", {0x1p64}, {"18446744073709551615"});
  check_values(arrow::null(), "[null, null]", {kMissing, kMissing}, {"", ""});
}

TEST_F(ParquetTest, ConvertsFloats) {
  for (const auto& type : {arrow::float16(), arrow::float32(), arrow::float64()}) {
    check_values(type, "[-0.0, 0.0, NaN, null, -Inf, 1.5]", {0, 0, kMissing, kMissing, -INFINITY, 1.5},
                 {"0", "0", "", "", "-Infinity", "1.5"});
  }
  check_values(arrow::float32(), "[0.1, -0.0]", {0.1F, 0}, {"0.10000000149011612", "0"});
}

TEST_F(ParquetTest, RoundsDecimalsToNearestNumberAndKeepsTheirText) {
  for (const int precision : {5, 15, 38}) {
    check_values(arrow::decimal128(precision, 2), R"(["0.07", "-1.29", "-0.01", "1.28", "0.00", null])",
                 {0.07, -1.29, -0.01, 1.28, 0, kMissing}, {"0.07", "-1.29", "-0.01", "1.28", "0", ""});
  }
  check_values(arrow::decimal128(18, 2), R"(["9007199254740993.01"])", {0x1p53 + 2}, {"9007199254740993.01"});
  check_values(arrow::decimal256(60, 30),
               R"(["-9007199254740993.000000000000000000000000000001", "0.000000000000000000000000000003"])",
               {-0x1p53 - 2, 3e-30}, {"-9007199254740993.000000000000000000000000000001", "3e-30"});
}

TEST_F(ParquetTest, ParsesAndTrimsText) {
  for (const auto& type :
       {arrow::utf8(), arrow::binary(), arrow::fixed_size_binary(4), arrow::dictionary(arrow::int8(), arrow::utf8())}) {
    check_values(type, R"([" 1.5", "1.5\t", "TRUE", "#N/A", null])", {1.5, 1.5, 1, kMissing, kMissing},
                 {"1.5", "1.5", "TRUE", "#N/A", ""});
  }
}

TEST_F(ParquetTest, ReadsRangesAcrossPagesAndRowGroups) {
  for (const auto& type : {arrow::float32(), arrow::float64(), arrow::int16(), arrow::int64(), arrow::utf8()}) {
    check_random_ranges(type,
                        PropertiesBuilder().compression(parquet::Compression::SNAPPY)->max_row_group_length(11000));
    check_random_ranges(type, PropertiesBuilder().disable_dictionary()->max_rows_per_page(777));
    check_random_ranges(type, PropertiesBuilder()
                                  .dictionary_pagesize_limit(20000)
                                  ->compression(parquet::Compression::ZSTD)
                                  ->data_page_version(parquet::ParquetDataPageVersion::V2));
  }
}

TEST_F(ParquetTest, ReadsBooleansWhoseBatchesEndInsideAByte) {
  std::minstd_rand random(1);
  Numbers expected;
  std::string json;
  for (size_t row = 0; row < 5 * kMaxBatchRows; ++row) {
    const size_t choice = random() % 3;
    expected.push_back(choice == 2 ? std::nullopt : std::optional<double>(choice));
    json += std::array{",false", ",true", ",null"}[choice];
  }
  write_file("a.parquet", encode_parquet({{"x", parse_array(arrow::boolean(), "[" + json.substr(1) + "]")}}));
  const RowRange rows{4099, expected.size()};
  EXPECT_EQ(read_numbers(open_dataset(), "x", rows), slice_rows(expected, rows));
}

TEST_F(ParquetTest, KeepsDictionaryValuesThatFloat32CannotHold) {
  write_file("a.parquet", encode_parquet({{"x", parse_array(arrow::int64(), "[1, -16777216, 2, 16777217]")},
                                          {"y", parse_array(arrow::float64(), "[0.5, -0.0, 0.5, 0.1]")}},
                                         parquet::WriterProperties::Builder().max_row_group_length(2)->build()));
  EXPECT_EQ(read_numbers(open_dataset(), "x"), (Numbers{1, -16777216, 2, 16777217}));
  EXPECT_EQ(read_numbers(open_dataset(), "y"), (Numbers{0.5, 0, 0.5, 0.1}));
}

TEST_F(ParquetTest, BinsMissingValuesOfDeclaredAndUndeclaredColumnsAsMissing) {
  const auto values = parse_array(arrow::int64(), "[1, -999, null, 0, -999]");
  write_file("a.parquet", encode_parquet({{"x", values}, {"y", values}, {"z", values}},
                                         PropertiesBuilder().disable_dictionary("y")->build()));
  for (const char* name : {"x", "y", "z"}) job_.settings.missing_values[name] = {"-999"};
  job_.settings.types["z"] = {.kind = TypeKind::kNumber};
  for (const char* name : {"x", "y", "z"})
    EXPECT_EQ(read_numbers(open_dataset(), name), (Numbers{1, kMissing, kMissing, 0, kMissing})) << name;
}

TEST_F(ParquetTest, ReadsDeltaAndByteStreamEncodings) {
  check_random_ranges(arrow::float32(),
                      PropertiesBuilder().disable_dictionary()->encoding(parquet::Encoding::BYTE_STREAM_SPLIT));
  check_random_ranges(arrow::int32(),
                      PropertiesBuilder().disable_dictionary()->encoding(parquet::Encoding::DELTA_BINARY_PACKED));
  check_random_ranges(arrow::utf8(),
                      PropertiesBuilder().disable_dictionary()->encoding(parquet::Encoding::DELTA_BYTE_ARRAY));
  check_random_ranges(arrow::utf8(),
                      PropertiesBuilder().disable_dictionary()->encoding(parquet::Encoding::DELTA_LENGTH_BYTE_ARRAY));
}

TEST_F(ParquetTest, ReadsEveryCodecWithChecksumsInBothPageVersions) {
  using Codec = parquet::Compression;
  for (const auto codec : {Codec::SNAPPY, Codec::GZIP, Codec::BROTLI, Codec::ZSTD, Codec::LZ4, Codec::LZ4_HADOOP}) {
    for (const auto version : {parquet::ParquetDataPageVersion::V1, parquet::ParquetDataPageVersion::V2}) {
      check_random_ranges(arrow::float32(), PropertiesBuilder()
                                                .compression(codec)
                                                ->data_page_version(version)
                                                ->enable_page_checksum()
                                                ->max_row_group_length(2500));
    }
  }
}

TEST(PageIndexTest, VisitsEachPageOfLargeChunkABoundedNumberOfTimes) {
  constexpr uint64_t kRowCount = 12 * PageIndex::kRowStride;
  constexpr uint64_t kPageRowCount = 1000;
  // The dictionary overflows after about half of the rows.
  const auto get_value = [](uint64_t row) { return static_cast<float>(row >> 4); };
  arrow::FloatBuilder builder;
  for (uint64_t row = 0; row < kRowCount; ++row) PARQUET_THROW_NOT_OK(builder.Append(get_value(row)));
  const Bytes content =
      encode_parquet({{"x", builder.Finish().ValueOrDie()}}, PropertiesBuilder()
                                                                 .max_rows_per_page(kPageRowCount)
                                                                 ->dictionary_pagesize_limit(kRowCount / 8)
                                                                 ->max_row_group_length(kRowCount)
                                                                 ->build());
  const MemoryFileReader reader("a.parquet", content);
  const ParquetFooter footer = read_parquet_footer(reader);
  PageIndex page_index;
  uint64_t row = 0;
  uint64_t correct_count = 0;
  const NumericConsumer check_batch = [&](uint64_t, NumericBatch batch) {
    for (const float value : std::get<0>(batch)) correct_count += value == get_value(row++) ? 1 : 0;
  };
  NumberSink sink(check_batch);
  while (row < kRowCount)
    read_parquet_column({reader, footer, page_index}, 0, {row, row + PageIndex::kRowStride}, sink);
  EXPECT_EQ(correct_count, kRowCount);
  const uint64_t partial_read_count = reader.get_read_count();
  read_parquet_column({reader, footer, page_index}, 0, {0, kRowCount}, sink);
  EXPECT_LT(partial_read_count, 2 * (reader.get_read_count() - partial_read_count));
}

class OffsetIndexTest : public InputTest {
 protected:
  static constexpr uint64_t kRowCount = 40'000;

  OffsetIndexTest() {
    arrow::FloatBuilder builder;
    for (uint64_t row = 0; row < kRowCount; ++row) {
      numbers_.emplace_back(row * 7 % 1001);
      PARQUET_THROW_NOT_OK(builder.Append(static_cast<float>(*numbers_.back())));
    }
    const auto array = builder.Finish().ValueOrDie();
    content_ = encode_parquet({{"plain", array}, {"dictionary", array}},
                              PropertiesBuilder().max_rows_per_page(4000)->disable_dictionary("plain")->build());
  }

  Numbers numbers_;
  Bytes content_;
};

TEST_F(OffsetIndexTest, LocatesOnlyThePagesOfTheRows) {
  const ParquetFooter footer = read_parquet_footer(MemoryFileReader("a.parquet", content_));
  const OffsetIndex index(ByteView(content_).substr(footer.offset_indices[0].begin, footer.offset_indices[0].size()));
  for (const size_t column_index : {0, 1}) {
    const ParquetChunk& chunk = footer.get_chunk(0, column_index);
    const IndexedPages pages = index.find_pages(chunk.bytes, kRowCount, {18'000, 24'000}).value_or(IndexedPages());
    EXPECT_EQ(pages.prefix.size(), chunk.dictionary_size);
    EXPECT_EQ(pages.pages.size(), (chunk.bytes.size() - chunk.dictionary_size) / 5);
    ASSERT_EQ(pages.bounds.size(), 3);
    EXPECT_EQ(pages.bounds.front().first_row, 16'000);
  }
}

TEST_F(OffsetIndexTest, CorruptIndexIsIgnoredOrRefusedWhereverReadsBegin) {
  const Range bytes = read_parquet_footer(MemoryFileReader("a.parquet", content_)).offset_indices[0];
  job_.input.reader_version = kReaderVersionOfRelease04;  // The last whose replays ignore the index.
  size_t refusal_count = 0;
  for (uint64_t offset = bytes.begin; offset < bytes.end; ++offset) {
    Bytes content = content_;
    content[offset] ^= 2;
    std::filesystem::remove(get_path(fmt::format("{}.parquet", offset - 1)));
    write_file(fmt::format("{}.parquet", offset), content);
    const auto is_accepted = [&](std::initializer_list<RowRange> ranges) {
      const Dataset dataset = open_dataset();
      for (const std::string name : {"plain", "dictionary"}) {
        Numbers numbers;
        try {
          for (const RowRange rows : ranges)
            std::ranges::copy(read_numbers(dataset, name, rows), std::back_inserter(numbers));
        } catch (const Error&) {
          return false;
        }
        EXPECT_EQ(numbers, numbers_) << offset;
      }
      return true;
    };
    job_.input.is_replay = true;
    ASSERT_TRUE(is_accepted({{0, 9000}, {9000, kRowCount}})) << offset;
    job_.input.is_replay = false;
    const bool is_whole_accepted = is_accepted({{0, kRowCount}});
    ASSERT_EQ(is_accepted({{0, 8000}, {8000, 24'001}, {24'001, kRowCount}}), is_whole_accepted) << offset;
    refusal_count += is_whole_accepted ? 0 : 1;
  }
  EXPECT_GT(refusal_count, 0);
}

TEST_F(ParquetTest, ReadsPageHeadersWithLongStatistics) {
  const Texts texts = {std::string(4000, 'a'), std::string(4000, 'b')};
  write_file("a.parquet",
             encode_parquet({{"x", parse_array(arrow::utf8(), fmt::format(R"(["{}", "{}"])", texts[0], texts[1]))}},
                            PropertiesBuilder().disable_write_page_index()->build()));
  EXPECT_EQ(read_texts(open_dataset(), "x"), texts);
}

TEST_F(ParquetTest, MatchesColumnsByNameAcrossFilesAndFormats) {
  write_file("a.parquet", encode_parquet({{"y", integers_}, {"x", parse_array(arrow::float64(), "[0.1, 0.2, 0.3]")}}));
  write_file("b.csv", "x,y\n4,5\n");
  write_file("c.parquet", encode_parquet({{"x", integers_->Slice(0, 0)}}));
  write_file("d.parquet", encode_parquet({{"x", integers_}}));
  const Dataset dataset = open_dataset();
  EXPECT_EQ(read_numbers(dataset, "x", RowRange{2, 6}), (Numbers{0.3, 4, 1, 2}));
  EXPECT_EQ(dataset.list_files({3, 5}), (Texts{get_path("b.csv"), get_path("d.parquet")}));
  EXPECT_EQ(dataset.locate_row(5).uri, get_path("d.parquet"));
  EXPECT_EQ(dataset.locate_row(5).row_index, 1);
  EXPECT_EQ(read_numbers(dataset, "y", RowRange{0, 1}), Numbers{1});
  EXPECT_THAT([&] { read_numbers(dataset, "y"); }, is_refused(R"(d.parquet": column "y" is missing)"));
  job_.input.reader_version = kReaderVersionOfRelease05;
  EXPECT_THAT([&] { read_numbers(open_dataset(), "y", RowRange{0, 1}); },
              is_refused(R"(c.parquet": column "y" is missing)"));
}

TEST_F(ParquetTest, RefusesOnlyUsedColumnsThatAreDuplicateOrUnsupported) {
  const auto pair_type =
      arrow::struct_({arrow::field("x", arrow::int32()), arrow::field("z", arrow::list(arrow::int32()))});
  write_file("a.parquet", encode_parquet({{"pair", parse_array(pair_type, "[[7, [1, 2]], [8, []], null]")},
                                          {"day", parse_array(arrow::date32(), "[1, 2, 3]")},
                                          {"y", integers_},
                                          {"x", integers_},
                                          {"y", parse_array(arrow::utf8(), R"(["a", "b", "c"])")}}));
  const Dataset dataset = open_dataset();
  EXPECT_EQ(read_numbers(dataset, "x"), (Numbers{1, 2, 3}));
  EXPECT_THAT([&] { read_numbers(dataset, "y"); }, is_refused(R"(duplicate column "y")"));
  EXPECT_THAT([&] { read_numbers(dataset, "day"); }, is_refused(R"(column "day" has an unsupported type)"));
  EXPECT_THAT([&] { read_texts(dataset, "z"); }, is_refused(R"(column "z" is missing)"));
  const std::vector<ColumnDescription> expected = {{"pair", ValueType::kUnsupported},
                                                   {"day", ValueType::kDate},
                                                   {"y", ValueType::kSigned},
                                                   {"x", ValueType::kSigned},
                                                   {"y", ValueType::kText}};
  const std::string path = get_path("a.parquet");
  EXPECT_EQ(describe_columns(path, {}, open_file(path, fetch_file_status(path, {}), {}).get()), expected);
}

TEST_F(ParquetTest, NamesFileRowAndValueOfTextInNumericColumn) {
  write_file("a.parquet", encode_parquet({{"x", integers_}}));
  write_file("b.parquet", encode_parquet({{"x", parse_array(arrow::utf8(), R"([null, "high", "2"])")}}));
  const Dataset dataset = open_dataset();
  EXPECT_THAT([&] { read_numbers(dataset, "x", RowRange{1, 6}); },
              is_refused(R"(b.parquet", row_index=1: value "high" is not a number)"));
  EXPECT_EQ(read_numbers(dataset, "x", RowRange{5, 6}), Numbers{2});
}

TEST_F(ParquetTest, RefusesTruncatedFileByName) {
  const Bytes content = encode_parquet({{"x", integers_}});
  for (const size_t size : {size_t{0}, size_t{4}, content.size() / 2, content.size() - 1}) {
    write_file("a.parquet", content.substr(0, size));
    EXPECT_THAT([&] { pin_input(); }, is_refused(R"(a.parquet": it has no Parquet footer: it is truncated)"));
  }
}

TEST_F(ParquetTest, RefusesPageWithWrongChecksum) {
  Bytes content = encode_parquet({{"x", parse_array(arrow::utf8(), R"(["approved"])")}},
                                 PropertiesBuilder().enable_page_checksum()->build());
  content[content.find("approved")] = 'A';
  write_file("a.parquet", content);
  EXPECT_THAT([&] { read_texts(open_dataset(), "x"); },
              is_refused(R"(a.parquet": corrupt Parquet data in column "x")"));
}

}  // namespace
}  // namespace exactsplit
