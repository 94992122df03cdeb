#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "model/cell_rules.h"
#include "model/settings.h"

namespace exactsplit {

// How a stored column is compared with the partition directory of the same name.
struct DirectoryCheck {
  bool widens_edges = false;                 // Whether edges keep a float32 and its shortest decimal on one side.
  std::vector<FilterCondition> comparisons;  // The filter's numeric comparisons of the column.
};

// Everything that a job contributes to a read of one column. A read has no other access to the job, and cache keys
// encode the same value. So jobs with equal rules get the same cells, or the same refusal, from the same rows.
struct ColumnRules {
  std::string name;
  CellRules cells;
  bool is_optional = false;          // The column is missing in a plain file that lacks it.
  bool refuses_local_times = false;  // A table's partition value without a time zone is refused by every sink.
  std::optional<DirectoryCheck> directory_check;
  // Unless it is empty, a directory that supplies the column is refused, because this value may be text or a decimal.
  std::string ambiguous_directory_text;
  // Unless it is empty, a CSV file with the column is refused, because the name also matches the column with this role.
  std::string csv_alias_role;

  [[nodiscard]] bool is_declared() const { return cells.type.kind != TypeKind::kUndeclared; }
};

// These encode every member, and do not compile once a struct has gained one.
void write_column_rules(const ColumnRules& rules, ByteWriter& writer);
void write_number_format(const NumberFormat& format, ByteWriter& writer);
void write_filter_condition(const FilterCondition& condition, ByteWriter& writer);

}  // namespace exactsplit
