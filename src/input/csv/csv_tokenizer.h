#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/range_set.h"

namespace exactsplit {

struct CsvDialect;

enum class CsvToken {
  kRecord,
  kBlankLine,       // Only spaces, tabs and delimiters: a spreadsheet saves an empty row with its delimiters.
  kEnd,             // No complete line remains.
  kUnclosedQuote,   // The content ends inside a quoted field.
  kTextAfterQuote,  // A closing quote is followed by something other than a delimiter or a line end.
};

// Splits text into RFC 4180 records. Lines end in LF, CRLF or CR. Spaces may surround a quoted field, and a quote
// inside an unquoted field is an ordinary character. Not thread-safe.
class CsvTokenizer {
 public:
  // `text` is shorter than 4 GiB and must outlive the tokenizer. `is_final` says that no content follows it.
  // Inside quotes, `escape` precedes a quote or itself.
  CsvTokenizer(std::string_view text, char delimiter, char escape, bool is_final);
  // From reader version 4, also skips byte-order marks at the start of a record, which appending writers leave.
  CsvTokenizer(std::string_view text, const CsvDialect& dialect, bool is_final);

  // Advances past one record or blank line. After a quoting error, advances past the record's first line.
  CsvToken read_token();

  [[nodiscard]] size_t get_position() const { return position_; }

  // The accessors below refer to the last kRecord.
  [[nodiscard]] size_t get_field_count() const { return field_count_; }
  // Field i occupies [offsets[i], offsets[i + 1] - 1) of the text.
  [[nodiscard]] std::span<const uint32_t> get_field_offsets() const { return {offsets_.data(), field_count_ + 1}; }
  [[nodiscard]] bool has_quoted_field() const { return has_quoted_field_; }
  // Returns whether a quoted field holds a line break.
  [[nodiscard]] bool has_line_break() const { return has_line_break_; }
  [[nodiscard]] std::string_view get_raw_field(size_t index) const {
    return text_.substr(offsets_[index], offsets_[index + 1] - offsets_[index] - 1);
  }
  // Returns the field without its quotes and surrounding spaces.
  [[nodiscard]] std::string get_field_text(size_t index) const;

 private:
  // Memoizes the next occurrence of a character, so that each part of the text is searched once.
  struct CharacterSearch {
    char character;
    size_t next_position;
    size_t start_position = 0;
  };

  size_t find_next(CharacterSearch& search, size_t position);
  size_t find_line_end(size_t position);
  [[nodiscard]] size_t skip_spaces(size_t position) const;
  [[nodiscard]] size_t find_field_end(size_t position) const;
  [[nodiscard]] size_t find_closing_quote(size_t position) const;
  // Ends a field at each delimiter in `positions`, and returns their number.
  size_t split_at_delimiters(Range positions);
  void reserve_offsets(size_t further_count);
  // Sets `record_end` if the result is kRecord.
  CsvToken split_record(size_t record_begin, size_t& record_end);

  std::string_view text_;
  char delimiter_;
  char escape_;
  bool is_final_;
  bool skips_byte_order_marks_ = false;
  bool has_quoted_field_ = false;
  bool has_line_break_ = false;
  size_t position_ = 0;
  CharacterSearch line_feed_;
  CharacterSearch carriage_return_;
  CharacterSearch quote_;
  std::vector<uint32_t> offsets_;
  size_t field_count_ = 0;
};

// Returns a field of a record without surrounding spaces and quotes. Escaped quotes remain escaped.
std::string_view strip_quotes(std::string_view field);

// As strip_quotes, and also replaces each escaped quote.
std::string unquote_field(std::string_view field, char escape);

}  // namespace exactsplit
