#pragma once

#include <map>

#include "input/cells/column_names.h"
#include "input/cells/column_source.h"
#include "input/inventory/inventory.h"
#include "input/synthetic/synthetic_table.h"

namespace exactsplit {

// Generates the columns of an inventory's synthetic:// files.
class SyntheticSource final : public ColumnSource {
 public:
  explicit SyntheticSource(const Inventory& inventory);

  bool read_column(const FileSlice& slice, const ColumnRules& rules, ColumnSink& sink) override;

 private:
  struct Generator {
    explicit Generator(const std::string& uri)
        : table(create_synthetic_table(parse_synthetic_uri(uri))), names(table->get_column_names()) {}

    std::unique_ptr<const SyntheticTable> table;
    ColumnNames names;
  };

  std::map<size_t, Generator> generators_by_file_index_;
};

}  // namespace exactsplit
