#include "input/csv/csv_tokenizer.h"

#include <algorithm>

#include "input/csv/delimiter_search.h"
#include "model/text.h"

namespace exactsplit {
namespace {

bool is_quoted(std::string_view trimmed_field) { return trimmed_field.size() >= 2 && trimmed_field.front() == '"'; }

}  // namespace

CsvTokenizer::CsvTokenizer(std::string_view text, char delimiter, bool is_final)
    : text_(text),
      delimiter_(delimiter),
      is_final_(is_final),
      line_feed_{'\n', text.find('\n')},
      carriage_return_{'\r', text.find('\r')},
      quote_{'"', text.find('"')} {}

CsvToken CsvTokenizer::read_token() {
  if (position_ == text_.size()) return CsvToken::kEnd;
  size_t end = std::min({find_next(line_feed_), find_next(carriage_return_), text_.size()});
  CsvToken token = CsvToken::kRecord;
  const auto is_blank = [this](char character) {
    return character == ' ' || character == '\t' || character == delimiter_;
  };
  if (std::ranges::all_of(text_.substr(position_, end - position_), is_blank)) {
    token = CsvToken::kBlankLine;
  } else if (find_next(quote_) < end) {
    token = split_quoted_record(end);
  } else {
    split_unquoted_line(end);
  }
  const std::string_view rest = text_.substr(end);
  if (!is_final_ && (token == CsvToken::kUnclosedQuote || rest.empty() || rest == "\r")) return CsvToken::kEnd;
  position_ = std::min(end + (rest.starts_with("\r\n") ? 2 : 1), text_.size());
  return token;
}

std::string CsvTokenizer::get_field_text(size_t index) const {
  return std::string(
      trim_text(unquote_field(text_.substr(offsets_[index], offsets_[index + 1] - offsets_[index] - 1))));
}

size_t CsvTokenizer::find_next(CharacterSearch& search) {
  if (search.next_position < position_) search.next_position = text_.find(search.character, position_);
  return search.next_position;
}

size_t CsvTokenizer::skip_spaces(size_t position) const {
  while (position < text_.size() && (text_[position] == ' ' || text_[position] == '\t') &&
         text_[position] != delimiter_)
    ++position;
  return position;
}

size_t CsvTokenizer::find_field_end(size_t position) const {
  while (position < text_.size() && text_[position] != delimiter_ && text_[position] != '\n' && text_[position] != '\r')
    ++position;
  return position;
}

size_t CsvTokenizer::find_closing_quote(size_t position) const {
  position = text_.find('"', position);
  while (position < text_.size() - 1 && text_[position + 1] == '"') position = text_.find('"', position + 2);
  return position;
}

void CsvTokenizer::split_unquoted_line(size_t line_end) {
  offsets_.resize(std::max(offsets_.size(), line_end - position_ + 2 + kDelimiterSearchPadding));
  offsets_[0] = position_;
  field_count_ = 1 + find_field_starts(text_, {position_, line_end}, delimiter_, &offsets_[1]);
  offsets_[field_count_] = line_end + 1;
}

CsvToken CsvTokenizer::split_quoted_record(size_t& record_end) {
  offsets_.assign(1, position_);
  size_t end = 0;
  do {
    const size_t begin = skip_spaces(offsets_.back());
    if (text_.substr(begin).starts_with('"')) {
      const size_t closing_quote = find_closing_quote(begin + 1);
      if (closing_quote == std::string_view::npos) return CsvToken::kUnclosedQuote;
      end = skip_spaces(closing_quote + 1);
      if (find_field_end(end) != end) return CsvToken::kTextAfterQuote;
    } else {
      end = find_field_end(begin);
    }
    offsets_.push_back(end + 1);
  } while (end < text_.size() && text_[end] == delimiter_);
  field_count_ = offsets_.size() - 1;
  record_end = end;
  return CsvToken::kRecord;
}

std::string_view strip_quotes(std::string_view field) {
  field = trim_text(field);
  return is_quoted(field) ? field.substr(1, field.size() - 2) : field;
}

std::string unquote_field(std::string_view field) {
  const std::string_view content = strip_quotes(field);
  if (!is_quoted(trim_text(field))) return std::string(content);
  std::string text;
  for (size_t index = 0; index < content.size(); index += content[index] == '"' ? 2 : 1) text.push_back(content[index]);
  return text;
}

}  // namespace exactsplit
