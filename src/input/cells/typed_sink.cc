#include "input/cells/typed_sink.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "input/cells/date_text.h"
#include "input/cells/value_text.h"
#include "model/text.h"

namespace exactsplit {
namespace {

using OptionalTime = std::optional<Timestamp>;

class DeclaredTextSink final : public ColumnSink {
 public:
  DeclaredTextSink(RowPredicate is_ignored, ColumnSink& sink) : is_ignored_(std::move(is_ignored)), sink_(sink) {}

  // So booleans and integers of any size arrive as numbers.
  [[nodiscard]] bool is_numeric() const override { return true; }
  [[nodiscard]] bool needs_csv_texts() const override { return true; }

  void append_numbers(NumericBatch values) override {
    const auto check_numbers = [this](auto numbers) {
      for (const double number : numbers) {
        if (!std::isnan(number) && !(is_ignored_ && is_ignored_(row_count_))) {
          throw InvalidValueError(row_count_, fmt::format("value {} is stored as a number or a boolean, which has no "
                                                          "spelling, but types declares text; store it as a string",
                                                          format_number(number)));
        }
        ++row_count_;
      }
      sink_.append_numbers(std::span<const float>(std::vector<float>(numbers.size(), NAN)));
    };
    std::visit(check_numbers, values);
  }

  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override {
    sink_.set_dictionary(texts, decimal_separator);
  }

  void append_indices(std::span<const uint32_t> indices) override {
    sink_.append_indices(indices);
    row_count_ += indices.size();
  }

 private:
  RowPredicate is_ignored_;
  ColumnSink& sink_;
  uint64_t row_count_ = 0;
};

class DeclaredNumberSink final : public ColumnSink {
 public:
  DeclaredNumberSink(CellRules rules, RowPredicate is_ignored, ColumnSink& sink)
      : consume_([&sink](uint64_t /*offset*/, NumericBatch batch) { sink.append_numbers(batch); }),
        parser_(consume_, std::move(rules), std::move(is_ignored)) {}

  [[nodiscard]] bool is_numeric() const override { return parser_.is_numeric(); }
  [[nodiscard]] std::span<const std::string> get_missing_texts() const override { return parser_.get_missing_texts(); }
  void append_numbers(NumericBatch values) override { parser_.append_numbers(values); }
  void append_indices(std::span<const uint32_t> indices) override { parser_.append_indices(indices); }
  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override {
    parser_.set_dictionary(texts, decimal_separator);
  }

 private:
  NumericConsumer consume_;
  NumberSink parser_;
};

class DeclaredDateSink final : public ColumnSink {
 public:
  DeclaredDateSink(CellRules rules, RowPredicate is_ignored, ColumnSink& sink)
      : rules_(std::move(rules)), is_ignored_(std::move(is_ignored)), sink_(sink) {
    for (const std::string& text : rules_.missing_texts) {
      if (const std::optional<Timestamp> value = parse_declared_date(text, rules_.type, rules_.reads_exported_dates))
        missing_times_.push_back(*value);
    }
    std::ranges::sort(missing_times_);
  }

  [[nodiscard]] bool is_numeric() const override { return false; }
  [[nodiscard]] bool accepts_timestamps() const override { return true; }

  void append_timestamps(std::span<const OptionalTime> values) override {
    convert_cells(values, [](OptionalTime value) { return value; });
  }

  void append_numbers(NumericBatch values) override {
    const auto convert_number = [this](double number) {
      return std::isnan(number) ? std::nullopt : parse_stored_number(format_number(number));
    };
    std::visit([&](auto numbers) { convert_cells(numbers, convert_number); }, values);
  }

  void set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) override {
    dictionary_ = texts;
    dictionary_times_.assign(texts.size(), std::nullopt);
  }

  void append_indices(std::span<const uint32_t> indices) override {
    convert_cells(indices, [this](uint32_t index) {
      OptionalTime& value = dictionary_times_[index];
      if (!value) value = parse_cell(trim_text(dictionary_[index]));
      return value;
    });
  }

 private:
  template <typename Value, typename Conversion>
  void convert_cells(std::span<const Value> values, Conversion convert) {
    for (; !values.empty(); values = values.subspan(batch_.size())) {
      batch_.resize(std::min(values.size(), kMaxBatchRows));
      for (size_t index = 0; index < batch_.size(); ++index, ++row_count_) {
        const OptionalTime value = convert(values[index]);
        const bool is_missing = !value || is_not_a_time(*value) || std::ranges::binary_search(missing_times_, *value);
        batch_[index] = is_missing ? std::nullopt : value;
      }
      sink_.accepts_timestamps() ? sink_.append_timestamps(batch_)
                                 : append_formatted_times(batch_, format_timestamp, sink_);
    }
  }

  [[nodiscard]] bool is_row_ignored() const { return is_ignored_ && is_ignored_(row_count_); }

  [[nodiscard]] bool is_null_token(std::string_view text) const {
    return rules_.reads_exported_dates && std::isnan(parse_number(text).value_or(0));
  }

  // A number has lost the trailing zeros of its fraction, so with the format %Y.%m, 2023.1 may be October.
  [[nodiscard]] OptionalTime parse_stored_number(const std::string& text) const {
    const OptionalTime value = parse_cell(text);
    if (!value || !rules_.reads_exported_dates || text.find('.') == std::string::npos ||
        !parse_formatted_date(text + '0', rules_.type.date_format))
      return value;
    if (is_row_ignored()) return std::nullopt;
    throw InvalidValueError(
        row_count_,
        fmt::format(
            "value {0} is stored as a number, so it may be the date {0} or {0}0 of the type {1}; store it as a string",
            text, convert_type_to_json(rules_.type).dump()));
  }

  [[nodiscard]] OptionalTime parse_cell(std::string_view text) const {
    if (text.empty() || rules_.is_missing_text(text)) return std::nullopt;
    const std::string& format = rules_.type.date_format;
    // Otherwise one column could mix both orders of day and month.
    const OptionalTime value = rules_.reads_exported_dates && contradicts_iso_order(format)
                                   ? parse_formatted_date(text, format)
                                   : parse_declared_date(text, rules_.type, rules_.reads_exported_dates);
    if (value || is_null_token(text) || is_row_ignored()) return value;
    throw InvalidValueError(row_count_,
                            fmt::format("value {} is not of the type {}; correct the value or the column's entry of "
                                        "types, or add the value to missing_values",
                                        quote_excerpt(text), convert_type_to_json(rules_.type).dump()));
  }

  CellRules rules_;
  RowPredicate is_ignored_;
  ColumnSink& sink_;
  std::vector<Timestamp> missing_times_;  // Sorted.
  uint64_t row_count_ = 0;
  std::span<const std::string_view> dictionary_;
  std::vector<OptionalTime> dictionary_times_;
  std::vector<OptionalTime> batch_;
};

}  // namespace

std::unique_ptr<ColumnSink> create_typed_sink(CellRules rules, RowPredicate is_ignored, ColumnSink& sink) {
  switch (sink.needs_stored_integers() ? TypeKind::kUndeclared : rules.type.kind) {
    case TypeKind::kText:
      return std::make_unique<DeclaredTextSink>(std::move(is_ignored), sink);
    case TypeKind::kNumber:
      if (sink.get_bin_sink() != nullptr) break;  // It applies the same rules.
      return std::make_unique<DeclaredNumberSink>(std::move(rules), std::move(is_ignored), sink);
    case TypeKind::kDate:
      return std::make_unique<DeclaredDateSink>(std::move(rules), std::move(is_ignored), sink);
    case TypeKind::kUndeclared:
      break;
  }
  return nullptr;
}

}  // namespace exactsplit
