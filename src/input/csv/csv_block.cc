#include "input/csv/csv_block.h"

#include <algorithm>
#include <cmath>

#include "input/cells/formatted_number.h"
#include "input/cells/value_text.h"
#include "input/csv/csv_tokenizer.h"
#include "input/csv/plain_decimal.h"
#include "model/reader_rules.h"
#include "model/text.h"

namespace exactsplit {
namespace {

enum class ColumnEncoding : uint8_t { kFloat32, kFloat64, kText };

// Followed by `row_count` values. For kText they are indices, and precede a varint count of length-prefixed texts.
struct alignas(8) ColumnHeader {
  uint32_t row_count = 0;
  ColumnEncoding encoding = ColumnEncoding::kText;
  char decimal_separator = '.';
  uint16_t padding = 0;
};

template <typename Value>
void write_array(const std::vector<Value>& values, ByteWriter& writer) {
  writer.write_raw({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value)});
}

template <typename Value>
std::span<const Value> read_array(ByteReader& reader, size_t count) {
  return {reinterpret_cast<const Value*>(reader.read_raw(count * sizeof(Value)).data()), count};
}

class ColumnEncoder {
 public:
  // `dialect` must outlive the encoder.
  ColumnEncoder(CsvColumnRequest request, uint32_t row_count, const CsvDialect& dialect)
      : field_index_(request.field_index),
        missing_texts_(request.missing_texts),
        syntax_(dialect.syntax),
        has_thousands_points_(reader_rules::kGroupedLiterals.applies_to(dialect.reader_version) &&
                              syntax_.number_format.thousands_separator == '.'),
        reads_accounting_zero_(reader_rules::kAccountingZero.applies_to(dialect.reader_version)),
        header_{row_count, request.is_numeric ? ColumnEncoding::kFloat64 : ColumnEncoding::kText,
                syntax_.number_format.decimal_separator} {
    request.is_numeric ? numbers_.reserve(row_count) : indices_.reserve(row_count);
  }

  // Discards the appended fields. A column with an invalid number continues as text.
  void restart_column() {
    if (has_invalid_number_) header_.encoding = ColumnEncoding::kText;
    numbers_.clear();
    indices_.clear();
  }

  [[nodiscard]] bool has_invalid_number() const { return has_invalid_number_; }

  // `fields` are the first of their records. Their text must stay valid until take_bytes.
  void append_fields(CsvFields fields) {
    fields.offsets += field_index_;
    if (header_.encoding != ColumnEncoding::kText) return append_numbers(fields);
    for (size_t index = 0; index < fields.count; ++index) append_text(fields.get_field(index));
  }

  Bytes take_bytes() {
    const auto is_float32 = [](double number) { return !std::islessgreater(number, static_cast<float>(number)); };
    std::vector<float> floats;
    if (header_.encoding == ColumnEncoding::kFloat64 && std::ranges::all_of(numbers_, is_float32)) {
      header_.encoding = ColumnEncoding::kFloat32;
      floats.assign(numbers_.begin(), numbers_.end());
      numbers_.clear();
    }
    ByteWriter writer;
    write_array(std::vector{header_}, writer);
    write_array(floats, writer);
    write_array(std::exchange(numbers_, {}), writer);
    write_array(std::exchange(indices_, {}), writer);
    if (header_.encoding == ColumnEncoding::kText) writer.write_varint(distinct_fields_.size());
    for (const std::string_view field : distinct_fields_) writer.write_string(convert_to_text(field));
    return writer.take_bytes();
  }

 private:
  [[nodiscard]] std::string convert_to_text(std::string_view field) const {
    std::string text = unquote_field(field, syntax_.escape);
    if (!has_invalid_number_ || is_missing_text(field)) return text;
    // The sink knows only the decimal separator.
    return remove_formatting(text).value_or(text);
  }

  [[nodiscard]] std::optional<std::string> remove_formatting(std::string_view text) const {
    std::optional<std::string> plain_text = remove_number_formatting(text, syntax_.number_format);
    if (!plain_text && reads_accounting_zero_ && is_accounting_zero(text, syntax_.number_format)) return "0";
    return plain_text;
  }

  void append_text(std::string_view field) {
    const auto [entry, is_new] = indices_by_field_.try_emplace(field, distinct_fields_.size());
    if (is_new) distinct_fields_.push_back(field);
    indices_.push_back(entry->second);
  }

  void append_numbers(const CsvFields& fields) {
    numbers_.resize(numbers_.size() + fields.count);
    const std::span<double> numbers = std::span(numbers_).last(fields.count);
    parse_plain_decimals(fields, header_.decimal_separator, numbers);
    // With a decimal comma, a plain decimal can be a missing text that spells no missing number.
    const bool checks_all_fields = header_.decimal_separator == ',' && has_missing_text_with_comma_;
    for (size_t index = 0; index < fields.count; ++index) {
      if (checks_all_fields || std::isnan(numbers[index])) parse_other_number(fields.get_field(index), numbers[index]);
    }
  }

  [[nodiscard]] bool is_missing_text(std::string_view field) const {
    if (missing_texts_.empty()) return false;
    const std::string text = unquote_field(field, syntax_.escape);
    // Normalizing would turn "99.000", which is 99000, into "99".
    const bool is_grouped = has_thousands_points_ && remove_number_formatting(text, syntax_.number_format);
    return std::ranges::binary_search(missing_texts_,
                                      is_grouped ? std::string(trim_text(text)) : normalize_class_text(text));
  }

  void parse_other_number(std::string_view field, double& number) {
    number = NAN;
    if (is_missing_text(field)) return;
    if (parse_number_into(field, header_.decimal_separator, number)) return;
    field = strip_quotes(field);
    if (parse_number_into(field, header_.decimal_separator, number)) return;
    const std::optional<std::string> plain_text = remove_formatting(field);
    if (!plain_text || !parse_number_into(*plain_text, header_.decimal_separator, number)) has_invalid_number_ = true;
  }

  size_t field_index_;
  std::span<const std::string> missing_texts_;
  bool has_missing_text_with_comma_ =
      std::ranges::any_of(missing_texts_, [](const std::string& text) { return text.find(',') != std::string::npos; });
  const CsvSyntax& syntax_;
  bool has_thousands_points_;
  bool reads_accounting_zero_;
  ColumnHeader header_;
  bool has_invalid_number_ = false;
  std::vector<double> numbers_;
  std::vector<uint32_t> indices_;
  std::vector<std::string_view> distinct_fields_;
  std::unordered_map<std::string_view, uint32_t> indices_by_field_;
};

// Appends the records of `text` to the encoders. Returns their number, or nothing if one is invalid.
std::optional<uint64_t> encode_records(ByteView text, const CsvDialect& dialect, size_t field_count,
                                       std::span<ColumnEncoder> encoders) {
  // A batch's text and offsets stay in the CPU's cache while its columns are converted.
  constexpr size_t kBatchRowCount = 64;
  const size_t stride = field_count + 1;
  CsvTokenizer tokenizer(text, dialect, true);
  std::vector<uint32_t> offsets;
  uint64_t row_count = 0;
  const auto encode_batch = [&] {
    for (ColumnEncoder& encoder : encoders)
      encoder.append_fields({text, offsets.data(), stride, offsets.size() / stride});
    offsets.clear();
  };
  for (CsvToken token = tokenizer.read_token(); token != CsvToken::kEnd; token = tokenizer.read_token()) {
    if (token == CsvToken::kBlankLine) continue;
    if (token != CsvToken::kRecord || tokenizer.get_field_count() != field_count) return std::nullopt;
    const std::span<const uint32_t> record_offsets = tokenizer.get_field_offsets();
    offsets.insert(offsets.end(), record_offsets.begin(), record_offsets.end());
    if (++row_count % kBatchRowCount == 0) encode_batch();
  }
  if (!offsets.empty()) encode_batch();
  return row_count;
}

}  // namespace

std::vector<Bytes> parse_csv_block(const CsvContent& content, const CsvDialect& dialect, size_t field_count,
                                   uint64_t offset, CsvBlock block, const std::vector<CsvColumnRequest>& columns) {
  const Bytes text = content.read_bytes(offset, block.size_bytes);
  std::vector<ColumnEncoder> encoders;
  encoders.reserve(columns.size());
  for (const CsvColumnRequest& column : columns) encoders.emplace_back(column, block.row_count, dialect);
  if (encode_records(text, dialect, field_count, encoders) != block.row_count) {
    content.reader.throw_invalid(
        fmt::format("the block at byte_offset={} differs from the inventory: expected {} rows of {} fields", offset,
                    block.row_count, field_count));
  }
  if (std::ranges::any_of(encoders, &ColumnEncoder::has_invalid_number)) {
    std::ranges::for_each(encoders, &ColumnEncoder::restart_column);
    encode_records(text, dialect, field_count, encoders);
  }
  std::vector<Bytes> encoded_columns(columns.size());
  std::ranges::transform(encoders, encoded_columns.begin(), &ColumnEncoder::take_bytes);
  return encoded_columns;
}

void append_encoded_column(ByteView encoded, Range rows, ColumnSink& sink) {
  ByteReader reader(encoded);
  const ColumnHeader header = read_array<ColumnHeader>(reader, 1).front();
  if (header.encoding == ColumnEncoding::kFloat32) {
    sink.append_numbers(read_array<float>(reader, rows.end).subspan(rows.begin));
  } else if (header.encoding == ColumnEncoding::kFloat64) {
    sink.append_numbers(read_array<double>(reader, rows.end).subspan(rows.begin));
  } else {
    const std::span<const uint32_t> indices = read_array<uint32_t>(reader, header.row_count);
    std::vector<std::string_view> texts(reader.read_varint());
    for (std::string_view& text : texts) text = reader.read_string();
    sink.set_dictionary(texts, header.decimal_separator);
    sink.append_indices(indices.subspan(rows.begin, rows.size()));
  }
}

}  // namespace exactsplit
