#include "input/csv/csv_index.h"

#include <algorithm>

#include "common/hash.h"
#include "common/range_set.h"
#include "input/cells/value_text.h"
#include "input/csv/csv_header.h"
#include "input/csv/csv_tokenizer.h"
#include "input/csv/record_checks.h"
#include "input/csv/totals_row.h"
#include "input/inventory/csv_limits.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

// Small enough for the L2 cache.
constexpr uint64_t kScanWindowBytes = uint64_t{96} << 10;

// What the rows reveal about the structure of the whole file.
struct StructureEvidence {
  Range last_row;
  bool has_last_field = false;  // Whether any row has a value in its last field.
  uint64_t quoted_row_count = 0;
  uint64_t multiline_row_count = 0;
  uint64_t merged_row_count = 0;  // Those of the multiline rows that resemble merged rows.
  Range first_merged_row;

  void add_later_evidence(const StructureEvidence& later) {
    if (!later.last_row.empty()) last_row = later.last_row;
    has_last_field = has_last_field || later.has_last_field;
    quoted_row_count += later.quoted_row_count;
    multiline_row_count += later.multiline_row_count;
    merged_row_count += later.merged_row_count;
    if (first_merged_row.empty()) first_merged_row = later.first_merged_row;
  }
};

struct BlockScan {
  Range bytes;  // The valid records.
  uint64_t row_count = 0;
  uint64_t checksum_sum = 0;  // Of the rows.
  std::string error;          // Describes the record at bytes.end, if it is invalid.
  StructureEvidence evidence;
};

uint64_t compute_record_checksum(ByteView record, uint64_t offset) {
  return mix_bits(compute_checksum(record) + offset);
}

uint64_t select_block_stride(const CsvContent& content) {
  if (content.decoded) return kMaxCsvBlockStride;
  return std::clamp(content.get_size() / 64, kMinCsvBlockStride, kMaxCsvBlockStride);
}

class BlockScanner {
 public:
  BlockScanner(const CsvContent& content, const CsvDialect& dialect, uint64_t data_offset, size_t field_count,
               const HeaderMatcher& header_matcher)
      : content_(content),
        dialect_(dialect),
        data_offset_(data_offset),
        field_count_(field_count),
        header_matcher_(header_matcher) {}

  // Scans the records that begin in `bytes`. The first begins at bytes.begin.
  [[nodiscard]] BlockScan scan_block(Range bytes) {
    BlockScan scan{{bytes.begin, bytes.begin}};
    for (uint64_t window_size = kScanWindowBytes; scan.bytes.end < bytes.end && scan.error.empty();) {
      const uint64_t window_offset = scan.bytes.end;
      scan_window(read_window(window_offset, window_size), bytes.end, scan);
      if (scan.bytes.end > window_offset || !scan.error.empty()) continue;
      if (window_size == kMaxCsvRecordBytes)
        scan.error = fmt::format("has more than {} bytes, or an unclosed quote", kMaxCsvRecordBytes);
      window_size = std::min(4 * window_size, kMaxCsvRecordBytes);
    }
    return scan;
  }

  // Returns the first position in `bytes` that follows a line feed, or bytes.end. A record begins there unless the line
  // feed is inside quotes.
  [[nodiscard]] uint64_t find_line_start(Range bytes) {
    constexpr uint64_t kSearchBytes = 16384;
    for (uint64_t offset = bytes.begin; offset < bytes.end; offset += kSearchBytes) {
      const size_t position = read_window(offset - 1, kSearchBytes).find('\n');
      if (position != Bytes::npos) return offset + position;
    }
    return bytes.end;
  }

 private:
  // As CsvContent::read_bytes, but buffered, because a read of gzip or S3 content has a high fixed cost.
  ByteView read_window(uint64_t offset, uint64_t max_size) {
    if (offset < buffer_offset_ || std::min(offset + max_size, content_.get_size()) > buffer_offset_ + buffer_.size()) {
      const bool is_costly = content_.decoded || content_.reader.get_efficient_read_size() > 0;
      Bytes().swap(buffer_);  // Frees it before the next one is allocated.
      buffer_ = content_.read_bytes(offset,
                                    is_costly ? select_block_stride(content_) + kScanWindowBytes + max_size : max_size);
      buffer_offset_ = offset;
    }
    return ByteView(buffer_).substr(offset - buffer_offset_, max_size);
  }

  // Extends `scan` by the complete records of `window`, which is the content from scan.bytes.end on.
  void scan_window(ByteView window, uint64_t end_offset, BlockScan& scan) const {
    const uint64_t window_offset = scan.bytes.end;
    CsvTokenizer tokenizer(window, dialect_, window_offset + window.size() == content_.get_size());
    while (scan.bytes.end < end_offset) {
      const CsvToken token = tokenizer.read_token();
      if (token == CsvToken::kEnd) return;
      const bool is_header = token == CsvToken::kRecord &&
                             reader_rules::kCsvRecordChecks.applies_to(dialect_.reader_version) &&
                             header_matcher_.is_header(tokenizer);
      const ByteView record = window.substr(0, tokenizer.get_position()).substr(scan.bytes.end - window_offset);
      if (token == CsvToken::kRecord && !is_header && has_expected_fields(tokenizer)) {
        ++scan.row_count;
        scan.checksum_sum += compute_record_checksum(record, scan.bytes.end - data_offset_);
        add_evidence(tokenizer, {scan.bytes.end, window_offset + tokenizer.get_position()}, scan.evidence);
      } else if (token != CsvToken::kBlankLine) {
        scan.error = fmt::format("{} {}", quote_excerpt(record),
                                 is_header ? "is a second header; save each table as a file, remove that line, or set "
                                             "input.csv.concatenated to false if it is a row"
                                           : describe_error(token, tokenizer.get_field_count()));
        return;
      }
      scan.bytes.end = window_offset + tokenizer.get_position();
    }
  }

  void add_evidence(const CsvTokenizer& tokenizer, Range bytes, StructureEvidence& evidence) const {
    evidence.last_row = bytes;
    evidence.has_last_field = evidence.has_last_field || !tokenizer.get_field_text(field_count_ - 1).empty();
    evidence.quoted_row_count += tokenizer.has_quoted_field();
    if (!tokenizer.has_line_break()) return;
    ++evidence.multiline_row_count;
    if (resembles_merged_rows(tokenizer, dialect_) && evidence.merged_row_count++ == 0)
      evidence.first_merged_row = bytes;
  }

  [[nodiscard]] bool has_expected_fields(const CsvTokenizer& tokenizer) const {
    return tokenizer.get_field_count() == field_count_ &&
           (dialect_.unnamed_field != UnnamedField::kLast || tokenizer.get_field_text(field_count_ - 1).empty());
  }

  [[nodiscard]] std::string describe_error(CsvToken token, size_t field_count) const {
    if (token == CsvToken::kUnclosedQuote)
      return "has an unclosed quote; the file may be truncated, or need input.csv.escape";
    if (token == CsvToken::kTextAfterQuote)
      return R"(has text after a closing quote; a quote inside a quoted field must be doubled, or follow a backslash if input.csv.escape is "\\")";
    if (field_count == field_count_) return "has a value after the header's last column";
    return fmt::format(
        "has {} fields, expected {} {} with delimiter {}; {}, or set input.csv.delimiter or input.csv.header_line",
        field_count, dialect_.unnamed_field == UnnamedField::kNone ? "the header's" : "the first row's", field_count_,
        quote_excerpt({&dialect_.delimiter, 1}),
        field_count < field_count_
            ? "complete the row if it is truncated, set input.csv.footer_line_count if it is a footer"
            : "quote the values that contain the delimiter");
  }

  const CsvContent& content_;
  const CsvDialect& dialect_;
  uint64_t data_offset_;  // Of the first row.
  size_t field_count_;
  const HeaderMatcher& header_matcher_;
  Bytes buffer_;
  uint64_t buffer_offset_ = 0;
};

// Refuses a footer that holds a row, as the end of a file without a footer does: skipping it would lose that row.
void check_footer(const CsvContent& content, uint64_t offset, const CsvDialect& dialect, size_t field_count) {
  const Bytes footer = content.read_bytes(offset, UINT64_MAX);
  CsvTokenizer tokenizer(footer, dialect, true);
  for (CsvToken token = tokenizer.read_token(); token != CsvToken::kEnd; token = tokenizer.read_token()) {
    if (token != CsvToken::kRecord || tokenizer.get_field_count() != field_count) continue;
    // A spreadsheet pads a note or a row of totals to the table's width.
    size_t filled_count = 0;
    for (size_t index = 0; index < field_count; ++index) filled_count += !tokenizer.get_field_text(index).empty();
    if (filled_count > 1 && !is_totals_label(tokenizer.get_field_text(0))) {
      content.reader.throw_invalid(
          fmt::format("its footer {} holds a row of the table; lower input.csv.footer_line_count, or remove the footer "
                      "from the file",
                      quote_excerpt(footer)));
    }
  }
}

// In a file without quoting, every multiline record consists of merged rows. In other files, few do by chance.
void check_no_merged_rows(const CsvContent& content, const StructureEvidence& evidence, uint64_t row_count) {
  if (row_count > 1 && evidence.quoted_row_count == row_count) return;
  if (2 * evidence.merged_row_count <= evidence.multiline_row_count) return;
  const Range bytes = evidence.first_merged_row;
  content.reader.throw_invalid(fmt::format(
      R"(at byte_offset={}, the CSV row {} has a quoted field that holds whole rows; remove the stray quotes or export the file with quoting, or set input.csv.escape to "\"" if it is one field)",
      bytes.begin, quote_excerpt(content.read_bytes(bytes.begin, bytes.size()))));
}

}  // namespace

CsvIndex index_csv(const CsvContent& whole_content, const CsvOptions& options, TaskRunner& task_runner) {
  whole_content.reader.keep_fetched_bytes();
  const CsvContent content = remove_footer(whole_content, options.footer_line_count);
  const CsvHeader header = detect_csv_header(content, options);
  CsvLayout layout = header.layout;
  const std::vector<std::string> names = read_csv_names(content, layout);
  const size_t field_count = names.size();
  const HeaderMatcher header_matcher(names, content, layout, !options.may_be_concatenated);
  check_footer(whole_content, content.get_size(), layout.dialect, field_count);
  const uint64_t stride = select_block_stride(content);
  const uint64_t data_offset = layout.header_offset + layout.header_size;
  // The extra byte makes find_line_start read from a multiple of the stride, where a gzip checkpoint is.
  const auto get_block_end = [&](size_t index) { return std::min((index + 1) * stride + 1, content.get_size()); };

  std::vector<BlockScan> scans((content.get_size() + stride - 1) / stride);
  task_runner.run_parallel(scans.size(), [&](size_t index) {
    BlockScanner scanner(content, layout.dialect, data_offset, field_count, header_matcher);
    const uint64_t end = get_block_end(index);
    scans[index] =
        scanner.scan_block({index == 0 ? data_offset : scanner.find_line_start({get_block_end(index - 1), end}), end});
  });

  // A scan is valid if it begins where the previous one ended. Any other began inside quotes, and is repeated.
  BlockScanner scanner(content, layout.dialect, data_offset, field_count, header_matcher);
  StructureEvidence evidence;
  uint64_t offset = data_offset;
  uint64_t row_count = 0;
  uint64_t text_checksum = 0;
  for (size_t index = 0; index < names.size(); ++index) text_checksum += compute_record_checksum(names[index], index);
  for (size_t index = 0; index < scans.size(); ++index) {
    const BlockScan scan =
        scans[index].bytes.begin == offset ? scans[index] : scanner.scan_block({offset, get_block_end(index)});
    offset = scan.bytes.end;
    row_count += scan.row_count;
    text_checksum += scan.checksum_sum;
    if (!scan.error.empty())
      content.reader.throw_invalid(
          fmt::format("at row_index={}, byte_offset={}, the CSV row {}", row_count, offset, scan.error));
    if (!scan.bytes.empty()) layout.blocks.push_back({scan.bytes.size(), scan.row_count});
    evidence.add_later_evidence(scan.evidence);
  }
  if (!reader_rules::kCsvRecordChecks.applies_to(options.reader_version)) return {std::move(layout), text_checksum};
  if (header.is_ambiguous && !evidence.has_last_field) throw_ambiguous_unnamed_field(content, layout);
  if (!options.has_explicit_escape) check_no_merged_rows(content, evidence, row_count);
  check_no_totals_row(content, layout, evidence.last_row);
  return {std::move(layout), text_checksum};
}

}  // namespace exactsplit
