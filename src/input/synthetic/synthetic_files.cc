#include "input/synthetic/synthetic_files.h"

#include <arrow/io/file.h>
#include <fmt/compile.h>
#include <fmt/ranges.h>
#include <parquet/api/writer.h>

#include <array>
#include <cerrno>
#include <cmath>
#include <cstring>
#include <fstream>

#include "common/error.h"

namespace exactsplit {
namespace {

constexpr uint64_t kCsvBatchRowCount = 240;

bool is_realistic(const SyntheticTable& table) { return table.get_parameters().model == SyntheticModel::kRealistic; }

parquet::schema::NodePtr create_field(const SyntheticTable& table, uint32_t column) {
  using parquet::schema::PrimitiveNode;
  const std::string& name = table.get_column_names()[column];
  const bool is_nullable = is_realistic(table) || table.has_missing_values(column);
  const auto repetition = is_nullable ? parquet::Repetition::OPTIONAL : parquet::Repetition::REQUIRED;
  switch (table.get_column_type(column)) {
    case ValueType::kText:
      return PrimitiveNode::Make(name, repetition, parquet::LogicalType::String(), parquet::Type::BYTE_ARRAY);
    case ValueType::kSigned:
      return PrimitiveNode::Make(name, repetition, parquet::Type::INT32);
    case ValueType::kBoolean:
      return PrimitiveNode::Make(name, repetition, parquet::Type::BOOLEAN);
    default:
      return PrimitiveNode::Make(name, repetition, parquet::Type::FLOAT);
  }
}

std::shared_ptr<parquet::WriterProperties> create_properties(const SyntheticTable& table) {
  parquet::WriterProperties::Builder properties;
  properties.disable_dictionary()->enable_dictionary(table.get_column_names()[table.get_treatment_column()]);
  for (uint32_t column = 0; column < table.get_parameters().feature_count; ++column) {
    if (table.get_column_type(column) == ValueType::kSigned)
      properties.enable_dictionary(table.get_column_names()[column]);
  }
  if (is_realistic(table)) return properties.compression(parquet::Compression::SNAPPY)->build();
  return properties.disable_statistics()->build();
}

std::shared_ptr<parquet::schema::GroupNode> create_schema(const SyntheticTable& table) {
  parquet::schema::NodeVector fields;
  while (fields.size() < table.get_column_names().size()) fields.push_back(create_field(table, fields.size()));
  return std::static_pointer_cast<parquet::schema::GroupNode>(
      parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, fields));
}

// Writes convert_value(value) for each of `values`, and null for NaN.
template <typename Writer, typename Converter>
void write_values(parquet::ColumnWriter& writer, std::span<const float> values, Converter convert_value) {
  constexpr size_t kBatchSize = 4096;
  std::array<typename Writer::T, kBatchSize> defined_values{};
  std::vector<int16_t> definition_levels(kBatchSize);
  while (!values.empty()) {
    const size_t count = std::min(kBatchSize, values.size());
    for (size_t index = 0, defined_count = 0; index < count; ++index) {
      definition_levels[index] = std::isnan(values[index]) ? 0 : 1;
      defined_values[defined_count] = convert_value(values[index]);
      defined_count += definition_levels[index];
    }
    static_cast<Writer&>(writer).WriteBatch(count, definition_levels.data(), nullptr, defined_values.data());
    values = values.subspan(count);
  }
}

void write_row_group(const SyntheticTable& table, RowRange rows, parquet::RowGroupWriter& row_group) {
  std::vector<float> values(rows.size());
  for (uint32_t column = 0; column < table.get_column_names().size(); ++column) {
    table.generate_column(column, rows.begin, values);
    parquet::ColumnWriter& writer = *row_group.NextColumn();
    const ValueType type = table.get_column_type(column);
    if (type == ValueType::kText) {
      write_values<parquet::ByteArrayWriter>(writer, values, [&](float index) {
        return parquet::ByteArray(std::string_view(table.get_treatment_names()[static_cast<size_t>(index)]));
      });
    } else if (type == ValueType::kBoolean) {
      write_values<parquet::BoolWriter>(writer, values, [](float value) { return value != 0; });
    } else if (type == ValueType::kSigned) {
      write_values<parquet::Int32Writer>(writer, values, [](float value) { return static_cast<int32_t>(value); });
    } else {
      write_values<parquet::FloatWriter>(writer, values, std::identity());
    }
  }
}

// `values` is column-major, with kCsvBatchRowCount values for each column.
void append_csv_row(const SyntheticTable& table, std::span<const float> values, size_t row_index,
                    fmt::memory_buffer& text) {
  for (uint32_t column = 0; column < table.get_treatment_column(); ++column) {
    const double value = values[column * kCsvBatchRowCount + row_index];
    if (!std::isnan(value)) fmt::format_to(fmt::appender(text), FMT_COMPILE("{}"), value);
    text.push_back(',');
  }
  const auto treatment = static_cast<size_t>(values[table.get_treatment_column() * kCsvBatchRowCount + row_index]);
  text.append(table.get_treatment_names()[treatment]);
  text.push_back('\n');
}

}  // namespace

void write_synthetic_parquet(const SyntheticTable& table, RowRange rows, const std::filesystem::path& path) {
  try {
    const uint64_t group_row_count = is_realistic(table) ? 500'000 : 1 << 17;
    PARQUET_ASSIGN_OR_THROW(const auto stream, arrow::io::FileOutputStream::Open(path.string()));
    const auto writer = parquet::ParquetFileWriter::Open(stream, create_schema(table), create_properties(table));
    for (uint64_t begin = rows.begin; begin < rows.end; begin += group_row_count) {
      write_row_group(table, {begin, std::min(begin + group_row_count, rows.end)}, *writer->AppendRowGroup());
    }
    writer->Close();
    PARQUET_THROW_NOT_OK(stream->Close());
  } catch (const parquet::ParquetException& error) {
    throw_internal("cannot write {}: {}", path.string(), error.what());
  }
}

void write_synthetic_csv(const SyntheticTable& table, RowRange rows, const std::filesystem::path& path) {
  const size_t column_count = table.get_column_names().size();
  std::ofstream stream(path, std::ios::binary);
  stream << fmt::format("{}\n", fmt::join(table.get_column_names(), ","));
  std::vector<float> values(column_count * kCsvBatchRowCount);
  fmt::memory_buffer text;
  for (uint64_t begin = rows.begin; begin < rows.end && stream; begin += kCsvBatchRowCount) {
    const size_t row_count = std::min(kCsvBatchRowCount, rows.end - begin);
    for (uint32_t column = 0; column < column_count; ++column) {
      table.generate_column(column, begin, std::span(values).subspan(column * kCsvBatchRowCount, row_count));
    }
    text.clear();
    for (size_t row_index = 0; row_index < row_count; ++row_index) append_csv_row(table, values, row_index, text);
    stream.write(text.data(), static_cast<std::streamsize>(text.size()));
  }
  stream.close();
  if (!stream) throw_internal("cannot write {}: {}", path.string(), std::strerror(errno));
}

}  // namespace exactsplit
