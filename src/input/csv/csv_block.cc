#include "input/csv/csv_block.h"

#include <algorithm>
#include <cmath>

#include "input/csv/csv_tokenizer.h"
#include "input/value_text.h"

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
  ColumnEncoder(CsvColumnRequest request, uint32_t row_count, char decimal_separator)
      : field_index_(request.field_index),
        header_{row_count, request.is_numeric ? ColumnEncoding::kFloat32 : ColumnEncoding::kText, decimal_separator} {
    request.is_numeric ? floats_.reserve(row_count) : indices_.reserve(row_count);
  }

  [[nodiscard]] bool has_invalid_number() const { return has_invalid_number_; }

  // `text` must stay valid until take_bytes.
  void append_field(const char* text, std::span<const uint32_t> field_offsets) {
    const std::string_view field(text + field_offsets[field_index_], text + field_offsets[field_index_ + 1] - 1);
    header_.encoding == ColumnEncoding::kText ? append_text(field) : append_number(field);
  }

  Bytes take_bytes() {
    ByteWriter writer;
    write_array(std::vector{header_}, writer);
    write_array(std::exchange(floats_, {}), writer);
    write_array(std::exchange(doubles_, {}), writer);
    write_array(std::exchange(indices_, {}), writer);
    if (header_.encoding == ColumnEncoding::kText) writer.write_varint(distinct_fields_.size());
    for (const std::string_view field : distinct_fields_) writer.write_string(unquote_field(field));
    return writer.take_bytes();
  }

 private:
  void append_text(std::string_view field) {
    const auto [entry, is_new] = indices_by_field_.try_emplace(field, distinct_fields_.size());
    if (is_new) distinct_fields_.push_back(field);
    indices_.push_back(entry->second);
  }

  void append_number(std::string_view field) {
    double number = 0;
    if (!parse_number_into(field, header_.decimal_separator, number) &&
        !parse_number_into(strip_quotes(field), header_.decimal_separator, number)) {
      has_invalid_number_ = true;
    }
    if (header_.encoding == ColumnEncoding::kFloat32) {
      if (!std::islessgreater(number, static_cast<float>(number))) return floats_.push_back(static_cast<float>(number));
      header_.encoding = ColumnEncoding::kFloat64;
      doubles_.reserve(header_.row_count);
      for (const float previous : std::exchange(floats_, {})) doubles_.push_back(previous);
    }
    doubles_.push_back(number);
  }

  size_t field_index_;
  ColumnHeader header_;
  bool has_invalid_number_ = false;
  // Only the array of header_.encoding is not empty.
  std::vector<float> floats_;
  std::vector<double> doubles_;
  std::vector<uint32_t> indices_;
  std::vector<std::string_view> distinct_fields_;
  std::unordered_map<std::string_view, uint32_t> indices_by_field_;
};

}  // namespace

std::vector<Bytes> parse_csv_block(const CsvContent& content, CsvDialect dialect, size_t field_count, uint64_t offset,
                                   CsvBlock block, std::vector<CsvColumnRequest> columns) {
  const Bytes text = content.read_bytes(offset, block.size_bytes);
  std::vector<ColumnEncoder> encoders;
  encoders.reserve(columns.size());
  for (const CsvColumnRequest& column : columns)
    encoders.emplace_back(column, block.row_count, dialect.decimal_separator);
  CsvTokenizer tokenizer(text, dialect.delimiter, true);
  CsvToken token = tokenizer.read_token();
  uint64_t row_count = 0;
  for (; token != CsvToken::kEnd; token = tokenizer.read_token()) {
    if (token == CsvToken::kBlankLine) continue;
    if (token != CsvToken::kRecord || tokenizer.get_field_count() != field_count) break;
    for (ColumnEncoder& encoder : encoders) encoder.append_field(text.data(), tokenizer.get_field_offsets());
    ++row_count;
  }
  if (token != CsvToken::kEnd || row_count != block.row_count) {
    content.reader.throw_invalid(
        fmt::format("the block at byte_offset={} differs from the inventory: expected {} rows of {} fields", offset,
                    block.row_count, field_count));
  }
  if (std::ranges::any_of(encoders, &ColumnEncoder::has_invalid_number)) {
    for (size_t index = 0; index < columns.size(); ++index)
      columns[index].is_numeric &= !encoders[index].has_invalid_number();
    return parse_csv_block(content, dialect, field_count, offset, block, std::move(columns));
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
