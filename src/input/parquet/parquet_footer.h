#pragma once

#include <cstdint>
#include <vector>

#include "common/range_set.h"
#include "input/column_names.h"
#include "input/column_values.h"
#include "input/file_reader.h"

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
  kTemporal,
  kUnsupported
};

struct ParquetColumnType {
  ParquetKind kind = ParquetKind::kUnsupported;
  uint8_t physical_type = 0;  // A parquet::Type::type.
  bool is_nullable = false;
  int32_t fixed_length = -1;
  int32_t decimal_scale = 0;
  ValueType temporal_type = ValueType::kUnsupported;  // Set if the kind is kTemporal.
};

struct ParquetChunk {
  Range bytes;        // Inside the file.
  uint8_t codec = 0;  // A parquet::Compression::type.
  // Arrow before 3.0 marked compressed version 2 pages as uncompressed.
  bool is_always_compressed = false;
};

// What a reader needs of a Parquet footer. The columns are the top-level fields of the schema.
struct ParquetFooter {
  ColumnNames names;
  std::vector<ParquetColumnType> types;
  std::vector<uint64_t> first_rows;  // For each non-empty row group, and then the row count.
  std::vector<ParquetChunk> chunks;

  // Returns the index of the row group that holds `row`.
  [[nodiscard]] size_t find_row_group(uint64_t row) const;
  [[nodiscard]] const ParquetChunk& get_chunk(size_t row_group_index, size_t column_index) const {
    return chunks[row_group_index * types.size() + column_index];
  }
  [[nodiscard]] uint64_t estimate_memory_bytes() const;
};

// Throws kRefused if the file is truncated, corrupt, encrypted or no Parquet file.
ParquetFooter read_parquet_footer(const FileReader& reader);

}  // namespace exactsplit
