#include "shard/date_filter.h"

#include <cctype>
#include <cmath>

#include "common/canonical_json.h"
#include "input/date_text.h"
#include "input/value_text.h"
#include "model/text.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// "07/01/2023" has the notation "N/N/Y" and the content "7/1/2023".
struct DateSpelling {
  std::string notation;
  std::string content;
};

DateSpelling analyze_spelling(std::string_view text) {
  DateSpelling spelling;
  while (!text.empty()) {
    const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
    const auto character = static_cast<unsigned char>(text.front());
    if (digits.empty()) {
      spelling.content += static_cast<char>(std::tolower(character));
      if (std::isalpha(character) == 0) spelling.notation += text.front();
    } else {
      spelling.content += digits.substr(character == '0' ? 1 : 0);
      spelling.notation += digits.size() == 4 ? 'Y' : 'N';
    }
    text.remove_prefix(std::max<size_t>(digits.size(), 1));
  }
  return spelling;
}

// Returns "/" for "2023/07/01", and "-Q" for "2023-Q3".
std::string_view get_year_separator(std::string_view sortable_date) {
  const std::string_view rest = sortable_date.substr(std::string_view("YYYY").size());
  return rest.substr(0, rest.find_first_of("0123456789"));
}

}  // namespace

bool is_date_condition(const FilterCondition& condition) {
  return !condition.is_numeric && (parse_timestamp(condition.text) || resembles_date(condition.text));
}

DateFilter::DateFilter(const FilterCondition& condition, CellRules rules, bool checks_notation,
                       std::span<uint8_t> classes)
    : condition_(condition),
      rules_(std::move(rules)),
      operand_(parse_timestamp(condition.text)),
      is_operand_sortable_(is_sortable_date(condition.text)),
      checks_notation_(checks_notation),
      classes_(classes) {}

template <typename Predicate>
void DateFilter::filter_next_row(Predicate is_accepted) {
  if (classes_[row_count_] != kFilteredRowClass && !is_accepted()) classes_[row_count_] = kFilteredRowClass;
  ++row_count_;
}

void DateFilter::append_timestamps(std::span<const std::optional<Timestamp>> values) {
  for (const std::optional<Timestamp>& value : values)
    filter_next_row([&] { return value && accepts_timestamp(*value); });
}

void DateFilter::append_numbers(NumericBatch values) {
  const auto filter_numbers = [this](auto numbers) {
    for (const double number : numbers)
      filter_next_row([&] { return !std::isnan(number) && accepts_text(format_number(number)); });
  };
  std::visit(filter_numbers, values);
}

void DateFilter::set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) {
  dictionary_ = texts;
  dictionary_results_.assign(texts.size(), std::nullopt);
}

void DateFilter::append_indices(std::span<const uint32_t> indices) {
  for (const uint32_t index : indices) {
    filter_next_row([&] {
      std::optional<bool>& result = dictionary_results_[index];
      if (!result) result = accepts_text(trim_text(dictionary_[index]));
      return *result;
    });
  }
}

bool DateFilter::accepts_timestamp(Timestamp value) const {
  if (!operand_) {
    throw InvalidValueError(row_count_,
                            fmt::format("the filter's value {} is not an ISO 8601 date; expected a form such "
                                        "as \"2023-07-01\" or \"2023-07-01 14:30:00\"",
                                        quote_excerpt(condition_.text)));
  }
  return condition_.accepts_order(value <=> *operand_);
}

bool DateFilter::accepts_text(std::string_view text) const {
  if (text.empty() || rules_.is_missing_text(text)) return false;
  if (checks_notation_ && !is_byte_order_valid(text)) {
    throw InvalidValueError(
        row_count_,
        fmt::format("value {} cannot be compared with the filter's date {}, because text is compared in byte order; "
                    "write both in the same ISO 8601 form, such as YYYY-MM-DD, store the column as Parquet dates, or "
                    "add the value to missing_values",
                    quote_excerpt(text), quote_excerpt(condition_.text)));
  }
  return condition_.accepts_text(text);
}

bool DateFilter::is_byte_order_valid(std::string_view text) const {
  if (const std::optional<Timestamp> value = parse_timestamp(text); value && operand_)
    return accepts_timestamp(*value) == condition_.accepts_text(text);
  if (is_operand_sortable_ && is_sortable_date(text)) {
    if (get_year_separator(text) != get_year_separator(condition_.text)) return false;
    if (text.size() == condition_.text.size()) return true;
    // "2023-07-15" is >= "2023-07" in both orders, but is not <= "2023-07" in byte order.
    if (text.starts_with(condition_.text))
      return condition_.comparison == Comparison::kLess || condition_.comparison == Comparison::kGreaterOrEqual;
    return !condition_.text.starts_with(text);
  }
  if (condition_.comparison != Comparison::kEqual && condition_.comparison != Comparison::kNotEqual) return false;
  if (text == condition_.text || !resembles_date(text)) return true;
  const DateSpelling cell = analyze_spelling(text);
  const DateSpelling operand = analyze_spelling(condition_.text);
  return cell.notation == operand.notation && cell.content != operand.content;
}

}  // namespace exactsplit
