#include "input/parquet/parquet_column.h"

#include <parquet/exception.h>

#include <algorithm>

#include "common/canonical_json.h"
#include "input/parquet/page_reader.h"
#include "input/parquet/validity.h"
#include "input/parquet/value_decoder.h"

namespace exactsplit {
namespace {

class ChunkReader {
 public:
  ChunkReader(const ParquetFile& file, const ParquetColumnType& type, ColumnSink& sink)
      : file_(file), is_nullable_(type.is_nullable), decoder_(create_value_decoder(type, sink)) {}

  // Reads `rows` of the chunk's `row_count` rows.
  void read_chunk(const ParquetChunk& chunk, uint64_t row_count, Range rows, const std::optional<IndexedPages>& index) {
    decoder_->start_chunk();
    ByteView prefix = find_extent(chunk.bytes.begin);
    if (index && !index->pages.empty()) {
      const bool has_dictionary = !prefix.empty();
      if (has_dictionary) load_first_page(chunk, std::exchange(prefix, {}));
      PageReader pages(file_.reader, chunk, index->pages.begin, find_extent(index->pages.begin));
      // An index that contradicts the page is ignored, so that the rows do not depend on where a read begins.
      if (std::cmp_equal(pages.peek_header().value_count, index->first_page_rows.size())) {
        return read_pages(chunk, pages, {index->first_page_rows.begin, row_count}, rows, !has_dictionary, {});
      }
      decoder_->start_chunk();
    }
    const PagePosition start = file_.page_index.find_page(chunk.bytes.begin, rows.begin);
    const uint64_t skipped_size = start.offset - chunk.bytes.begin;
    PageReader pages(file_.reader, chunk, start.offset, prefix.substr(std::min(skipped_size, prefix.size())));
    read_pages(chunk, pages, {start.first_row, row_count}, rows, skipped_size > 0, prefix);
  }

 private:
  [[nodiscard]] ByteView find_extent(uint64_t offset) const {
    return file_.find_extent ? file_.find_extent(offset) : "";
  }

  // Reads `rows` among the `remaining_rows` of `pages`. `prefix` holds the chunk's first bytes, or none.
  void read_pages(const ParquetChunk& chunk, PageReader& pages, Range remaining_rows, Range rows,
                  bool is_dictionary_skipped, ByteView prefix) {
    const uint64_t row_count = remaining_rows.end;
    for (Range page_rows{0, remaining_rows.begin}; page_rows.end < rows.end;) {
      const Range bytes = pages.get_remaining();
      if (bytes.empty())
        throw parquet::ParquetException("the pages have ", page_rows.end, " rows, expected ", row_count);
      const PageHeader header = pages.read_header();
      if (load_if_dictionary(pages, header)) continue;
      page_rows = {page_rows.end, page_rows.end + header.value_count};
      if (page_rows.end > row_count) {
        throw parquet::ParquetException("the pages have more than the row group's ", row_count, " rows");
      }
      if (file_.page_sizes != nullptr) file_.page_sizes->record_page(header.stored_size, header.value_count);
      if (rows.size() < row_count) file_.page_index.record_page(chunk.bytes.begin, bytes.begin, page_rows);
      if (page_rows.end <= rows.begin || page_rows.empty()) {
        pages.skip_content(header);
        continue;
      }
      if (header.has_dictionary_indices() && std::exchange(is_dictionary_skipped, false))
        load_first_page(chunk, prefix);
      read_page(header, pages.read_content(header, is_nullable_), get_relative_rows(rows, page_rows));
    }
  }

  void load_first_page(const ParquetChunk& chunk, ByteView prefix) {
    PageReader pages(file_.reader, chunk, chunk.bytes.begin, prefix);
    load_if_dictionary(pages, pages.read_header());
  }

  bool load_if_dictionary(PageReader& pages, const PageHeader& header) {
    if (header.type != PageType::kDictionary) return false;
    decoder_->load_dictionary(header.value_count, pages.read_content(header, false).values);
    return true;
  }

  // `rows` count from the page's first row.
  void read_page(const PageHeader& header, const PageContent& content, Range rows) {
    const bool has_nulls = is_nullable_ && !begins_with_valid_run(content.definition_levels, rows.end);
    if (has_nulls && !decode_validity(content.definition_levels, rows.end, validity_)) {
      throw parquet::ParquetException("invalid definition levels");
    }
    decoder_->start_page(header, content.values);
    for (size_t row = 0; row < rows.end; row += kMaxBatchRows) {
      PageBatch batch{.row_count = std::min(kMaxBatchRows, rows.end - row)};
      batch.skipped_row_count = std::clamp(rows.begin, row, row + batch.row_count) - row;
      batch.valid_count = has_nulls ? count_valid_rows(&validity_[row / 8], batch.row_count) : batch.row_count;
      if (batch.valid_count < batch.row_count) batch.validity = &validity_[row / 8];
      decoder_->decode_batch(batch);
    }
  }

  const ParquetFile& file_;
  bool is_nullable_;
  std::unique_ptr<ValueDecoder> decoder_;
  std::vector<uint8_t> validity_;
};

}  // namespace

void read_parquet_column(const ParquetFile& file, size_t column_index, Range rows, ColumnSink& sink) {
  const FileReader& reader = file.reader;
  const ParquetFooter& footer = file.footer;
  const std::string& name = footer.schema->names.get_names()[column_index];
  const std::vector<uint64_t>& first_rows = footer.first_rows;
  const ParquetKind kind = footer.schema->types[column_index].kind;
  const bool accepts_temporal_type =
      sink.needs_stored_integers() ||
      (sink.accepts_timestamps() && get_nanoseconds_per_unit(footer.schema->types[column_index].temporal_type) > 0);
  if (kind == ParquetKind::kUnsupported || (kind == ParquetKind::kTemporal && !accepts_temporal_type)) {
    reader.throw_invalid(
        fmt::format("column {} has an unsupported type, such as a date, a time or a list; expected numbers, booleans "
                    "or text. A filter can compare dates and timestamps with a value such as \"2023-07-01\"",
                    quote_text(name)));
  }
  if (rows.end > first_rows.back())
    reader.throw_invalid(fmt::format("row_count={}, expected at least {}", first_rows.back(), rows.end));
  try {
    ChunkReader chunk_reader(file, footer.schema->types[column_index], sink);
    for (size_t group = footer.find_row_group(rows.begin); first_rows[group] < rows.end; ++group) {
      const ParquetChunk& chunk = footer.get_chunk(group, column_index);
      const Range chunk_rows = get_relative_rows(rows, footer.get_rows(group));
      chunk_reader.read_chunk(chunk, footer.get_rows(group).size(), chunk_rows,
                              file.find_pages ? file.find_pages(group, chunk, chunk_rows) : std::nullopt);
    }
  } catch (const parquet::ParquetException& error) {
    reader.throw_invalid(fmt::format("corrupt Parquet data in column {}: {}", quote_text(name), error.what()));
  }
}

}  // namespace exactsplit
