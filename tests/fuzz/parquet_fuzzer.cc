#include <cstdlib>

#include "input/cells/bin_sink.h"
#include "input/parquet/parquet_column.h"
#include "input/parquet/validity.h"
#include "unit/input/memory_file_reader.h"
#include "unit/input/parquet_encoding.h"

namespace exactsplit {
namespace {

Bytes create_valid_file() {
  return encode_parquet({{"a", parse_array(arrow::float32(), "[1, null, 2, 2]")},
                         {"b", parse_array(arrow::utf8(), R"(["1", "two", null, "1"])")},
                         {"c", parse_array(arrow::decimal128(20, 1), R"(["1.5", null, "-2.0", "0.0"])")},
                         {"d", parse_array(arrow::boolean(), "[true, false, true, true]")},
                         {"e", parse_array(arrow::int64(), "[1, null, -3, 9007199254740993]")}},
                        parquet::WriterProperties::Builder()
                            .max_rows_per_page(2)
                            ->disable_statistics()
                            ->disable_dictionary("a")
                            ->compression("c", parquet::Compression::ZSTD)
                            ->compression("e", parquet::Compression::GZIP)
                            ->build());
}

// Random bytes never form a footer, so `edits` is a list of (16-bit position, byte) changes to a valid file.
Bytes apply_edits(ByteView edits) {
  static const Bytes kValidFile = create_valid_file();
  Bytes content = kValidFile;
  for (ByteReader reader(edits); reader.get_remaining().size() >= 3;) {
    const size_t position = reader.read_fixed<uint16_t>() % content.size();
    content[position] = reader.read_fixed<char>();
  }
  return content;
}

// Aborts unless a BinSink gives the bins of a NumberSink's values.
void compare_bins(const ParquetFile& file, size_t column_index, Range rows) {
  static constexpr std::array kEdges = {-2.0, 0.0, 1.0, 1.5, 2.0};
  const NumericBinner binner(kEdges);
  const RowPredicate is_ignored = [](uint64_t /*offset*/) { return true; };
  std::vector<uint16_t> bins(rows.size());
  const BinBatchConsumer copy_bins = [&](uint64_t offset, std::span<const uint16_t> batch) {
    std::ranges::copy(batch, &bins.at(offset));
  };
  BinSink bin_sink(binner, copy_bins, {}, is_ignored);
  read_parquet_column(file, column_index, rows, bin_sink);
  std::vector<uint16_t> expected_bins(rows.size());
  const NumericConsumer bin_numbers = [&](uint64_t offset, NumericBatch batch) {
    std::visit([&](auto values) { binner.bin_values(values, std::span(expected_bins).subspan(offset)); }, batch);
  };
  NumberSink number_sink(bin_numbers, {}, is_ignored);
  read_parquet_column(file, column_index, rows, number_sink);
  if (bins != expected_bins) std::abort();
}

void read_all_columns(ByteView content) {
  const MemoryFileReader reader("a.parquet", content);
  const ParquetFooter footer = read_parquet_footer(reader);
  PageIndex page_index;
  for (size_t column_index = 0; column_index < footer.schema->types.size(); ++column_index) {
    const Range rows{column_index % 3 * footer.first_rows.back() / 3 % 10000,
                     std::min<uint64_t>(footer.first_rows.back(), 10000)};
    if (rows.empty()) continue;
    TextSink sink(rows.size());
    const auto find_pages = [&](size_t group, const ParquetChunk& chunk, Range chunk_rows) {
      const Range bytes = footer.offset_indices[group];
      return OffsetIndex(content.substr(bytes.begin, bytes.size()))
          .find_pages(chunk.bytes, footer.get_rows(group).size(), chunk_rows);
    };
    const ParquetFile file{reader, footer, page_index, {}, find_pages};
    compare_bins(file, column_index, rows);
    read_parquet_column(file, column_index, rows, sink);
    if (sink.take_column().codes.size() != rows.size()) std::abort();
  }
}

}  // namespace
}  // namespace exactsplit

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::vector<uint8_t> bitmap;
  std::ignore = exactsplit::decode_validity({data, size}, 7 * size, bitmap);
  try {
    exactsplit::read_all_columns(exactsplit::apply_edits({reinterpret_cast<const char*>(data), size}));
  } catch (const exactsplit::Error& error) {
    if (error.get_kind() != exactsplit::ErrorKind::kRefused) std::abort();
  }
  return 0;
}
