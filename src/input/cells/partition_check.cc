#include "input/cells/partition_check.h"

#include <algorithm>
#include <cmath>

#include "input/cells/date_text.h"
#include "input/cells/value_text.h"
#include "model/text.h"

namespace exactsplit {

bool is_float32_equivalent(const DirectoryCheck& check, const std::string& directory_text) {
  constexpr double kMaxWidenedEdge = 1 << 18;
  const double number = parse_number(directory_text).value_or(NAN);
  if (!check.widens_edges || !(std::abs(number) < kMaxWidenedEdge)) return false;
  const auto float32 = static_cast<float>(number);
  return parse_number(fmt::to_string(float32)) == number &&
         std::ranges::all_of(check.comparisons, [&](const FilterCondition& comparison) {
           return comparison.accepts_number(number) == comparison.accepts_number(float32);
         });
}

PartitionCheckSink::PartitionCheckSink(std::string directory_text, bool accepts_float32)
    : directory_text_(std::move(directory_text)),
      directory_number_(parse_number(directory_text_)),
      directory_timestamp_(parse_timestamp(directory_text_)),
      accepts_float32_(accepts_float32) {}

void PartitionCheckSink::append_timestamps(std::span<const std::optional<Timestamp>> values) {
  for (const std::optional<Timestamp>& value : values)
    check_cell(value ? value == directory_timestamp_ : matches_number(NAN));
}

void PartitionCheckSink::append_numbers(NumericBatch values) {
  std::visit(
      [this](auto numbers) {
        for (const double number : numbers) check_cell(matches_number(number));
      },
      values);
}

void PartitionCheckSink::set_dictionary(std::span<const std::string_view> texts, char decimal_separator) {
  dictionary_ = texts;
  decimal_separator_ = decimal_separator;
  matched_indices_.assign(texts.size(), false);
}

void PartitionCheckSink::append_indices(std::span<const uint32_t> indices) {
  for (const uint32_t index : indices) {
    check_cell(matched_indices_[index] || matches_text(dictionary_[index]));
    matched_indices_[index] = true;
  }
}

bool PartitionCheckSink::matches_number(double value) const {
  if (!directory_number_) return false;
  if (std::isnan(value)) return std::isnan(*directory_number_);
  return value == *directory_number_ || (accepts_float32_ && value == static_cast<float>(*directory_number_));
}

bool PartitionCheckSink::matches_text(std::string_view text) const {
  // Iceberg encodes a space in a directory name as '+'.
  const auto is_equal = [](char cell, char directory) {
    return cell == directory || (cell == ' ' && directory == '+');
  };
  if (std::ranges::equal(text, directory_text_, is_equal)) return true;
  text = trim_text(text);
  if (std::ranges::equal(text, trim_text(directory_text_), is_equal)) return true;
  if (directory_timestamp_ && parse_timestamp(text) == directory_timestamp_) return true;
  const std::optional<double> number = parse_number(text, decimal_separator_);
  return number && matches_number(*number);
}

void PartitionCheckSink::check_cell(bool is_match) {
  if (!is_match) {
    throw InvalidValueError(
        row_count_, fmt::format("the cell differs from the value {} of the partition directory with this column's "
                                "name, which DuckDB and Spark would read instead; rename the directory or the column",
                                quote_excerpt(directory_text_)));
  }
  ++row_count_;
}

}  // namespace exactsplit
