#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/column.h"

namespace exactsplit {

// The bin edges of one column. Create it with create_numeric_column or create_categorical_column.
// With k edges, bins 0 to k hold values and bin k + 1 holds missing values.
struct ManifestColumn {
  std::string name;
  ColumnKind kind = ColumnKind::kNumeric;
  std::vector<double> edges;            // Numeric: strictly ascending, without NaN, -0 or +Infinity.
  std::vector<std::string> categories;  // Categorical: non-empty UTF-8 texts in strictly ascending byte order.
  std::string sha256;                   // Of the edges or categories.

  [[nodiscard]] uint32_t get_edge_count() const { return static_cast<uint32_t>(edges.size() + categories.size()); }
  [[nodiscard]] uint32_t get_missing_bin() const { return get_edge_count() + 1; }
  [[nodiscard]] uint32_t get_bin_count() const { return get_edge_count() + 2; }
  bool operator==(const ManifestColumn&) const = default;
};

// Validate the invariants above and compute sha256. Throw kRefused, also for more than kMaxEdgeCount elements.
ManifestColumn create_numeric_column(std::string name, std::vector<double> edges);
ManifestColumn create_categorical_column(std::string name, std::vector<std::string> categories);

// Const methods are thread-safe.
struct Manifest {
  std::vector<ManifestColumn> columns;  // In strictly ascending UTF-8 byte order of their names.

  // Returns null if there is no such column.
  [[nodiscard]] const ManifestColumn* find_column(std::string_view name) const;
  // Returns one column for each of `job_columns`. Throws kRefused if one is absent or has another kind.
  [[nodiscard]] std::vector<const ManifestColumn*> select_columns(std::span<const JobColumn> job_columns) const;
  // Returns the digest over all columns, under which the manifest is stored. Takes O(columns) time.
  [[nodiscard]] std::string compute_digest() const;
  // Returns the digest over `job_columns`, which a policy cites. Throws as select_columns does.
  [[nodiscard]] std::string compute_digest(std::span<const JobColumn> job_columns) const;
  bool operator==(const Manifest&) const = default;
};

// Sorts `columns` by name. Throws kRefused for a duplicate name.
Manifest create_manifest(std::vector<ManifestColumn> columns);

// Returns the store key "manifests/DIGEST". Throws kRefused if `digest` is malformed.
std::string get_manifest_key(std::string_view digest);

}  // namespace exactsplit
