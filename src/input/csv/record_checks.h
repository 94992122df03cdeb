#pragma once

#include <bitset>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "input/csv/csv_content.h"
#include "input/csv/csv_tokenizer.h"
#include "input/inventory/input_file.h"

namespace exactsplit {

// Recognizes a further header among the rows, as in concatenated files. Thread-safe.
class HeaderMatcher {
 public:
  // `content` must outlive the matcher.
  HeaderMatcher(std::span<const std::string> names, const CsvContent& content, const CsvLayout& layout);

  // Returns whether the last record of `tokenizer` holds at least two, and more than half, of the names that are not
  // numbers, in any order and case, and no other field that begins with a digit. Unless it holds all names, one of them
  // must not be in its own checkbox column: one whose first rows hold nothing but names and nulls.
  [[nodiscard]] bool is_header(const CsvTokenizer& tokenizer) const;

 private:
  // Returns the lower-case name of each checkbox column, and the empty string for any other. The first call reads.
  const std::vector<std::string>& load_checkbox_names() const;

  const CsvContent& content_;
  CsvDialect dialect_;
  uint64_t data_offset_;
  std::vector<std::string> column_names_;  // In lower case.
  std::vector<std::string> names_;         // Distinct, in lower case and sorted.
  std::bitset<256> first_characters_;
  size_t text_name_count_;
  size_t min_match_count_;
  mutable std::mutex mutex_;
  mutable std::optional<std::vector<std::string>> checkbox_names_;  // Set once, under mutex_.
};

// Returns whether each quoted field with line breaks in the last record of `tokenizer` may be the result of two stray
// quotes in an unquoted file: without its quotes, all lines have the table's width, and numbers where the record has.
bool resembles_merged_rows(const CsvTokenizer& tokenizer, const CsvDialect& dialect);

}  // namespace exactsplit
