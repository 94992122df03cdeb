#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <span>
#include <string>

#include "input/dataset.h"
#include "jobs/inspect/schema_step.h"

namespace exactsplit {

// An input column that is copied to the output with its exact values. Thread-safe.
class KeyColumn {
 public:
  // Selects one output type for all files. Throws kRefused for a stored type whose values cannot be copied exactly.
  KeyColumn(const std::string& name, const SchemaColumn& stored);

  [[nodiscard]] const std::shared_ptr<arrow::Field>& get_field() const { return field_; }

  // Returns the values of those `rows` whose element of `classes` is not kFilteredRowClass. Throws as Dataset's reads
  // do.
  [[nodiscard]] std::shared_ptr<arrow::Array> read_array(const Dataset& dataset, RowRange rows,
                                                         std::span<const uint8_t> classes) const;

 private:
  std::shared_ptr<arrow::Field> field_;
};

}  // namespace exactsplit
