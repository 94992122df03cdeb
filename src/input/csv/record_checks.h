#pragma once

#include <bitset>
#include <span>
#include <string>
#include <vector>

#include "input/csv/csv_tokenizer.h"
#include "input/inventory/input_file.h"

namespace exactsplit {

// Recognizes a further header among the rows, as in concatenated files. Immutable.
class HeaderMatcher {
 public:
  explicit HeaderMatcher(std::span<const std::string> names);

  // Returns whether the last record of `tokenizer` holds at least two, and more than half, of the names that are not
  // numbers, in any order and case, and no other field that begins with a digit.
  [[nodiscard]] bool is_header(const CsvTokenizer& tokenizer) const;

 private:
  std::vector<std::string> names_;  // Distinct, in lower case and sorted.
  std::bitset<256> first_characters_;
  size_t min_match_count_;
};

// Returns whether each quoted field with line breaks in the last record of `tokenizer` may be the result of two stray
// quotes in an unquoted file: without its quotes, all lines have the table's width, and numbers where the record has.
bool resembles_merged_rows(const CsvTokenizer& tokenizer, const CsvDialect& dialect);

}  // namespace exactsplit
