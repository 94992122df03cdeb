#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "model/cell_rules.h"
#include "render/sql_input.h"

namespace exactsplit {

// DuckDB reads a Parquet decimal with a greater precision as a wrong DOUBLE.
inline constexpr int kMaxSqlDecimalPrecision = 38;

enum class TemporalKind : uint8_t { kNone, kDate, kTimestamp, kInt96 };

// How files store a column that a policy reads.
struct ScannedField {
  std::string physical_type;  // Such as "INT64".
  std::string logical_type;   // Only compared between files.
  TemporalKind temporal_kind = TemporalKind::kNone;
  bool is_truncated = false;  // Whether it has nanoseconds that DuckDB discards.
  // The time before which a job converts or refuses its values, because they are in the Julian calendar.
  std::optional<int64_t> min_microseconds;

  auto operator<=>(const ScannedField&) const = default;
};

// What the files of one call of read_parquet have in common.
struct ScanLayout {
  std::map<std::string, ScannedField> fields;  // By name.
  std::vector<std::string> directory_columns;  // The partition columns that the files do not store.

  auto operator<=>(const ScanLayout&) const = default;
};

// The value of a partition directory whose column a file also stores.
struct StoredPartition {
  std::string column;
  std::string text;
  std::optional<double> number;  // NaN means missing.
  std::optional<Timestamp> time;
};

struct ScannedFile {
  std::string path;
  std::vector<std::string> directory_texts;        // For ScanLayout::directory_columns. Empty means missing.
  std::vector<StoredPartition> stored_partitions;  // Of the used columns.
};

// The Parquet files of an input, as a job reads them. All texts are UTF-8, and all paths are absolute.
struct ParquetScanPlan {
  std::set<std::string> used_columns;
  std::set<std::string> omitted_columns;  // Unused ones that hold a decimal above kMaxSqlDecimalPrecision.
  std::map<ScanLayout, std::vector<ScannedFile>> scans;
  std::vector<std::string> empty_paths;  // Files without rows.
  uint64_t empty_size_bytes = 0;
  // Patterns of DuckDB's glob, by a regular expression that a part of each watched match has. They cover any entry that
  // could join the input or mark it. `known_paths` are the entries that may be watched.
  std::map<std::string, std::set<std::string>> watched_patterns;
  std::set<std::string> known_paths;
};

// Throws kRefused if DuckDB's glob would split `pattern` elsewhere than at its slashes.
void check_glob_pattern(std::string_view pattern);

// Returns the pattern of DuckDB's glob that matches only `path`. Throws as check_glob_pattern does.
std::string escape_glob_pattern(std::string_view path);

// Returns DuckDB's scans of these files. Its check fails if a file was added, an empty one has changed, a schema no
// longer has its layout, or a rewritten file contradicts its directory or has a legacy calendar. Thread-safe.
SqlInput create_parquet_input(const ParquetScanPlan& plan);

}  // namespace exactsplit
