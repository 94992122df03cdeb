#include "input/parquet/parquet_column.h"

#include <parquet/exception.h>

#include <algorithm>

#include "common/canonical_json.h"
#include "input/parquet/page_reader.h"
#include "input/parquet/validity.h"
#include "input/parquet/value_decoder.h"

namespace exactsplit {
namespace {

constexpr uint64_t kUnchargedPageBytes = kMaxUnchargedScratchBytes;

// Reads of whole chunks check the index too. So before a job ends, every page before an indexed read has been checked,
// possibly by the job that cached its values.
void check_page(std::span<const PagePosition> bounds, size_t page_index, Range bytes, Range rows) {
  if (page_index + 1 < bounds.size() && bytes == Range{bounds[page_index].offset, bounds[page_index + 1].offset} &&
      rows.end == bounds[page_index + 1].first_row) {
    return;
  }
  throw parquet::ParquetException("the page index contradicts the page at offset=", bytes.begin, " with ", rows.size(),
                                  " rows; rewrite the file");
}

class ChunkReader {
 public:
  ChunkReader(const ParquetFile& file, const ParquetColumnType& type, ColumnSink& sink, LiveRowFilter* selection)
      : file_(file), is_nullable_(type.is_nullable), decoder_(create_value_decoder(type, sink, selection)) {}

  // Reads `rows` of the chunk's `row_count` rows.
  void read_chunk(const ParquetChunk& chunk, uint64_t row_count, Range rows, const std::optional<IndexedPages>& index) {
    decoder_->start_chunk();
    ByteView prefix = find_extent(chunk.bytes.begin);
    PagePosition start{chunk.bytes.begin};
    if (!index) start = file_.page_index.find_page(chunk.bytes.begin, rows.begin);
    ByteView content = prefix.substr(std::min(start.offset - chunk.bytes.begin, prefix.size()));
    bool is_dictionary_skipped = start.offset != chunk.bytes.begin;
    if (index && !index->pages.empty()) {
      start = index->bounds.front();
      is_dictionary_skipped = prefix.empty();
      if (!prefix.empty()) load_first_page(chunk, std::exchange(prefix, {}));
      content = find_extent(start.offset);
    }
    PageReader pages(file_.reader, chunk, start.offset, content);
    if (rows.size() == row_count) pages.expect_all_pages();
    size_t page_count = 0;
    for (Range page_rows{0, start.first_row}; page_rows.end < rows.end;) {
      const Range bytes = pages.get_remaining();
      if (bytes.empty())
        throw parquet::ParquetException("the pages have ", page_rows.end, " rows, expected ", row_count);
      const PageHeader header = pages.read_header();
      if (load_if_dictionary(pages, header)) continue;
      page_rows = {page_rows.end, page_rows.end + header.value_count};
      if (page_rows.end > row_count) {
        throw parquet::ParquetException("the pages have more than the row group's ", row_count, " rows");
      }
      if (index && !page_rows.empty()) {
        check_page(index->bounds, page_count++, {bytes.begin, pages.get_remaining().begin + header.stored_size},
                   page_rows);
      }
      if (file_.page_sizes != nullptr) file_.page_sizes->record_page(header.stored_size, header.value_count);
      if (!index && rows.size() < row_count) file_.page_index.record_page(chunk.bytes.begin, bytes.begin, page_rows);
      if (page_rows.end <= rows.begin || page_rows.empty()) {
        pages.skip_content(header);
        continue;
      }
      if (header.has_dictionary_indices() && std::exchange(is_dictionary_skipped, false))
        load_first_page(chunk, prefix);
      reserve_page(pages, header);
      read_page(header, pages.read_content(header, is_nullable_), get_relative_rows(rows, page_rows));
    }
  }

 private:
  [[nodiscard]] ByteView find_extent(uint64_t offset) const {
    return file_.find_extent ? file_.find_extent(offset) : "";
  }

  void load_first_page(const ParquetChunk& chunk, ByteView prefix) {
    PageReader pages(file_.reader, chunk, chunk.bytes.begin, prefix);
    load_if_dictionary(pages, pages.read_header());
  }

  bool load_if_dictionary(PageReader& pages, const PageHeader& header) {
    if (header.type != PageType::kDictionary) return false;
    reserve_page(pages, header);
    decoder_->load_dictionary(header.value_count, pages.read_content(header, false).values);
    return true;
  }

  // Charges the page and the chunk's dictionary, unless the thread's scratch memory has room for them.
  void reserve_page(PageReader& pages, const PageHeader& header) {
    // The decoder keeps a copy of the dictionary, and its converted entries.
    constexpr uint64_t kBytesPerDictionaryEntry = 16;
    const uint64_t value_count = header.value_count;
    if (header.type == PageType::kDictionary)
      dictionary_bytes_ = static_cast<uint64_t>(header.uncompressed_size) + kBytesPerDictionaryEntry * value_count;
    uint64_t size_bytes = pages.estimate_content_memory(header) + dictionary_bytes_ + value_count / 8;
    if (file_.cache == nullptr || size_bytes <= reserved_bytes_ + kUnchargedPageBytes) return;
    size_bytes -= kUnchargedPageBytes;
    // A thread must not wait while it holds memory that others wait for.
    pages.release_buffers();
    reservation_ = {};
    reservation_ = file_.cache->reserve_input_memory(
        {.size_bytes = size_bytes,
         .max_size_bytes = std::max(size_bytes, file_.footer.max_page_bytes) + 2 * dictionary_bytes_,
         .subject = "Parquet pages",
         .remedy = "write the files with smaller pages"});
    reserved_bytes_ = size_bytes;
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
  uint64_t dictionary_bytes_ = 0;
  uint64_t reserved_bytes_ = 0;
  Reservation reservation_;
  std::unique_ptr<ValueDecoder> decoder_;
  std::vector<uint8_t> validity_;
};

}  // namespace

void check_sink_accepts(const ColumnSink& sink, ValueType type, std::string_view column_name, std::string_view uri) {
  const bool accepts_temporal_type =
      sink.needs_stored_integers() || (sink.accepts_timestamps() && get_nanoseconds_per_unit(type) > 0);
  if (type != ValueType::kUnsupported && (type < ValueType::kDate || accepts_temporal_type)) return;
  throw_invalid_input(
      "cannot read file {}: column {} has an unsupported type, such as a date, a time or a list; expected numbers, "
      "booleans "
      "or text. A filter can compare dates and timestamps with a value such as \"2023-07-01\"",
      quote_text(uri), quote_text(column_name));
}

void read_parquet_column(const ParquetFile& file, size_t column_index, Range rows, ColumnSink& sink) {
  read_parquet_runs(file, column_index, file.footer.schema->types[column_index], {&rows, 1}, sink);
}

void read_parquet_runs(const ParquetFile& file, size_t column_index, const ParquetColumnType& type,
                       std::span<const Range> runs, ColumnSink& sink) {
  const FileReader& reader = file.reader;
  const ParquetFooter& footer = file.footer;
  const std::string& name = footer.schema->names.get_names()[column_index];
  const std::vector<uint64_t>& first_rows = footer.first_rows;
  const Range rows{runs.front().begin, runs.back().end};
  check_sink_accepts(sink, get_value_type(type), name, reader.get_uri());
  if (rows.end > first_rows.back())
    reader.throw_invalid(fmt::format("row_count={}, expected at least {}", first_rows.back(), rows.end));
  try {
    LiveRowFilter selection(runs);
    ChunkReader chunk_reader(file, type, sink, runs.size() > 1 ? &selection : nullptr);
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
