#pragma once

#include <memory>

#include "cache/cache.h"
#include "input/cells/column_source.h"
#include "input/inventory/inventory.h"
#include "input/synthetic/synthetic_table.h"

namespace exactsplit {

// Generates the columns of an inventory's synthetic:// files. Their tables are in the cache.
class SyntheticSource final : public ColumnSource {
 public:
  // `inventory` and `cache` must outlive the object.
  SyntheticSource(const Inventory& inventory, JobCache& cache);

  bool read_column(const FileSlice& slice, const ColumnRules& rules, ColumnSink& sink) override;

 private:
  std::shared_ptr<const SyntheticTable> get_table(size_t file_index);

  const Inventory& inventory_;
  JobCache& cache_;
  std::shared_ptr<const SyntheticTable> only_table_;  // Of an inventory with one file.
};

}  // namespace exactsplit
