#include "input/cells/column_sink.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

#include "common/canonical_json.h"
#include "input/cells/formatted_number.h"
#include "input/cells/missing_numbers.h"
#include "input/cells/value_text.h"
#include "model/settings.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// No value is -0.
constexpr auto kNoNumberBits = std::bit_cast<uint64_t>(-0.0);
constexpr uint64_t kHashTableEntryBytes = 80;

std::string suggest_remedy(const std::string& text, const CellRules& rules) {
  const std::optional<NumberFormat> format = suggest_number_format({&text, 1});
  if (!format && rules.type.kind == TypeKind::kNumber)
    return "correct the value or the column's entry of types, or add the value to missing_values";
  if (!format) {
    return "correct the value; in a feature, a score or a filter's column it may instead be added to missing_values, "
           "and a feature may be listed in categorical";
  }
  const nlohmann::json options = encode_csv_syntax({*format});
  std::vector<std::string> assignments;
  for (const auto& [key, value] : options.items())
    assignments.push_back(fmt::format("input.csv.{} to {}", key, value.dump()));
  return fmt::format("for such numbers in CSV, set {}{}", fmt::join(assignments, " and "),
                     format->thousands_separator ? "" : ", and input.csv.thousands_separator if they have one");
}

// Returns whether `text` is "true", "false" or a number with a decimal comma.
bool is_convertible_to_number(std::string_view text) { return !std::isnan(parse_number(text, ',').value_or(NAN)); }

// Returns the value of a number such as "$5" or "99.000" that only the job's number format gives it.
std::optional<double> parse_formatted_category(std::string_view text, const CellRules& rules) {
  if (rules.number_format == nullptr || rules.missing_texts.empty()) return std::nullopt;
  const std::optional<double> number = parse_formatted_number(text, *rules.number_format);
  return number && !std::isnan(*number) && number != parse_number(text) ? number : std::nullopt;
}

// With thousands points "99.000" is 99000, but it would be normalized to the category "99".
bool loses_thousands(std::string_view text, const CellRules& rules) {
  return rules.number_format != nullptr && rules.number_format->thousands_separator == '.' && text.ends_with(".000") &&
         rules.normalize_category(text) != text && remove_number_formatting(text, *rules.number_format);
}

// Returns the first of `count` new elements.
std::vector<uint32_t>::iterator append_codes(std::vector<uint32_t>& codes, size_t count) {
  codes.resize(codes.size() + count);
  return codes.end() - static_cast<ptrdiff_t>(count);
}

template <typename Value>
void consume_masked(const NumericConsumer& consume, uint64_t offset, std::span<const Value> values,
                    std::span<const double> missing_numbers) {
  if (missing_numbers.empty()) return consume(offset, values);
  alignas(64) std::array<Value, kMaxBatchRows> masked_values;
  mask_missing_numbers(values, missing_numbers, masked_values.data());
  consume(offset, std::span<const Value>(masked_values.data(), values.size()));
}

}  // namespace

void append_formatted_times(std::span<const std::optional<Timestamp>> values,
                            const std::function<std::string(Timestamp)>& format_time, ColumnSink& sink) {
  std::map<std::optional<Timestamp>, uint32_t> indices_by_value;
  std::vector<std::string> texts;
  std::vector<uint32_t> indices;
  for (const std::optional<Timestamp>& value : values) {
    const auto [entry, is_new] = indices_by_value.try_emplace(value, texts.size());
    if (is_new) texts.push_back(value ? format_time(*value) : "");
    indices.push_back(entry->second);
  }
  const std::vector<std::string_view> dictionary(texts.begin(), texts.end());
  sink.set_dictionary(dictionary, '.');
  sink.append_indices(indices);
}

NumberSink::NumberSink(const NumericConsumer& consume, CellRules rules, RowPredicate is_ignored)
    : consume_(consume),
      rules_(std::move(rules)),
      is_ignored_(std::move(is_ignored)),
      needs_texts_(std::ranges::any_of(rules_.non_numeric_missing_texts, is_convertible_to_number)) {}

void NumberSink::append_numbers(NumericBatch values) {
  mask_batches(values, skip_rows(std::visit(std::ranges::size, values)), consume_);
}

void NumberSink::mask_batches(NumericBatch values, uint64_t offset, const NumericConsumer& consume) const {
  std::visit(
      [&](auto remaining) {
        while (!remaining.empty()) {
          const size_t size = std::min(remaining.size(), kMaxBatchRows);
          consume_masked(consume, offset, remaining.first(size), rules_.missing_numbers);
          offset += size;
          remaining = remaining.subspan(size);
        }
      },
      values);
}

void NumberSink::set_dictionary(std::span<const std::string_view> texts, char decimal_separator) {
  dictionary_ = texts;
  decimal_separator_ = decimal_separator;
  dictionary_numbers_.assign(texts.size(), std::nullopt);
}

void NumberSink::append_indices(std::span<const uint32_t> indices) {
  for (; !indices.empty(); indices = indices.subspan(batch_.size())) {
    batch_.resize(std::min(indices.size(), kMaxBatchRows));
    for (size_t row = 0; row < batch_.size(); ++row) {
      std::optional<double>& number = dictionary_numbers_[indices[row]];
      if (!number) number = convert_text(dictionary_[indices[row]], row_count_ + row);
      batch_[row] = number.value_or(NAN);
    }
    append_numbers(std::span<const double>(batch_));
  }
}

std::optional<double> NumberSink::convert_text(std::string_view text, uint64_t row_offset) const {
  const std::optional<double> number = parse_number(text, decimal_separator_);
  if ((!number || needs_texts_) && rules_.is_missing_text(text)) return NAN;
  if (number || (is_ignored_ && is_ignored_(row_offset))) return number;
  throw InvalidValueError(row_offset, fmt::format("value {} is not a number; {}", quote_excerpt(text),
                                                  suggest_remedy(std::string(text), rules_)));
}

TextSink::TextSink(size_t expected_row_count, CellRules rules, RowPredicate is_ignored)
    : rules_(std::move(rules)), is_ignored_(std::move(is_ignored)) {
  codes_.reserve(expected_row_count);
}

TextColumn TextSink::take_column() {
  TextColumn column{std::exchange(codes_, {}), std::vector<std::string>(codes_by_text_.size())};
  while (!codes_by_text_.empty()) {
    auto entry = codes_by_text_.extract(codes_by_text_.begin());
    column.texts[entry.mapped()] = std::move(entry.key());
  }
  taken_row_count_ += column.codes.size();
  text_bytes_ = 0;
  codes_by_number_bits_.clear();
  recent_numbers_.clear();
  std::ranges::fill(dictionary_codes_, kNoCode);
  return column;
}

void TextSink::append_numbers(NumericBatch values) {
  const size_t cache_size = std::bit_ceil(std::clamp<size_t>(8 * codes_by_number_bits_.size(), 256, 16384));
  if (recent_numbers_.size() < cache_size) recent_numbers_.assign(cache_size, {kNoNumberBits, kNoCode});
  std::visit(
      [this](auto numbers) {
        auto code = append_codes(codes_, numbers.size());
        auto* const recent_numbers = recent_numbers_.data();
        const int shift = 64 - std::countr_zero(recent_numbers_.size());
        for (const double number : numbers) {
          const auto bits = std::bit_cast<uint64_t>(number);
          auto& recent = recent_numbers[((bits ^ bits >> 32) * 0x9E3779B97F4A7C15) >> shift];  // Fibonacci hashing.
          if (recent.first != bits) [[unlikely]]
            recent = {bits, intern_number(number)};
          *code = recent.second != kNoCode ? recent.second
                                           : handle_invalid_text(format_number(number), code - codes_.begin());
          ++code;
        }
      },
      values);
}

void TextSink::set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) {
  dictionary_ = texts;
  dictionary_codes_.assign(texts.size(), kNoCode);
}

void TextSink::append_indices(std::span<const uint32_t> indices) {
  auto code = append_codes(codes_, indices.size());
  for (const uint32_t index : indices) {
    uint32_t& text_code = dictionary_codes_[index];
    if (text_code == kNoCode) text_code = intern_text(trim_text(dictionary_[index]));
    *code =
        text_code != kNoCode ? text_code : handle_invalid_text(trim_text(dictionary_[index]), code - codes_.begin());
    ++code;
  }
}

uint32_t TextSink::handle_invalid_text(std::string_view text, size_t index) {
  const uint64_t row_offset = taken_row_count_ + index;
  if (is_ignored_ && is_ignored_(row_offset)) return intern_text("");
  if (rules_.type.kind == TypeKind::kNumber) {
    throw InvalidValueError(row_offset,
                            fmt::format("value {} is too large for a category of the type \"number\"; expected "
                                        "a magnitude below 2^53; remove the column from types",
                                        quote_excerpt(text)));
  }
  if (rules_.checks_missing_spellings && rules_.is_respelled_missing_interval(text)) {
    throw InvalidValueError(row_offset, fmt::format("value {} is an interval which missing_values spells differently; "
                                                    "spell it as that entry, or add this spelling",
                                                    quote_excerpt(text)));
  }
  if (loses_thousands(text, rules_)) {
    throw InvalidValueError(row_offset, fmt::format("value {} has a thousands point, but would be the category {}; use "
                                                    "the column as a number, or write it without separators",
                                                    quote_excerpt(text), quote_excerpt(normalize_class_text(text))));
  }
  throw InvalidValueError(
      row_offset,
      fmt::format(
          "value {} {}", quote_excerpt(text),
          is_valid_utf8(text)
              ? "is a number in missing_values, but categories are compared as text; add this spelling as a string"
              : R"(is not valid UTF-8; for CSV, set input.csv.encoding, such as "windows-1252")"));
}

uint32_t TextSink::intern_text(std::string_view text) {
  const std::optional<double> number = parse_formatted_category(text, rules_);
  if (!is_valid_utf8(text) || (!number && rules_.checks_missing_spellings && rules_.is_respelled_missing_number(text)))
    return kNoCode;
  if (rules_.checks_missing_spellings && rules_.is_respelled_missing_interval(text)) return kNoCode;
  const bool is_missing = number ? std::ranges::binary_search(rules_.missing_numbers, *number) ||
                                       std::ranges::binary_search(rules_.missing_texts, text)
                                 : rules_.is_missing_text(text);
  // A policy does not record input.csv, so its exported SQL knows only the listed spellings.
  if (number && is_missing && rules_.checks_missing_spellings &&
      !std::ranges::binary_search(rules_.missing_texts, text))
    return kNoCode;
  const bool keeps_spelling = !is_missing && loses_thousands(text, rules_);
  if (keeps_spelling && rules_.checks_missing_spellings) return kNoCode;
  std::string category = is_missing ? "" : keeps_spelling ? std::string(text) : rules_.normalize_category(text);
  const auto [entry, is_new] = codes_by_text_.try_emplace(std::move(category), codes_by_text_.size());
  if (is_new) text_bytes_ += kHashTableEntryBytes + entry->first.size();
  return entry->second;
}

uint32_t TextSink::intern_number(double value) {
  const auto [entry, is_new] = codes_by_number_bits_.try_emplace(std::bit_cast<uint64_t>(value));
  // Several integers would be one category.
  const bool is_rounded = rules_.type.kind == TypeKind::kNumber && std::abs(value) >= kMinRoundedInteger;
  if (is_new) entry->second = is_rounded ? kNoCode : intern_text(std::isnan(value) ? "" : format_number(value));
  return entry->second;
}

}  // namespace exactsplit
