#include "input/parquet/parquet_schema.h"

#include <parquet/exception.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <algorithm>

#include "input/parquet/thrift_reader.h"

namespace exactsplit {
namespace {

using std::string_literals::operator""s;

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
  if (logical.is_UUID()) return ParquetKind::kUuid;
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

ParquetSchema convert_schema(const parquet::SchemaDescriptor& schema) {
  std::vector<std::string> names;
  ParquetSchema columns{.leaf_count = static_cast<size_t>(schema.num_columns())};
  int leaf_index = 0;
  for (int field_index = 0; field_index < schema.group_node()->field_count(); ++field_index) {
    const parquet::schema::Node& field = *schema.group_node()->field(field_index);
    const bool is_flat = field.is_primitive() && !field.is_repeated();
    if (field.field_id() >= 0) columns.field_ids.push_back({field.field_id(), static_cast<uint32_t>(field_index)});
    names.push_back(field.name());
    columns.leaf_indices.push_back(is_flat ? leaf_index : -1);
    columns.types.emplace_back();
    if (is_flat) {
      const parquet::ColumnDescriptor& column = *schema.Column(leaf_index);
      columns.types.back() = {classify_column(column),   static_cast<uint8_t>(column.physical_type()),
                              field.is_optional(),       column.type_length(),
                              column.type_scale(),       column.type_precision(),
                              get_temporal_type(column), column.logical_type()->is_null()};
    }
    while (leaf_index < schema.num_columns() && schema.GetColumnRoot(leaf_index) == &field) ++leaf_index;
  }
  std::ranges::sort(columns.field_ids, {}, &ParquetFieldId::id);
  columns.names = ColumnNames(std::move(names));
  return columns;
}

std::shared_ptr<parquet::FileMetaData> parse_schema_elements(ByteView encoded) {
  // libparquet parses only whole footers. This one has version 1, the schema, 0 rows and no row groups.
  const Bytes footer = "\x15\x02\x19"s + Bytes(encoded) + "\x16\x00\x19\x0C\x00"s;
  auto footer_size = static_cast<uint32_t>(footer.size());
  return parquet::FileMetaData::Make(footer.data(), &footer_size);
}

bool is_valid_leaf(ByteView element) {
  try {
    // A list of two elements, of which the first is a root with one child.
    return parse_schema_elements("\x2C\x48\x01r\x15\x02\x00"s + Bytes(element)) != nullptr;
  } catch (const parquet::ParquetException&) {
    return false;
  }
}

// libparquet rejects the whole schema for an unknown logical type of a group, or an unknown parameter of a leaf's. In
// the result, groups are lists, and those leaves have a type without parameters that it takes for unknown.
Bytes replace_rejected_logical_types(ByteView encoded) {
  constexpr size_t kPhysicalTypeId = 1;
  constexpr ThriftField kLogicalTypeField{10, ThriftType::kStruct};
  const Bytes list_type = "\x3C\x00\x00"s;
  const Bytes unknown_type = "\x0C\xFE\x7F\x00\x00"s;  // The union's member 8191.
  ThriftReader reader(encoded);
  Bytes result;
  const auto* copied_end = encoded.begin();
  for (uint64_t count = reader.read_struct_count(); count > 0; --count) {
    const auto* const element_begin = reader.get_remaining().begin();
    ByteView logical_type;
    const ThriftIntegers integers = reader.read_struct([&](ThriftField field) {
      if (field == kLogicalTypeField) logical_type = reader.read_encoded_value(field.type);
    });
    const bool is_leaf = integers.has_field(kPhysicalTypeId);
    if (logical_type.empty() || (is_leaf && is_valid_leaf({element_begin, reader.get_remaining().begin()}))) continue;
    result.append(copied_end, logical_type.begin()).append(is_leaf ? unknown_type : list_type);
    copied_end = logical_type.end();
  }
  return result.append(copied_end, encoded.end());
}

}  // namespace

uint64_t ParquetSchema::estimate_memory_bytes() const {
  return encoded.size() + sizeof(*this) + names.estimate_memory_bytes() + std::span(types).size_bytes() +
         std::span(leaf_indices).size_bytes() + std::span(field_ids).size_bytes();
}

ValueType get_value_type(const ParquetColumnType& type) {
  switch (type.kind) {
    case ParquetKind::kBoolean:
      return ValueType::kBoolean;
    case ParquetKind::kSigned:
      return ValueType::kSigned;
    case ParquetKind::kUnsigned:
      return ValueType::kUnsigned;
    case ParquetKind::kFloat:
    case ParquetKind::kFloat16:
      return ValueType::kFloat;
    case ParquetKind::kDecimal:
      return type.decimal_scale == 0 ? ValueType::kWholeDecimal : ValueType::kDecimal;
    case ParquetKind::kText:
    case ParquetKind::kUuid:
      return ValueType::kText;
    case ParquetKind::kTemporal:
      return type.temporal_type;
    default:
      return ValueType::kUnsupported;
  }
}

int64_t get_nanoseconds_per_unit(ValueType type) {
  using enum ValueType;
  if (type == kDate) return parquet::kNanosecondsPerDay;
  if (type == kLocalTimestampMillis || type == kUtcTimestampMillis) return 1'000'000;
  if (type == kLocalTimestampMicros || type == kUtcTimestampMicros) return 1'000;
  return type == kLocalTimestampNanos || type == kUtcTimestampNanos ? 1 : 0;
}

ParquetSchema decode_parquet_schema(ByteView encoded) {
  std::shared_ptr<parquet::FileMetaData> metadata;
  try {
    metadata = parse_schema_elements(encoded);
  } catch (const parquet::ParquetException&) {
    metadata = parse_schema_elements(replace_rejected_logical_types(encoded));
  }
  ParquetSchema schema = convert_schema(*metadata->schema());
  schema.encoded = encoded;
  return schema;
}

}  // namespace exactsplit
