#include "input/parquet/parquet_column.h"

#include <parquet/column_reader.h>

#include <algorithm>

#include "common/canonical_json.h"
#include "input/parquet/chunk_stream.h"
#include "input/parquet/validity.h"
#include "input/parquet/value_decoder.h"

namespace exactsplit {
namespace {

using ByteSpan = std::span<const uint8_t>;

ByteSpan take_prefix(ByteSpan& bytes, size_t size) {
  if (size > bytes.size())
    throw parquet::ParquetException("the levels have ", size, " bytes, but the page has ", bytes.size());
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

// Removes the levels from the front of `bytes`, the content of `page`, and returns the definition levels.
ByteSpan take_definition_levels(const parquet::DataPage& page, bool is_nullable, ByteSpan& bytes) {
  if (page.type() == parquet::PageType::DATA_PAGE_V2) {
    const auto& header = static_cast<const parquet::DataPageV2&>(page);
    take_prefix(bytes, header.repetition_levels_byte_length());
    return take_prefix(bytes, header.definition_levels_byte_length());
  }
  if (!is_nullable) return {};
  if (static_cast<const parquet::DataPageV1&>(page).definition_level_encoding() != parquet::Encoding::RLE) {
    throw parquet::ParquetException("the encoding of the definition levels is not RLE");
  }
  uint32_t size = 0;
  std::memcpy(&size, take_prefix(bytes, sizeof(size)).data(), sizeof(size));
  return take_prefix(bytes, size);
}

parquet::ColumnDescriptor create_descriptor(const ParquetColumnType& type) {
  return {parquet::schema::PrimitiveNode::Make("", parquet::Repetition::REQUIRED,
                                               static_cast<parquet::Type::type>(type.physical_type),
                                               parquet::ConvertedType::NONE, type.fixed_length),
          0, 0};
}

class ChunkReader {
 public:
  ChunkReader(const FileReader& reader, const ParquetColumnType& type, ColumnSink& sink)
      : reader_(reader),
        is_nullable_(type.is_nullable),
        descriptor_(create_descriptor(type)),
        decoder_(create_value_decoder(type, descriptor_, sink)) {
    properties_.set_page_checksum_verification(true);
  }

  // Reads those of `rows` that are among the chunk's `chunk_rows`.
  void read_chunk(const ParquetChunk& chunk, ByteView content, Range chunk_rows, Range rows) {
    const auto stream = std::make_shared<ChunkStream>(reader_, chunk.bytes, content);
    const auto pages =
        parquet::PageReader::Open(stream, chunk_rows.size(), static_cast<parquet::Compression::type>(chunk.codec),
                                  properties_, descriptor_, chunk.is_always_compressed);
    Range page_rows{chunk_rows.begin, chunk_rows.begin};
    pages->set_data_page_filter([&](const parquet::DataPageStats& statistics) {
      page_rows = {page_rows.end, page_rows.end + statistics.num_values};
      if (page_rows.end > chunk_rows.end)
        throw parquet::ParquetException("the pages have more than the row group's ", chunk_rows.size(), " rows");
      if (page_rows.end > rows.begin && !page_rows.empty()) return false;
      stream->skip_next_read();
      return true;
    });
    decoder_->start_chunk();
    while (page_rows.end < std::min(rows.end, chunk_rows.end)) {
      const std::shared_ptr<parquet::Page> page = pages->NextPage();
      if (!page)
        throw parquet::ParquetException("the pages have ", page_rows.end - chunk_rows.begin, " rows, expected ",
                                        chunk_rows.size());
      if (page->type() == parquet::PageType::DICTIONARY_PAGE) {
        decoder_->load_dictionary(static_cast<const parquet::DictionaryPage&>(*page));
      } else {
        read_page(static_cast<const parquet::DataPage&>(*page),
                  {std::max(rows.begin, page_rows.begin) - page_rows.begin,
                   std::min(rows.end, page_rows.end) - page_rows.begin});
      }
    }
  }

 private:
  // `rows` count from the page's first row.
  void read_page(const parquet::DataPage& page, Range rows) {
    ByteSpan bytes(page.data(), page.size());
    const ByteSpan levels = take_definition_levels(page, is_nullable_, bytes);
    if (is_nullable_ && !decode_validity(levels, rows.end, validity_))
      throw parquet::ParquetException("invalid definition levels");
    decoder_->start_page(page, bytes);
    for (size_t row = 0; row < rows.end; row += kMaxBatchRows) {
      PageBatch batch{.row_count = std::min(kMaxBatchRows, rows.end - row)};
      batch.skipped_row_count = std::clamp(rows.begin, row, row + batch.row_count) - row;
      batch.valid_count = is_nullable_ ? count_valid_rows(&validity_[row / 8], batch.row_count) : batch.row_count;
      if (batch.valid_count < batch.row_count) batch.validity = &validity_[row / 8];
      decoder_->decode_batch(batch);
    }
  }

  const FileReader& reader_;
  bool is_nullable_;
  parquet::ReaderProperties properties_;
  parquet::ColumnDescriptor descriptor_;
  std::unique_ptr<ValueDecoder> decoder_;
  std::vector<uint8_t> validity_;
};

}  // namespace

void read_parquet_column(const FileReader& reader, const ParquetFooter& footer, size_t column_index, Range rows,
                         ColumnSink& sink, const ChunkLookup& find_chunk) {
  const std::string& name = footer.names.get_names()[column_index];
  const std::vector<uint64_t>& first_rows = footer.first_rows;
  const ParquetKind kind = footer.types[column_index].kind;
  if (kind == ParquetKind::kUnsupported || (kind == ParquetKind::kTemporal && !sink.accepts_temporal_values())) {
    reader.throw_invalid(fmt::format(
        "column {} has an unsupported type, such as a date, a time or a list; expected numbers, booleans or text",
        quote_text(name)));
  }
  if (rows.end > first_rows.back())
    reader.throw_invalid(fmt::format("row_count={}, expected at least {}", first_rows.back(), rows.end));
  try {
    ChunkReader chunk_reader(reader, footer.types[column_index], sink);
    for (size_t group = footer.find_row_group(rows.begin); first_rows[group] < rows.end; ++group) {
      const ParquetChunk& chunk = footer.get_chunk(group, column_index);
      chunk_reader.read_chunk(chunk, find_chunk ? find_chunk(chunk.bytes) : ByteView(),
                              {first_rows[group], first_rows[group + 1]}, rows);
    }
  } catch (const parquet::ParquetException& error) {
    reader.throw_invalid(fmt::format("corrupt Parquet data in column {}: {}", quote_text(name), error.what()));
  }
}

}  // namespace exactsplit
