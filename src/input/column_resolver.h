#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "input/cells/column_rules.h"
#include "model/csv_options.h"
#include "model/settings.h"

namespace exactsplit {

// What a job and its inventory state about the columns, whichever policy reads them.
struct InputColumns {
  uint32_t reader_version = 0;
  NumberFormat number_format;
  std::set<std::string> optional_names;
  std::set<std::string> categorical_names;
  std::set<std::string> filter_names;             // Of the job's own filter, which may differ from its policy's.
  std::set<std::string> checked_partition_names;  // The directories that must agree with a stored column.
  std::set<std::string> timestamp_names;          // Of a table.
  std::map<std::string, std::string> ambiguous_directory_texts;  // See PartitionValues::list_ambiguous_texts.
};

// The only part of a Dataset that sees the job's settings. Performs no I/O. Thread-safe.
class ColumnResolver {
 public:
  // `input` must outlive the resolver.
  ColumnResolver(Settings settings, const InputColumns& input) : settings_(std::move(settings)), input_(input) {}

  // The result refers to this resolver.
  [[nodiscard]] ColumnRules resolve_rules(const std::string& name) const;

 private:
  [[nodiscard]] CellRules resolve_cell_rules(const std::string& name) const;
  [[nodiscard]] DirectoryCheck create_directory_check(const std::string& name) const;
  [[nodiscard]] std::string find_csv_alias_role(const std::string& name) const;

  Settings settings_;
  const InputColumns& input_;
};

}  // namespace exactsplit
