#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "common/heap_optional.h"
#include "input/inventory/deleted_rows.h"
#include "input/inventory/table_schema.h"
#include "model/csv_options.h"

namespace exactsplit {

struct CsvDialect {
  char delimiter = ',';
  CsvSyntax syntax;
  UnnamedField unnamed_field = UnnamedField::kNone;
  // Neither stored nor compared: a reader takes it from the inventory.
  uint32_t reader_version = kLatestReaderVersion;

  bool operator==(const CsvDialect& other) const {
    return delimiter == other.delimiter && syntax == other.syntax && unnamed_field == other.unnamed_field;
  }
};

// A run of whole CSV records that is parsed independently of the others.
struct CsvBlock {
  uint64_t size_bytes = 0;
  uint64_t row_count = 0;

  bool operator==(const CsvBlock&) const = default;
};

// The row index of a CSV file. Offsets and sizes refer to the decoded content.
struct CsvLayout {
  CsvDialect dialect;
  uint64_t header_offset = 0;
  uint64_t header_size = 0;
  std::vector<CsvBlock> blocks;  // Contiguous, from the end of the header to the footer.

  bool operator==(const CsvLayout&) const = default;
};

// What the last byte of a CSV file shows about its completeness.
enum class CsvEnding : uint8_t {
  kUnknown,  // Also for a file that a closing quote, a footer or the end of a compressed stream shows to be complete.
  kLineEnd,
  kInsideField,
};

// One pinned file of an inventory.
struct InputFile {
  std::string uri;      // An absolute path, or an s3://, local:// or synthetic:// URI.
  std::string version;  // Path: size, inode, mtime and ctime. s3://: the ETag. local://: see LocalPin.
  uint64_t size_bytes = 0;
  uint64_t row_count = 0;                 // Without deleted_rows.
  HeapOptional<CsvLayout> csv;            // Absent for Parquet, and for a CSV file without content.
  std::vector<std::string> column_names;  // Only if row_count is 0, because no worker opens such a file.
  uint64_t partial_checksum = 0;          // Equal for equal contents. Not part of the JSON, and 0 in an inventory.
  std::vector<TableConstant> constants;   // Only in a table. Sorted by column_index.
  DeletedRows deleted_rows;               // Only in a table.
  // True only if the file has partition directories, and stores none of their columns.
  bool lacks_partition_columns = false;
  CsvEnding csv_ending = CsvEnding::kUnknown;  // Not part of the JSON, and kUnknown in an inventory.

  bool operator==(const InputFile&) const = default;
};

// Returns a digest of the URI, the version, the CSV layout, the constants and the deleted rows. It is equal on all
// workers and in all inventories that pin the file alike. A local:// file's changes when it gains or loses its
// replicas.
std::string compute_file_identity(const InputFile& file);

// Conversions for nlohmann::json. from_json validates the document and throws kRefused.
void to_json(nlohmann::json& document, const InputFile& file);
void from_json(const nlohmann::json& document, InputFile& file);

}  // namespace exactsplit
