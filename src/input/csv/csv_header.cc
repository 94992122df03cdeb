#include "input/csv/csv_header.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "common/range_set.h"
#include "input/cells/column_names.h"
#include "input/cells/formatted_number.h"
#include "input/cells/value_text.h"
#include "input/csv/csv_tokenizer.h"
#include "input/inventory/csv_limits.h"
#include "model/reader_rules.h"

namespace exactsplit {
namespace {

constexpr std::string_view kDetectedDelimiters = ",;\t|";
constexpr size_t kSampleRecordCount = 100;
constexpr size_t kMinSampleRecordCount = 3;  // The header and two rows.
constexpr uint64_t kMaxSampleBytes = kMinSampleRecordCount * kMaxCsvRecordBytes;

struct RecordShape {
  Range bytes;
  size_t field_count = 0;
  size_t filled_count = 0;  // Non-empty fields.
  size_t filled_width = 0;  // Fields up to the last non-empty one.
  bool has_number = false;
  bool begins_with_quote = false;
  double first_number = NAN;  // The first field, if it is a number.
};

struct SampleShape {
  std::vector<RecordShape> records;
  size_t invalid_end_offset = 0;  // After the last invalid record, or 0 if there is none.
};

struct HeaderCandidate {
  char delimiter = ',';
  RecordShape header;
  UnnamedField unnamed_field = UnnamedField::kNone;
  int score = 0;                    // Records from the header on that have its field count, minus those that do not.
  bool is_regular = false;          // The header is the first record, and all records have the same two or more fields.
  size_t row_count = 0;             // In the sample.
  bool is_ambiguous = false;        // The rows have a trailing delimiter, or else row numbers and an empty last column.
  bool has_invalid_record = false;  // Anywhere in the sample, so also in a title.

  // The lines of a quoted field are records under a wrong delimiter, and can outnumber the true records.
  [[nodiscard]] auto get_rank(uint32_t reader_version) const {
    const bool is_table = reader_rules::kCsvTableRanking.applies_to(reader_version) && is_regular && row_count > 0;
    return std::tuple(is_table && !has_invalid_record, is_table, header.field_count > 1, score, header.field_count);
  }
};

// Lowers `min_token_count` to the number of valid and invalid records, if the sample ends before enough of them.
SampleShape measure_records(std::string_view sample, char delimiter, char escape, bool is_final,
                            size_t& min_token_count) {
  SampleShape shape;
  CsvTokenizer tokenizer(sample, delimiter, escape, is_final);
  for (size_t token_count = 0; token_count < kSampleRecordCount;) {
    const size_t begin = tokenizer.get_position();
    const CsvToken token = tokenizer.read_token();
    if (token == CsvToken::kEnd) {
      min_token_count = std::min(min_token_count, token_count);
      break;
    }
    if (token == CsvToken::kBlankLine) continue;
    ++token_count;
    if (token != CsvToken::kRecord) {
      shape.invalid_end_offset = tokenizer.get_position();
      continue;
    }
    RecordShape record{{begin, tokenizer.get_position()}, tokenizer.get_field_count()};
    for (size_t index = 0; index < record.field_count; ++index) {
      const std::string text = tokenizer.get_field_text(index);
      if (text.empty()) continue;
      ++record.filled_count;
      record.filled_width = index + 1;
      record.has_number = record.has_number || std::isfinite(parse_number(text).value_or(NAN));
    }
    record.begins_with_quote = sample[begin] == '"';
    record.first_number = parse_number(tokenizer.get_field_text(0)).value_or(NAN);
    shape.records.push_back(record);
  }
  return shape;
}

// Returns the most frequent field count above 1, the larger on a tie, or else 1.
size_t find_table_width(const std::vector<RecordShape>& records) {
  std::map<size_t, size_t> frequencies;
  std::pair<size_t, size_t> best(0, 1);
  for (const RecordShape& record : records) {
    if (record.field_count > 1) best = std::max(best, std::pair(++frequencies[record.field_count], record.field_count));
  }
  return best.second;
}

// The header is the first record that spans the table. A title has another field count or, if a spreadsheet padded it,
// fills at most half of the columns and not the last.
size_t find_header_index(const std::vector<RecordShape>& records) {
  const size_t width = find_table_width(records);
  size_t filled_width = 0;
  for (const RecordShape& record : records) {
    if (record.field_count == width) filled_width = std::max(filled_width, record.filled_width);
  }
  const auto header = std::ranges::find_if(records, [&](const RecordShape& record) {
    return record.field_count == width &&
           (record.filled_width == filled_width || 2 * record.filled_count > filled_width);
  });
  const size_t index = header - records.begin();
  // Numbers directly below two or more names are data, even if the names do not span the table.
  const bool is_data = index > 0 && header->has_number && records[index - 1].filled_count > 1;
  return is_data ? index - 1 : index;
}

// A few integers are also distinct by chance, so those must be consecutive, and a single one must be 0 or 1.
bool may_be_row_numbers(std::span<const RecordShape> rows, uint32_t reader_version) {
  constexpr size_t kMinUnevenRowCount = 10;
  std::vector<double> numbers;
  for (const RecordShape& row : rows) {
    if (!(row.first_number >= 0) || row.first_number != std::floor(row.first_number)) return false;
    numbers.push_back(row.first_number);
  }
  if (reader_rules::kShuffledRowNumbers.applies_to(reader_version)) std::ranges::sort(numbers);
  for (size_t index = 1; index < numbers.size(); ++index) {
    const double step = numbers[index] - numbers[index - 1];
    if (step < 1 || (step > 1 && rows.size() < kMinUnevenRowCount)) return false;
  }
  return rows.size() > 1 || rows.front().first_number <= 1;
}

// An unquoted comma in a number or a name also adds a field, so with that delimiter only quoted row names are accepted.
void detect_unnamed_field(std::span<const RecordShape> rows, const CsvOptions& options, HeaderCandidate& candidate) {
  const RecordShape& header = candidate.header;
  const auto holds_for_all_rows = [&](auto predicate) { return std::ranges::all_of(rows, predicate); };
  if (rows.empty() || header.field_count < 2 ||
      !holds_for_all_rows([&](const RecordShape& row) { return row.field_count == header.field_count + 1; }))
    return;
  candidate.unnamed_field = options.unnamed_field;
  if (options.unnamed_field != UnnamedField::kNone) return;
  if (holds_for_all_rows([](const RecordShape& row) { return row.filled_width < row.field_count; })) {
    candidate.unnamed_field = UnnamedField::kLast;
    candidate.is_ambiguous = reader_rules::kCsvRecordChecks.applies_to(options.reader_version) &&
                             may_be_row_numbers(rows, options.reader_version);
    if (!candidate.is_ambiguous) return;
  }
  const auto is_out_of_order = [](double first, double second) { return !(first < second); };
  const bool has_row_numbers =
      rows.size() > 1 && std::ranges::adjacent_find(rows, is_out_of_order, &RecordShape::first_number) == rows.end();
  if (has_row_numbers && (candidate.delimiter != ',' || holds_for_all_rows(&RecordShape::begins_with_quote)))
    candidate.unnamed_field = UnnamedField::kFirst;
}

std::optional<HeaderCandidate> evaluate_delimiter(std::string_view sample, char delimiter, bool is_final,
                                                  const CsvOptions& options, size_t& min_token_count) {
  const auto [records, invalid_end_offset] =
      measure_records(sample, delimiter, options.syntax.escape, is_final, min_token_count);
  if (records.empty()) return std::nullopt;
  const size_t header_index = options.header_line ? 0 : find_header_index(records);
  const RecordShape& header = records[header_index];
  const std::span<const RecordShape> rows = std::span(records).subspan(header_index + 1);
  HeaderCandidate candidate{.delimiter = delimiter, .header = header, .score = 1, .row_count = rows.size()};
  detect_unnamed_field(rows, options, candidate);
  // If the header also holds another delimiter, an unnamed field is no evidence for this one.
  const bool has_other_delimiter =
      std::ranges::any_of(sample.substr(header.bytes.begin, header.bytes.size()), [&](char character) {
        return character != delimiter && kDetectedDelimiters.find(character) != std::string_view::npos;
      });
  const size_t field_count =
      header.field_count + (candidate.unnamed_field == UnnamedField::kNone || has_other_delimiter ? 0 : 1);
  for (const RecordShape& row : rows) candidate.score += row.field_count == field_count ? 1 : -1;
  candidate.is_regular = candidate.header.field_count > 1 && std::cmp_equal(candidate.score, records.size());
  if (reader_rules::kCsvTableRanking.applies_to(options.reader_version)) {
    candidate.has_invalid_record = invalid_end_offset > 0;
    if (invalid_end_offset > header.bytes.end) candidate.is_regular = false;
  }
  return candidate;
}

std::optional<HeaderCandidate> select_delimiter(std::string_view sample, bool is_final, const CsvOptions& options,
                                                size_t& min_token_count) {
  std::optional<HeaderCandidate> best;
  for (const char delimiter : options.delimiter ? std::string_view(&*options.delimiter, 1) : kDetectedDelimiters) {
    const auto candidate = evaluate_delimiter(sample, delimiter, is_final, options, min_token_count);
    if (candidate && (!best || candidate->get_rank(options.reader_version) > best->get_rank(options.reader_version)))
      best = candidate;
    if (best && best->is_regular && !best->has_invalid_record &&
        best->delimiter != options.syntax.number_format.decimal_separator)
      break;
  }
  return best;
}

// Returns the position after `line_count` lines from `position` on, whatever quotes they hold.
size_t skip_lines(std::string_view sample, size_t position, size_t line_count) {
  for (; line_count > 0; --line_count) {
    position = sample.find_first_of("\r\n", position);
    if (position == std::string_view::npos) return sample.size();
    position += sample.substr(position).starts_with("\r\n") ? 2 : 1;
  }
  return position;
}

void check_utf8(const CsvContent& content, std::string_view text) {
  if (text.find('\0') != std::string_view::npos || !is_valid_utf8(text)) {
    content.reader.throw_invalid(fmt::format(
        "the CSV header {} is not valid UTF-8 text; set input.csv.encoding, such as \"utf-16\" or \"windows-1252\"",
        quote_excerpt(text)));
  }
}

// Refuses a detected title that may be a table of the same columns, as in concatenated files: skipping it would lose
// rows.
void check_title(const CsvContent& content, const CsvLayout& layout, std::string_view title) {
  const ColumnNames names(read_csv_names(content, layout));
  for (const char delimiter : std::string(kDetectedDelimiters) + layout.dialect.delimiter) {
    CsvTokenizer tokenizer(title, delimiter, layout.dialect.syntax.escape, true);
    for (CsvToken token = tokenizer.read_token(); token != CsvToken::kEnd; token = tokenizer.read_token()) {
      size_t name_count = 0;
      for (size_t index = 0; token == CsvToken::kRecord && index < tokenizer.get_field_count(); ++index) {
        const std::string text = tokenizer.get_field_text(index);
        if (!text.empty() && !names.find_all_indices(text).empty()) ++name_count;
      }
      if (name_count > 1) {
        content.reader.throw_invalid(
            "it has two different CSV headers; save each table as a file, or set input.csv.header_line");
      }
    }
  }
}

}  // namespace

CsvHeader detect_csv_header(const CsvContent& content, const CsvOptions& options) {
  const size_t title_line_count = options.header_line.value_or(1) - 1;
  Bytes sample = content.read_bytes(0, kMinCsvBlockStride);
  // The line ends of UTF-16 would otherwise cause an error that does not name the encoding.
  if (sample.starts_with("\xFF\xFE") || sample.starts_with("\xFE\xFF")) check_utf8(content, sample.substr(0, 8));
  if (sample.size() < content.get_size() &&
      skip_lines(sample, 0, title_line_count + kSampleRecordCount) == sample.size()) {
    sample = content.read_bytes(0, kMaxCsvRecordBytes);
  }
  const size_t offset =
      skip_lines(sample, sample.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0, title_line_count);
  std::optional<HeaderCandidate> best;
  while (true) {
    const bool is_final = sample.size() == content.get_size();
    size_t token_count = kSampleRecordCount;
    best = select_delimiter(ByteView(sample).substr(offset), is_final, options, token_count);
    // A sample of 100 lines can end inside the first records, and then favor a wrong delimiter.
    const bool is_first_size = sample.size() < kMaxCsvRecordBytes;
    if (!reader_rules::kCsvTableRanking.applies_to(options.reader_version) || is_final ||
        sample.size() == kMaxSampleBytes || token_count >= (is_first_size ? kSampleRecordCount : kMinSampleRecordCount))
      break;
    sample = content.read_bytes(0, is_first_size ? kMaxCsvRecordBytes : kMaxSampleBytes);
  }
  if (!best || offset + best->header.bytes.end > kMaxCsvRecordBytes) {
    content.reader.throw_invalid(fmt::format("it has no CSV header at or after line {}, within its first {} bytes",
                                             title_line_count + 1, std::min(sample.size(), kMaxCsvRecordBytes)));
  }
  CsvLayout layout{{best->delimiter, options.syntax, best->unnamed_field, options.reader_version},
                   offset + best->header.bytes.begin,
                   best->header.bytes.size()};
  if (layout.header_offset > offset)
    check_title(content, layout, ByteView(sample).substr(offset, layout.header_offset - offset));
  if (best->is_ambiguous && best->unnamed_field == UnnamedField::kLast) throw_ambiguous_unnamed_field(content, layout);
  return {layout, best->is_ambiguous};
}

void throw_ambiguous_unnamed_field(const CsvContent& content, const CsvLayout& layout) {
  const uint64_t offset = layout.header_offset + layout.header_size;
  const Bytes rows = content.read_bytes(offset, kMinCsvBlockStride);
  content.reader.throw_invalid(
      fmt::format("at row_index=0, byte_offset={}, the CSV row {} has one field more than the header, and it may be "
                  "the first or the last; set "
                  "input.csv.unnamed_field to \"first\" if the rows begin with row numbers, or to \"last\" if they end "
                  "in a delimiter",
                  offset, quote_excerpt(ByteView(rows).substr(0, rows.find_first_of("\r\n")))));
}

std::vector<std::string> read_csv_names(const CsvContent& content, const CsvLayout& layout) {
  const Bytes header = content.read_bytes(layout.header_offset, layout.header_size);
  check_utf8(content, header);
  CsvTokenizer tokenizer(header, layout.dialect.delimiter, layout.dialect.syntax.escape, true);
  if (tokenizer.read_token() != CsvToken::kRecord)
    content.reader.throw_invalid(fmt::format("invalid CSV header {}", quote_excerpt(header)));
  std::vector<std::string> names(tokenizer.get_field_count());
  for (size_t index = 0; index < names.size(); ++index) names[index] = tokenizer.get_field_text(index);
  if (layout.dialect.unnamed_field != UnnamedField::kNone)
    names.emplace(layout.dialect.unnamed_field == UnnamedField::kFirst ? names.begin() : names.end());
  return names;
}

std::vector<ColumnDescription> describe_csv_columns(const FileReader& reader, const CsvOptions& options) {
  const CsvContent content =
      remove_footer(open_csv_content(reader, options.syntax.encoding, kMaxSampleBytes), options.footer_line_count);
  const CsvLayout layout = detect_csv_header(content, options).layout;
  std::vector<ColumnDescription> columns;
  for (std::string& name : read_csv_names(content, layout))
    columns.push_back({std::move(name), ValueType::kNumericText});
  const Bytes rows = content.read_bytes(layout.header_offset + layout.header_size, kMaxCsvBlockStride);
  CsvTokenizer tokenizer(rows, layout.dialect, rows.size() < kMaxCsvBlockStride);
  for (CsvToken token = CsvToken::kBlankLine; token == CsvToken::kRecord || token == CsvToken::kBlankLine;
       token = tokenizer.read_token()) {
    if (token != CsvToken::kRecord || tokenizer.get_field_count() != columns.size()) continue;
    for (size_t index = 0; index < columns.size(); ++index) {
      // A column with the other decimal separator is numeric too: reading it then names the option, where treating it
      // as categories would pass unnoticed.
      const std::string text = tokenizer.get_field_text(index);
      ValueType& type = columns[index].type;
      if (is_zero_padded_integer(text)) type = ValueType::kZeroPaddedText;
      if (type == ValueType::kNumericText && !parse_number(text, '.') && !parse_number(text, ',') &&
          !remove_number_formatting(text, options.syntax.number_format) &&
          !(reader_rules::kAccountingZero.applies_to(options.reader_version) &&
            is_accounting_zero(text, options.syntax.number_format)))
        type = ValueType::kText;
    }
  }
  return columns;
}

}  // namespace exactsplit
