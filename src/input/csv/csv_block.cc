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
void append_array(const ColumnHeader& header, const std::vector<Value>& values, Bytes& output) {
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(Value));
}

template <typename Value>
std::span<const Value> read_array(ByteReader& reader, size_t count) {
  return {reinterpret_cast<const Value*>(reader.read_raw(count * sizeof(Value)).data()), count};
}

}  // namespace

TokenizedCsvBlock::TokenizedCsvBlock(const CsvContent& content, CsvDialect dialect, uint64_t offset, CsvBlock block,
                                     size_t field_count)
    : text_(content.read_bytes(offset, block.size_bytes)),
      decimal_separator_(dialect.decimal_separator),
      row_count_(block.row_count),
      field_count_(field_count) {
  const size_t offset_count = row_count_ * (field_count + 1);
  offsets_.reserve(std::min(offset_count, text_.size() + row_count_ + 1));
  CsvTokenizer tokenizer(text_, dialect.delimiter, true);
  CsvToken token = tokenizer.read_token();
  for (; token != CsvToken::kEnd; token = tokenizer.read_token()) {
    if (token == CsvToken::kBlankLine) continue;
    if (token != CsvToken::kRecord || tokenizer.get_field_count() != field_count) break;
    const std::span<const uint32_t> offsets = tokenizer.get_field_offsets();
    offsets_.insert(offsets_.end(), offsets.begin(), offsets.end());
  }
  if (token != CsvToken::kEnd || offsets_.size() != offset_count) {
    content.reader.throw_invalid(
        fmt::format("the block at byte_offset={} differs from the inventory: expected {} rows of {} fields", offset,
                    row_count_, field_count));
  }
}

void TokenizedCsvBlock::encode_column(size_t field_index, bool is_numeric, Bytes& output) const {
  if (!is_numeric || !encode_numbers(field_index, output)) encode_texts(field_index, output);
  output.resize((output.size() + 7) / 8 * 8);
}

std::string_view TokenizedCsvBlock::get_field(size_t row, size_t field_index) const {
  const uint32_t* offsets = &offsets_[row * (field_count_ + 1) + field_index];
  return {text_.data() + offsets[0], offsets[1] - offsets[0] - 1};
}

bool TokenizedCsvBlock::encode_numbers(size_t field_index, Bytes& output) const {
  std::vector<double> numbers(row_count_);
  for (size_t row = 0; row < row_count_; ++row) {
    const std::string_view field = get_field(row, field_index);
    if (!parse_number_into(field, decimal_separator_, numbers[row]) &&
        !parse_number_into(strip_quotes(field), decimal_separator_, numbers[row])) {
      return false;
    }
  }
  const auto row_count = static_cast<uint32_t>(row_count_);
  if (std::ranges::any_of(numbers,
                          [](double number) { return std::islessgreater(number, static_cast<float>(number)); })) {
    append_array({row_count, ColumnEncoding::kFloat64}, numbers, output);
  } else {
    append_array({row_count, ColumnEncoding::kFloat32}, std::vector<float>(numbers.begin(), numbers.end()), output);
  }
  return true;
}

void TokenizedCsvBlock::encode_texts(size_t field_index, Bytes& output) const {
  std::vector<uint32_t> indices(row_count_);
  std::unordered_map<std::string_view, uint32_t> indices_by_field;
  std::vector<std::string_view> fields;
  for (size_t row = 0; row < row_count_; ++row) {
    const auto [entry, is_new] = indices_by_field.try_emplace(get_field(row, field_index), fields.size());
    if (is_new) fields.push_back(entry->first);
    indices[row] = entry->second;
  }
  append_array({static_cast<uint32_t>(row_count_), ColumnEncoding::kText, decimal_separator_}, indices, output);
  ByteWriter writer;
  writer.write_varint(fields.size());
  for (const std::string_view field : fields) writer.write_string(unquote_field(field));
  output += writer.take_bytes();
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
