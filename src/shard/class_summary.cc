#include "shard/class_summary.h"

#include <algorithm>

namespace exactsplit {
namespace {

void write_values(const UnknownValues& values, ByteWriter& writer) {
  writer.write_varint(values.get_values().size());
  for (const auto& [value, occurrences] : values.get_values()) {
    writer.write_string(value);
    writer.write_varint(occurrences.row_count);
    writer.write_varint(occurrences.first_row);
  }
}

void add_encoded_values(ByteReader& reader, UnknownValues& values) {
  for (uint64_t remaining_count = reader.read_varint(); remaining_count > 0; --remaining_count) {
    const std::string value(reader.read_string());
    values.add_value(value, {.row_count = reader.read_varint(), .first_row = reader.read_varint()});
  }
}

}  // namespace

void UnknownValues::add_value(const std::string& value, Occurrences occurrences) {
  if (values_.size() == kMaxValueCount && value > values_.rbegin()->first) return;
  Occurrences& total = values_[value];
  total.row_count += occurrences.row_count;
  total.first_row = std::min(total.first_row, occurrences.first_row);
  if (values_.size() > kMaxValueCount) values_.erase(std::prev(values_.end()));
}

Bytes ClassSummary::encode_summary() const {
  ByteWriter writer;
  for (const uint64_t count : class_counts) writer.write_varint(count);
  writer.write_varint(filtered_row_count);
  writer.write_varint(invalid_row_count);
  write_values(unknown_labels, writer);
  write_values(unknown_treatments, writer);
  writer.write_varint(invalid_amounts.row_count);
  if (invalid_amounts.row_count > 0) {
    writer.write_varint(invalid_amounts.first_row);
    writer.write_string(invalid_amounts.first_cells);
  }
  return writer.take_bytes();
}

void ClassSummary::add_encoded_summary(ByteView encoded) {
  ByteReader reader(encoded);
  for (uint64_t& count : class_counts) count += reader.read_varint();
  filtered_row_count += reader.read_varint();
  invalid_row_count += reader.read_varint();
  add_encoded_values(reader, unknown_labels);
  add_encoded_values(reader, unknown_treatments);
  if (const uint64_t row_count = reader.read_varint(); row_count > 0) {
    InvalidAmounts added{invalid_amounts.row_count + row_count, reader.read_varint(),
                         std::string(reader.read_string())};
    invalid_amounts.row_count = added.row_count;
    if (added.first_row < invalid_amounts.first_row) invalid_amounts = std::move(added);
  }
}

}  // namespace exactsplit
