#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/bytes.h"
#include "model/policy.h"

namespace exactsplit {

// The first kMaxValueCount undeclared values of one column in byte order. A value among the first of all rows is also
// among the first of every subset that has it, so the row counts stay exact under any merge order. Not thread-safe.
class UnknownValues {
 public:
  static constexpr size_t kMaxValueCount = 100;

  struct Occurrences {
    uint64_t row_count = 0;
    uint64_t first_row = UINT64_MAX;  // In the inventory's numbering.
  };

  void add_value(const std::string& value, Occurrences occurrences);
  [[nodiscard]] const std::map<std::string, Occurrences>& get_values() const { return values_; }

 private:
  std::map<std::string, Occurrences> values_;
};

// The rows whose amount, weight or propensity is missing or outside its limits.
struct InvalidAmounts {
  uint64_t row_count = 0;
  uint64_t first_row = UINT64_MAX;  // In the inventory's numbering.
  std::string first_cells;          // Describes those cells of the first row.
};

// The result of validating a set of rows. Each row is counted in a class, or as filtered, or as invalid.
struct ClassSummary {
  explicit ClassSummary(uint32_t class_count) : class_counts(class_count) {}

  [[nodiscard]] Bytes encode_summary() const;
  // Adds the result of encode_summary for other rows. Throws kInternal if it is malformed.
  void add_encoded_summary(ByteView encoded);

  ClassCounts class_counts;
  uint64_t filtered_row_count = 0;
  uint64_t invalid_row_count = 0;  // Rows that pass input.filter and have an unknown label or treatment.
  UnknownValues unknown_labels;
  UnknownValues unknown_treatments;
  InvalidAmounts invalid_amounts;  // invalid_row_count includes them.
};

}  // namespace exactsplit
