#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <span>
#include <string>

#include "input/dataset.h"
#include "jobs/inspect/schema_step.h"

namespace exactsplit {

// The text of the keys that have been read. Text beyond max_bytes is counted, but not kept.
struct KeyTextSize {
  uint64_t max_bytes = UINT64_MAX;
  uint64_t size_bytes = 0;
};

// An input column that is copied to the output with its exact values. Thread-safe.
class KeyColumn {
 public:
  // Selects one output type for all files. Throws kRefused for a stored type whose values cannot be copied exactly.
  KeyColumn(const std::string& name, const SchemaColumn& stored);

  [[nodiscard]] const std::shared_ptr<arrow::Field>& get_field() const { return field_; }
  [[nodiscard]] bool is_text() const;

  // Returns the size of an element of read_array's result, with its validity bit and without its text.
  [[nodiscard]] uint64_t get_bits_per_row() const;

  // Returns the values of those `rows` whose element of `classes` is not kFilteredRowClass, and adds their text to
  // `text_size`. The result is incomplete if that exceeds its maximum. Throws as Dataset's reads do.
  [[nodiscard]] std::shared_ptr<arrow::Array> read_array(const Dataset& dataset, RowRange rows,
                                                         std::span<const uint8_t> classes,
                                                         KeyTextSize& text_size) const;

 private:
  std::shared_ptr<arrow::Field> field_;
};

}  // namespace exactsplit
