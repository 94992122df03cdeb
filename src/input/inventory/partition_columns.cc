#include "input/inventory/partition_columns.h"

#include <arrow/util/uri.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>
#include <set>

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/rational.h"
#include "input/cells/decimal.h"
#include "input/cells/earlier_word_rules.h"
#include "input/cells/value_text.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "model/reader_rules.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// DuckDB writes a null as NULL before release 1.5, and reads that in any case. Iceberg writes null.
bool is_null(std::string_view text, uint32_t reader_version) {
  return text.empty() || text == "NULL" ||
         (reader_rules::kLowerCaseNullPartition.applies_to(reader_version) && convert_to_lower_case(text) == "null");
}

bool is_boolean(std::string_view text) {
  return text == "true" || text == "false" || text == "True" || text == "False";
}

bool is_number_matching(const std::string& text, const std::regex& expression) {
  constexpr size_t kMaxNumberLength = 80;
  return text.size() <= kMaxNumberLength && parse_number(text) && std::regex_match(text, expression);
}

// Matches the shortest forms that C++, Java, Python and Rust print. Codes such as 02134, 1.10 and 12e3 do not match.
bool is_float(const std::string& text) {
  static const std::regex expression(
      R"(-?((0|[1-9]\d*)(\.(0|\d*[1-9]))?|[1-9](\.\d+)?[eE][+-]?\d+|inf|Infinity|nan|NaN))");
  return is_number_matching(text, expression);
}

// Returns false for the codes among the texts of is_float, such as 1E03, 1e3 and 2E417. Only Java and Rust print a
// positive exponent without its sign: Java after a fraction from 1.0E7 on, and Rust from 1e16 on.
bool has_printed_exponent(const std::string& text) {
  static const std::regex expression(R"(.*[eE][+-]\d+|.*\.\d+E([7-9]|[1-9]\d+)|.*e(1[6-9]|[2-9]\d|[1-3]\d\d))");
  if (text.find_first_of("eE") == std::string::npos) return true;
  const double number = parse_number(text).value_or(0);
  return std::isfinite(number) && number != 0 && std::regex_match(text, expression);
}

std::optional<size_t> find_decimal_scale(const std::string& text, uint32_t reader_version) {
  static const std::regex expression(R"(-?(0|[1-9]\d*)\.\d+)");
  // Arrow, Java and Python print a decimal below 1e-6 as 0E-18 or 1.00000000000E-7.
  static const std::regex scientific_expression(R"((0|-?[1-9](\.\d+)?)E-([7-9]|[1-9]\d))");
  if (is_number_matching(text, expression)) return text.size() - text.find('.') - 1;
  if (!reader_rules::kPartitionNumberSpellings.applies_to(reader_version) ||
      !is_number_matching(text, scientific_expression))
    return std::nullopt;
  const size_t exponent_index = text.find('E');
  return exponent_index - std::min(text.find('.'), exponent_index - 1) - 1 +
         std::stoul(text.substr(exponent_index + 2));
}

std::string normalize_decimal(std::string text, size_t scale) {
  if (text.find('E') == std::string::npos) return format_decimal_text(std::move(text));
  text.erase(text.find('E'));
  std::erase(text, '.');
  return format_scaled_decimal(std::move(text), static_cast<int32_t>(scale));
}

bool is_integer(std::string_view text) { return text.find_first_not_of("-0123456789") == std::string_view::npos; }

// If `may_be_padded`, an integer may be a float64 whose shortest digits Rust has padded with zeros.
std::string normalize_number(const std::string& text, bool may_be_padded) {
  const double number = parse_number(text).value_or(0);
  // An integer may have more digits than a float64.
  if (number != 0 && is_integer(text) &&
      !(may_be_padded && parse_rational(text) == parse_rational(format_number(number))))
    return text;
  return std::isnan(number) ? "" : format_number(number);
}

}  // namespace

std::vector<PartitionColumn> parse_partition_columns(std::string_view uri) {
  std::vector<PartitionColumn> columns;
  if (uri.find('=') == std::string_view::npos) return columns;
  for (const std::string_view directory : split_path(get_directory(uri))) {
    if (!is_partition_name(directory)) continue;
    const size_t separator = directory.find('=');
    const std::string_view value = directory.substr(separator + 1);
    columns.push_back({arrow::util::UriUnescape(directory.substr(0, separator)),
                       value == "__HIVE_DEFAULT_PARTITION__" ? "" : arrow::util::UriUnescape(value)});
  }
  return columns;
}

PartitionValues::PartitionValues(const Inventory& inventory, std::span<const std::string> text_names,
                                 std::map<std::string, std::string> pinned_texts)
    : reader_version_(inventory.reader_version), pinned_texts_(std::move(pinned_texts)) {
  std::set<std::pair<std::string, std::string>> values;
  std::string_view directory;
  for (const InputFile& file : inventory.files) {
    if (std::exchange(directory, get_directory(file.uri)) == get_directory(file.uri)) continue;
    for (auto& [name, text] : parse_partition_columns(file.uri)) {
      if (!is_null(text, reader_version_)) values.emplace(std::move(name), std::move(text));
    }
  }
  std::map<std::pair<std::string_view, std::string>, std::string_view> texts_by_number;
  for (const auto& [name, text] : values) {
    const std::optional<size_t> scale = find_decimal_scale(text, reader_version_);
    PossibleTypes& types = types_by_name_.try_emplace(name, PossibleTypes{.decimal_scale = scale}).first->second;
    types.is_boolean = types.is_boolean && is_boolean(text);
    types.is_float = types.is_float && is_float(text);
    if (scale != types.decimal_scale) types.decimal_scale.reset();
    types.has_typed_value = types.has_typed_value || is_boolean(text) || is_float(text) || scale;
    types.is_integer = types.is_integer && is_integer(text);
    if (!reader_rules::kPartitionNumberSpellings.applies_to(reader_version_) || !types.is_float) continue;
    // Two different numbers must not become one text.
    const std::string_view first_text =
        texts_by_number.try_emplace({name, normalize_number(text, false)}, text).first->second;
    types.is_float =
        has_printed_exponent(text) && (first_text == text || parse_rational(first_text) == parse_rational(text));
  }
  for (auto& [name, types] : types_by_name_) {
    if (!types.is_float && is_version_column(name, reader_version_)) types.decimal_scale.reset();
  }
  for (const auto& [name, text] : values) {
    PossibleTypes& types = types_by_name_.at(name);
    if (!reader_rules::kDeclaredTypes.applies_to(reader_version_) || !types.decimal_scale || types.is_float ||
        normalize_decimal(text, *types.decimal_scale) == normalize_class_text(text))
      continue;
    types.decimal_scale.reset();
    types.ambiguous_text = text;
  }
  for (const std::string& name : text_names) types_by_name_[name] = {.is_boolean = false, .is_float = false};
  for (const auto& [name, text] : values) {
    std::string normalized_text = normalize_text(name, text);
    const PossibleTypes& types = types_by_name_.at(name);
    // A column of floats rounds the integers and decimals that other columns read as spelled.
    if (normalized_text != text || ((types.is_float || types.decimal_scale) && normalize_number(text, true) != text))
      type_dependent_texts_.emplace(fmt::format("{}={}", name, text), std::move(normalized_text));
  }
}

std::vector<std::string> PartitionValues::list_mixed_columns() const {
  std::vector<std::string> names;
  for (const auto& [name, types] : types_by_name_) {
    if (types.has_typed_value && !types.is_boolean && !types.is_float && !types.decimal_scale) names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

std::map<std::string, std::string> PartitionValues::list_ambiguous_texts() const {
  std::map<std::string, std::string> texts;
  for (const auto& [name, types] : types_by_name_) {
    if (!types.ambiguous_text.empty()) texts.emplace(name, types.ambiguous_text);
  }
  return texts;
}

std::optional<std::string> PartitionValues::find_text(const std::string& uri, const std::string& column_name,
                                                      bool keeps_spelling) const {
  std::optional<std::string> text;
  for (PartitionColumn& partition : parse_partition_columns(uri)) {
    if (partition.name != column_name) continue;
    if (text) {
      throw_invalid_input("cannot read file {}: two directories supply the column {}", quote_text(uri),
                          quote_text(column_name));
    }
    text = std::move(partition.text);
  }
  if (text && keeps_spelling) return is_null(*text, reader_version_) ? "" : *text;
  return text ? std::optional(normalize_text(column_name, *text)) : std::nullopt;
}

Bytes PartitionValues::encode_texts(const std::string& uri) const {
  ByteWriter writer;
  for (const auto& [name, text] : parse_partition_columns(uri)) writer.write_string(normalize_text(name, text));
  return writer.take_bytes();
}

std::string PartitionValues::normalize_text(const std::string& column_name, const std::string& text) const {
  if (!reader_rules::kTypedPartitions.applies_to(reader_version_)) return text;
  if (is_null(text, reader_version_)) return "";
  if (!pinned_texts_.empty()) {
    const auto entry = pinned_texts_.find(fmt::format("{}={}", column_name, text));
    if (entry != pinned_texts_.end()) return entry->second;
  }
  const PossibleTypes& types = types_by_name_.at(column_name);
  if (types.is_boolean) return parse_number(text) == 1 ? "true" : "false";
  const bool is_scientific_float = types.is_float && text.find('E') != std::string::npos;
  if (types.decimal_scale && reader_rules::kDecimalDigits.applies_to(reader_version_) && !is_scientific_float)
    return normalize_decimal(text, *types.decimal_scale);
  return types.is_float || types.decimal_scale
             ? normalize_number(
                   text, reader_rules::kPartitionNumberSpellings.applies_to(reader_version_) && !types.is_integer)
             : text;
}

}  // namespace exactsplit
