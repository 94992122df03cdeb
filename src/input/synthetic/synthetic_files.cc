#include "input/synthetic/synthetic_files.h"

#include <arrow/io/file.h>
#include <fmt/compile.h>
#include <fmt/ranges.h>
#include <parquet/api/writer.h>

#include <cerrno>
#include <cmath>
#include <cstring>
#include <fstream>

#include "common/error.h"

namespace exactsplit {
namespace {

constexpr uint64_t kRowGroupRowCount = 1 << 17;
constexpr uint64_t kCsvBatchRowCount = 240;

std::shared_ptr<parquet::schema::GroupNode> create_schema(const SyntheticLoans& loans) {
  using parquet::Repetition;
  using parquet::schema::PrimitiveNode;
  const std::vector<std::string>& names = loans.get_column_names();
  parquet::schema::NodeVector fields;
  for (uint32_t column = 0; column < loans.get_label_column(); ++column) {
    const auto repetition = loans.has_missing_values(column) ? Repetition::OPTIONAL : Repetition::REQUIRED;
    fields.push_back(PrimitiveNode::Make(names[column], repetition, parquet::Type::FLOAT));
  }
  fields.push_back(PrimitiveNode::Make(names[loans.get_label_column()], Repetition::REQUIRED, parquet::Type::INT32));
  fields.push_back(PrimitiveNode::Make(names[loans.get_treatment_column()], Repetition::REQUIRED,
                                       parquet::LogicalType::String(), parquet::Type::BYTE_ARRAY));
  return std::static_pointer_cast<parquet::schema::GroupNode>(
      parquet::schema::GroupNode::Make("schema", Repetition::REQUIRED, fields));
}

// Writes convert_value(value) for each of `values`, and null for NaN.
template <typename Writer, typename Converter>
void write_values(parquet::ColumnWriter& writer, std::span<const float> values, Converter convert_value) {
  constexpr size_t kBatchSize = 4096;
  std::vector<typename Writer::T> defined_values(kBatchSize);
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

void write_row_group(const SyntheticLoans& loans, RowRange rows, parquet::RowGroupWriter& row_group) {
  std::vector<float> values(rows.size());
  for (uint32_t column = 0; column < loans.get_column_names().size(); ++column) {
    loans.generate_column(column, rows.begin, values);
    parquet::ColumnWriter& writer = *row_group.NextColumn();
    if (column == loans.get_treatment_column()) {
      write_values<parquet::ByteArrayWriter>(writer, values, [&](float index) {
        return parquet::ByteArray(std::string_view(loans.get_treatment_names()[static_cast<size_t>(index)]));
      });
    } else if (column == loans.get_label_column()) {
      write_values<parquet::Int32Writer>(writer, values, [](float label) { return static_cast<int32_t>(label); });
    } else {
      write_values<parquet::FloatWriter>(writer, values, std::identity());
    }
  }
}

// `values` is column-major, with kCsvBatchRowCount values for each column.
void append_csv_row(const SyntheticLoans& loans, std::span<const float> values, size_t row_index,
                    fmt::memory_buffer& text) {
  for (uint32_t column = 0; column < loans.get_treatment_column(); ++column) {
    const double value = values[column * kCsvBatchRowCount + row_index];
    if (!std::isnan(value)) fmt::format_to(fmt::appender(text), FMT_COMPILE("{}"), value);
    text.push_back(',');
  }
  const auto treatment = static_cast<size_t>(values[loans.get_treatment_column() * kCsvBatchRowCount + row_index]);
  text.append(loans.get_treatment_names()[treatment]);
  text.push_back('\n');
}

}  // namespace

void write_synthetic_parquet(const SyntheticLoans& loans, RowRange rows, const std::filesystem::path& path) {
  try {
    parquet::WriterProperties::Builder properties;
    properties.disable_dictionary()->enable_dictionary(loans.get_column_names()[loans.get_treatment_column()]);
    properties.disable_statistics();
    PARQUET_ASSIGN_OR_THROW(const auto stream, arrow::io::FileOutputStream::Open(path.string()));
    const auto writer = parquet::ParquetFileWriter::Open(stream, create_schema(loans), properties.build());
    for (uint64_t begin = rows.begin; begin < rows.end; begin += kRowGroupRowCount) {
      write_row_group(loans, {begin, std::min(begin + kRowGroupRowCount, rows.end)}, *writer->AppendRowGroup());
    }
    writer->Close();
    PARQUET_THROW_NOT_OK(stream->Close());
  } catch (const parquet::ParquetException& error) {
    throw_internal("cannot write {}: {}", path.string(), error.what());
  }
}

void write_synthetic_csv(const SyntheticLoans& loans, RowRange rows, const std::filesystem::path& path) {
  const size_t column_count = loans.get_column_names().size();
  std::ofstream stream(path, std::ios::binary);
  stream << fmt::format("{}\n", fmt::join(loans.get_column_names(), ","));
  std::vector<float> values(column_count * kCsvBatchRowCount);
  fmt::memory_buffer text;
  for (uint64_t begin = rows.begin; begin < rows.end && stream; begin += kCsvBatchRowCount) {
    const size_t row_count = std::min(kCsvBatchRowCount, rows.end - begin);
    for (uint32_t column = 0; column < column_count; ++column) {
      loans.generate_column(column, begin, std::span(values).subspan(column * kCsvBatchRowCount, row_count));
    }
    text.clear();
    for (size_t row_index = 0; row_index < row_count; ++row_index) append_csv_row(loans, values, row_index, text);
    stream.write(text.data(), static_cast<std::streamsize>(text.size()));
  }
  stream.close();
  if (!stream) throw_internal("cannot write {}: {}", path.string(), std::strerror(errno));
}

}  // namespace exactsplit
