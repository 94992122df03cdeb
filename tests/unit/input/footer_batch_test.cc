#include "input/parquet/footer_batch.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/input/memory_file_reader.h"
#include "unit/input/parquet_encoding.h"

namespace exactsplit {
namespace {

Bytes encode_file(parquet::WriterProperties::Builder* builder) {
  return encode_parquet({{"a", parse_array(arrow::float64(), "[1, null, 2, 2, 7, 9]")},
                         {"b", parse_array(arrow::float64(), "[3, 4, 5, 6, 7, 8]")},
                         {"c", parse_array(arrow::list(arrow::int32()), "[[], [], [1], [], [], []]")}},
                        builder->max_rows_per_page(2)
                            ->max_row_group_length(4)
                            ->disable_dictionary("b")
                            ->compression("a", parquet::Compression::SNAPPY)
                            ->build());
}

TEST(ChunkTableTest, ReturnsRandomChunks) {
  std::mt19937_64 random(1);
  std::vector<ParquetChunk> chunks(101);
  for (ParquetChunk& chunk : chunks) {
    const uint64_t offset = random() >> (1 + random() % 63);
    chunk = {{offset, offset + (random() >> 30)},
             static_cast<uint32_t>(random()),
             static_cast<uint16_t>(random()),
             random() % 2 == 0};
  }
  const ChunkTable table(chunks);
  ASSERT_EQ(table.get_chunk_count(), chunks.size());
  for (size_t index = 0; index < chunks.size(); ++index) EXPECT_EQ(table.get_chunk(index), chunks[index]);
}

TEST(ChunkTableTest, PartialTableReturnsAllChunksAndLoadsOnceForEachRunOfColumns) {
  constexpr size_t kColumnCount = 1000;
  constexpr size_t kGroupCount = 3;
  std::vector<ParquetChunk> chunks;
  chunks.reserve(kColumnCount * kGroupCount);
  for (uint64_t index = 0; index < kColumnCount * kGroupCount; ++index) chunks.push_back({{index * 9, index * 9 + 7}});
  const ChunkTable table(chunks);
  size_t load_count = 0;
  const ChunkTable partial_table = ChunkTable::create_partial_table(table, kColumnCount, [&] {
    ++load_count;
    return ChunkTable(chunks);
  });
  EXPECT_LT(partial_table.estimate_memory_bytes(), table.estimate_memory_bytes() / 8);
  for (size_t column_index = 0; column_index < kColumnCount; ++column_index) {
    for (size_t index = column_index; index < chunks.size(); index += kColumnCount)
      EXPECT_EQ(partial_table.get_chunk(index), chunks[index]);
  }
  EXPECT_EQ(load_count, kColumnCount / 32);
  for (size_t index = 0; index < chunks.size(); index += 97) EXPECT_EQ(partial_table.get_chunk(index), chunks[index]);
}

TEST(FooterBatchTest, DecodesFootersOfTwoSchemasAndNoTruncatedOne) {
  parquet::WriterProperties::Builder builder;
  const Bytes first_file = encode_file(&builder);
  const Bytes second_file = encode_parquet({{"x", parse_array(arrow::utf8(), R"(["a"])")}});
  std::vector<ParquetFooter> footers;
  for (const Bytes& file : {first_file, first_file, second_file})
    footers.push_back(read_parquet_footer(MemoryFileReader("memory://a", file)));
  footers[1].unsupported_types = {{"a", "duration[us]"}};
  footers[1].calendar = {.has_dates = true, .is_utc = true};
  const Bytes bytes = encode_footers(footers);
  const std::vector<ParquetFooter> decoded = decode_footers(bytes).value();
  ASSERT_EQ(decoded.size(), footers.size());
  const auto list_members = [](const ParquetFooter& footer) {
    const LegacyCalendar& calendar = footer.calendar;
    return std::tuple(footer.schema->names.get_names(), footer.first_rows, footer.max_page_bytes,
                      footer.chunks.get_encoding(), footer.offset_indices, footer.checksum, footer.unsupported_types,
                      calendar.has_dates, calendar.has_timestamps, calendar.has_int96, calendar.is_utc);
  };
  for (size_t index = 0; index < footers.size(); ++index)
    EXPECT_EQ(list_members(decoded[index]), list_members(footers[index]));
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_LT(decode_footers(bytes.substr(0, size)).value_or(std::vector<ParquetFooter>()).size(), footers.size());
}

TEST(FooterBatchTest, KeepsMostBatchesWhenFirstFilesAreRemoved) {
  std::vector<std::string> uris(5000);
  for (size_t index = 0; index < uris.size(); ++index) uris[index] = fmt::format("/data/{:05}.parquet", index);
  const auto list_ends = [&](size_t first_index) {
    std::vector<size_t> ends = list_footer_batch_ends(
        uris.size() - first_index, [&](size_t index) -> std::string_view { return uris[first_index + index]; });
    for (size_t& end : ends) end += first_index;
    std::erase_if(ends, [](size_t end) { return end < 1500; });
    return ends;
  };
  EXPECT_EQ(list_ends(0).back(), uris.size());
  EXPECT_EQ(list_ends(7), list_ends(0));
}

}  // namespace
}  // namespace exactsplit
