#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/bytes.h"
#include "input/cells/column_names.h"
#include "input/cells/column_values.h"

namespace exactsplit {

// The meaning of a column's physical values.
enum class ParquetKind : uint8_t {
  kBoolean,
  kSigned,
  kUnsigned,
  kFloat,
  kFloat16,
  kDecimal,
  kText,
  kUuid,
  kTemporal,
  kUnsupported
};

struct ParquetColumnType {
  ParquetKind kind = ParquetKind::kUnsupported;
  uint8_t physical_type = 0;  // A parquet::Type::type.
  bool is_nullable = false;
  int32_t fixed_length = -1;
  int32_t decimal_scale = 0;
  int32_t decimal_precision = 0;
  ValueType temporal_type = ValueType::kUnsupported;  // Set if the kind is kTemporal.
  bool has_null_type = false;                         // The logical type allows only nulls.
  std::optional<ValueType> output_type;               // The temporal type in whose unit a table has the values.
};

struct ParquetFieldId {
  int32_t id = 0;
  uint32_t column_index = 0;
};

// The columns of a Parquet file, which are the top-level fields of its schema.
struct ParquetSchema {
  ColumnNames names;
  std::vector<ParquetColumnType> types;
  std::vector<int> leaf_indices;  // Each column's index among the chunks of a row group, or -1 if it is nested.
  size_t leaf_count = 0;
  std::vector<ParquetFieldId> field_ids;  // Of the columns that have one. Sorted by id.
  Bytes encoded;                          // The argument of decode_parquet_schema.

  [[nodiscard]] uint64_t estimate_memory_bytes() const;
};

ValueType get_value_type(const ParquetColumnType& type);

// Returns the unit of a date or timestamp type, and 0 for any other type.
int64_t get_nanoseconds_per_unit(ValueType type);

// `encoded` is the Thrift list of a footer's schema elements. Throws parquet::ParquetException if it is invalid.
ParquetSchema decode_parquet_schema(ByteView encoded);

}  // namespace exactsplit
