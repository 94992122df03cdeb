#include "input/parquet/parquet_footer.h"

#include <parquet/exception.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <algorithm>

#include "model/json_field.h"

namespace exactsplit {
namespace {

constexpr uint64_t kTrailerBytes = 8;
constexpr uint64_t kMaxFooterBytes = uint64_t{256} << 20;

std::shared_ptr<parquet::FileMetaData> read_metadata(const FileReader& reader) {
  const uint64_t trailer_offset = std::max(reader.get_size(), kTrailerBytes) - kTrailerBytes;
  const Bytes trailer = reader.read_bytes(trailer_offset, reader.get_size() - trailer_offset);
  if (trailer.ends_with("PARE")) reader.throw_invalid("encrypted Parquet is not supported");
  if (trailer_offset == 0 || !trailer.ends_with("PAR1")) {
    reader.throw_invalid(
        "it has no Parquet footer: it is truncated or has another format; the name of a CSV file must end in .csv or "
        ".csv.gz");
  }
  auto footer_size = ByteReader(trailer).read_fixed<uint32_t>();
  const uint64_t max_footer_size = std::min(trailer_offset, kMaxFooterBytes);
  if (footer_size > max_footer_size)
    throw parquet::ParquetException("footer_size=", footer_size, ", expected at most ", max_footer_size);
  return parquet::FileMetaData::Make(reader.read_bytes(trailer_offset - footer_size, footer_size).data(), &footer_size);
}

ValueType select_by_unit(parquet::LogicalType::TimeUnit::unit unit, ValueType millis, ValueType micros,
                         ValueType nanos) {
  if (unit == parquet::LogicalType::TimeUnit::MILLIS) return millis;
  return unit == parquet::LogicalType::TimeUnit::MICROS ? micros : nanos;
}

// Returns kUnsupported unless the column holds dates, times or timestamps.
ValueType get_temporal_type(const parquet::ColumnDescriptor& column) {
  using enum ValueType;
  const parquet::LogicalType& logical = *column.logical_type();
  if (logical.is_date()) return kDate;
  if (logical.is_time()) {
    return select_by_unit(static_cast<const parquet::TimeLogicalType&>(logical).time_unit(), kTimeMillis, kTimeMicros,
                          kTimeNanos);
  }
  if (!logical.is_timestamp())
    return column.physical_type() == parquet::Type::INT96 ? kLocalTimestampNanos : kUnsupported;
  const auto& timestamp = static_cast<const parquet::TimestampLogicalType&>(logical);
  return timestamp.is_adjusted_to_utc()
             ? select_by_unit(timestamp.time_unit(), kUtcTimestampMillis, kUtcTimestampMicros, kUtcTimestampNanos)
             : select_by_unit(timestamp.time_unit(), kLocalTimestampMillis, kLocalTimestampMicros,
                              kLocalTimestampNanos);
}

ParquetKind classify_column(const parquet::ColumnDescriptor& column) {
  if (get_temporal_type(column) != ValueType::kUnsupported) return ParquetKind::kTemporal;
  const parquet::LogicalType& logical = *column.logical_type();
  if (logical.is_decimal()) return ParquetKind::kDecimal;
  if (logical.is_float16()) return ParquetKind::kFloat16;
  if (logical.is_string() || logical.is_enum() || logical.is_JSON()) return ParquetKind::kText;
  if (logical.is_int())
    return logical.sort_order() == parquet::SortOrder::SIGNED ? ParquetKind::kSigned : ParquetKind::kUnsigned;
  if (!logical.is_none() && !logical.is_null()) return ParquetKind::kUnsupported;
  switch (column.physical_type()) {
    case parquet::Type::BOOLEAN:
      return ParquetKind::kBoolean;
    case parquet::Type::INT32:
    case parquet::Type::INT64:
      return ParquetKind::kSigned;
    case parquet::Type::FLOAT:
    case parquet::Type::DOUBLE:
      return ParquetKind::kFloat;
    case parquet::Type::BYTE_ARRAY:
    case parquet::Type::FIXED_LEN_BYTE_ARRAY:
      return ParquetKind::kText;
    default:
      return ParquetKind::kUnsupported;
  }
}

// Sets footer.names and footer.types. Returns each field's index among the leaf columns, or -1 if it is nested.
std::vector<int> convert_schema(const parquet::SchemaDescriptor& schema, ParquetFooter& footer) {
  std::vector<std::string> names;
  std::vector<int> leaf_indices;
  int leaf_index = 0;
  for (int field_index = 0; field_index < schema.group_node()->field_count(); ++field_index) {
    const parquet::schema::Node& field = *schema.group_node()->field(field_index);
    const bool is_flat = field.is_primitive() && !field.is_repeated();
    names.push_back(field.name());
    leaf_indices.push_back(is_flat ? leaf_index : -1);
    footer.types.emplace_back();
    if (is_flat) {
      const parquet::ColumnDescriptor& column = *schema.Column(leaf_index);
      footer.types.back() = {classify_column(column), static_cast<uint8_t>(column.physical_type()),
                             field.is_optional(),     column.type_length(),
                             column.type_scale(),     get_temporal_type(column)};
    }
    while (leaf_index < schema.num_columns() && schema.GetColumnRoot(leaf_index) == &field) ++leaf_index;
  }
  footer.names = ColumnNames(std::move(names));
  return leaf_indices;
}

Range locate_chunk(const parquet::ColumnChunkMetaData& chunk, int64_t row_count, uint64_t file_size) {
  if (!chunk.file_path().empty()) throw parquet::ParquetException("a column chunk is in another file");
  if (chunk.num_values() != row_count) {
    throw parquet::ParquetException("a column chunk has ", chunk.num_values(), " values, expected ", row_count);
  }
  uint64_t offset = chunk.data_page_offset();
  if (chunk.has_dictionary_page() && chunk.dictionary_page_offset() > 0)
    offset = std::min<uint64_t>(offset, chunk.dictionary_page_offset());
  const uint64_t size = chunk.total_compressed_size();
  if (offset > file_size || size > file_size - offset) {
    throw parquet::ParquetException("a column chunk has ", size, " bytes at offset=", offset,
                                    ", but size_bytes=", file_size);
  }
  return {offset, offset + size};
}

ParquetFooter convert_metadata(const parquet::FileMetaData& metadata, uint64_t file_size) {
  if (metadata.is_encryption_algorithm_set()) throw parquet::ParquetException("encrypted columns are not supported");
  ParquetFooter footer{.first_rows = {0}};
  const std::vector<int> leaf_indices = convert_schema(*metadata.schema(), footer);
  const bool is_always_compressed =
      metadata.writer_version().VersionLt(parquet::ApplicationVersion::PARQUET_CPP_10353_FIXED_VERSION());
  for (int group_index = 0; group_index < metadata.num_row_groups(); ++group_index) {
    const auto group = metadata.RowGroup(group_index);
    const uint64_t row_count = group->num_rows();
    if (row_count == 0) continue;
    if (row_count > kMaxJsonInteger - footer.first_rows.back() || group->num_columns() != metadata.num_columns()) {
      throw parquet::ParquetException("a row group has ", group->num_rows(), " rows and ", group->num_columns(),
                                      " columns");
    }
    footer.first_rows.push_back(footer.first_rows.back() + row_count);
    for (const int leaf_index : leaf_indices) {
      footer.chunks.emplace_back();
      if (leaf_index < 0) continue;
      const auto chunk = group->ColumnChunk(leaf_index);
      footer.chunks.back() = {locate_chunk(*chunk, group->num_rows(), file_size),
                              static_cast<uint8_t>(chunk->compression()), is_always_compressed};
    }
  }
  if (std::cmp_not_equal(footer.first_rows.back(), metadata.num_rows())) {
    throw parquet::ParquetException("the row groups have ", footer.first_rows.back(), " rows, expected ",
                                    metadata.num_rows());
  }
  footer.chunks.shrink_to_fit();
  return footer;
}

}  // namespace

size_t ParquetFooter::find_row_group(uint64_t row) const {
  return std::ranges::upper_bound(first_rows, row) - first_rows.begin() - 1;
}

uint64_t ParquetFooter::estimate_memory_bytes() const {
  return sizeof(*this) + names.estimate_memory_bytes() + std::span(types).size_bytes() +
         std::span(first_rows).size_bytes() + std::span(chunks).size_bytes();
}

ParquetFooter read_parquet_footer(const FileReader& reader) {
  try {
    return convert_metadata(*read_metadata(reader), reader.get_size());
  } catch (const parquet::ParquetException& error) {
    reader.throw_invalid(fmt::format("corrupt Parquet footer: {}", error.what()));
  }
}

}  // namespace exactsplit
