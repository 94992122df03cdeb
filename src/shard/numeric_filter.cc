#include "shard/numeric_filter.h"

#include <cmath>

#include "common/canonical_json.h"
#include "input/column_sink.h"
#include "input/value_text.h"
#include "model/text.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

// Filters the rows whose float64 equals the operand's, by the digits that the file stores.
class TieFilter final : public ColumnSink {
 public:
  TieFilter(const FilterCondition& condition, const std::vector<bool>& is_tied, std::span<uint8_t> classes)
      : condition_(condition), is_tied_(is_tied), classes_(classes) {}

  [[nodiscard]] bool is_numeric() const override { return false; }
  [[nodiscard]] bool needs_stored_integers() const override { return true; }

  void append_numbers(NumericBatch values) override {
    // A source passes integers of 53 bits as numbers, and -2^53 is one.
    const std::string text = condition_.number == -kMinRoundedInteger ? shortest_text_ : "";
    for (size_t count = std::visit([](auto numbers) { return numbers.size(); }, values); count > 0; --count)
      filter_next_row(text);
  }

  void set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) override {
    dictionary_ = texts;
  }

  void append_indices(std::span<const uint32_t> indices) override {
    for (const uint32_t index : indices) filter_next_row(dictionary_[index]);
  }

 private:
  void filter_next_row(std::string_view text) {
    if (is_tied_[row_count_] && !condition_.accepts_order(compare_cell(text))) classes_[row_count_] = kFilteredRowClass;
    ++row_count_;
  }

  // A cell whose `text` is no integer stands for the shortest decimal of its float64.
  [[nodiscard]] std::strong_ordering compare_cell(std::string_view text) const {
    text = trim_text(text);
    const auto integer = parse_integer(normalize_class_text(text.substr(text.starts_with('+') ? 1 : 0)));
    if (integer && condition_.integer) return *integer <=> *condition_.integer;
    const std::string cell_text = integer ? fmt::to_string(*integer) : shortest_text_;
    if (cell_text == operand_text_) return std::strong_ordering::equal;
    throw InvalidValueError(
        row_count_,
        fmt::format("value {} cannot be compared with the filter's {}, because both round to one float64; {}",
                    cell_text, operand_text_,
                    integer ? "give the filter a 64-bit integer without a fraction or an exponent, or a string"
                            : "store the column as integers"));
  }

  const FilterCondition& condition_;
  const std::string operand_text_ = condition_.format_operand();
  const std::string shortest_text_ = format_number(condition_.number);
  const std::vector<bool>& is_tied_;
  std::span<uint8_t> classes_;
  uint64_t row_count_ = 0;
  std::span<const std::string_view> dictionary_;
};

}  // namespace

void apply_numeric_condition(const Dataset& dataset, const FilterCondition& condition, RowRange rows,
                             std::span<uint8_t> classes) {
  if (condition.integer && dataset.get_reader_version() < 3) {
    throw_invalid_input(
        "cannot filter column {} by {}: the inventory has reader version {}, which rounds such integers; run "
        "`exactsplit inventory` again, or set input.reader_version to that version to repeat an earlier result",
        quote_text(condition.column), condition.format_operand(), dataset.get_reader_version());
  }
  const bool resolves_ties = dataset.get_reader_version() >= 3 && std::abs(condition.number) >= kMinRoundedInteger;
  std::vector<bool> is_tied;
  dataset.read_numbers(condition.column, rows, [&](uint64_t offset, NumericBatch batch) {
    const auto filter_values = [&](auto values) {
      for (size_t index = 0; index < values.size(); ++index) {
        if (resolves_ties && values[index] == condition.number) {
          is_tied.resize(rows.size());
          is_tied[offset + index] = true;
        } else if (!condition.accepts_number(values[index])) {
          classes[offset + index] = kFilteredRowClass;
        }
      }
    };
    std::visit(filter_values, batch);
  });
  if (is_tied.empty()) return;
  TieFilter sink(condition, is_tied, classes);
  dataset.read_cells(condition.column, rows, sink);
}

}  // namespace exactsplit
