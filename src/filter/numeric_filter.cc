#include "filter/numeric_filter.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "common/canonical_json.h"
#include "input/cells/column_sink.h"
#include "input/cells/formatted_number.h"
#include "input/cells/value_text.h"
#include "model/reader_rules.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// An operand from which on several integers share one float64.
struct LargeOperand {
  explicit LargeOperand(const FilterCondition& comparison) : condition(comparison) {}

  const FilterCondition& condition;
  std::string text = condition.format_operand();
  std::string shortest_text = format_number(condition.number);
  Rational value = parse_rational(text).value_or(0);
  Rational shortest_value = parse_rational(shortest_text).value_or(0);
};

using LargeOperands = std::multimap<double, LargeOperand>;  // By their float64.

// Filters the rows whose float64 equals a large operand's, by the digits that the file stores.
class TieFilter final : public ColumnSink {
 public:
  // `tied_numbers` has the float64 of each such row, and 0 for the others.
  TieFilter(const Dataset& dataset, const LargeOperands& operands, std::span<const double> tied_numbers,
            FilterPass& pass)
      : number_format_(dataset.get_number_format()),
        reads_all_digits_(reader_rules::kExactFilterFractions.applies_to(dataset.get_reader_version())),
        operands_(operands),
        tied_numbers_(tied_numbers),
        pass_(pass) {}

  [[nodiscard]] bool is_numeric() const override { return false; }
  [[nodiscard]] bool needs_stored_integers() const override { return true; }
  [[nodiscard]] bool needs_decimal_texts() const override { return reads_all_digits_; }

  void append_numbers(NumericBatch values) override {
    // A source passes integers of 53 bits as numbers, and -2^53 is one.
    static const std::string least_integer = format_number(-kMinRoundedInteger);
    for (size_t count = std::visit([](auto numbers) { return numbers.size(); }, values); count > 0; --count)
      filter_next_row(tied_numbers_[row_count_] == -kMinRoundedInteger ? least_integer : std::string_view());
  }

  void set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) override {
    dictionary_ = texts;
  }

  void append_indices(std::span<const uint32_t> indices) override {
    for (const uint32_t index : indices) filter_next_row(dictionary_[index]);
  }

 private:
  void filter_next_row(std::string_view text) {
    if (tied_numbers_[row_count_] != 0) filter_tied_row(trim_text(text));
    ++row_count_;
  }

  // Returns nothing if the cell stands for the shortest decimal of its float64.
  [[nodiscard]] std::optional<Rational> parse_digits(std::string_view text) const {
    if (reads_all_digits_) return parse_exact_number(text, number_format_);
    const auto integer = parse_integer(normalize_class_text(text.substr(text.starts_with('+') ? 1 : 0)));
    return integer ? parse_rational(fmt::to_string(*integer)) : std::nullopt;
  }

  void filter_tied_row(std::string_view text) {
    const std::optional<Rational> digits = parse_digits(text);
    // A writer prints an exponent only for a float, which may have lost digits.
    const bool is_exact = digits && (text.find_first_of("eE") == std::string_view::npos ||
                                     remove_number_formatting(text, number_format_));
    const LargeOperand* undecided = nullptr;
    const auto [first, last] = operands_.equal_range(tied_numbers_[row_count_]);
    for (const auto& [number, operand] : std::ranges::subrange(first, last)) {
      const int order = cmp(digits.value_or(operand.shortest_value), operand.value);
      if (order != 0 && !(is_exact && operand.condition.integer)) {
        undecided = &operand;
      } else if (operand.condition.accepts_order(order <=> 0)) {
        return;
      }
    }
    if (undecided == nullptr) return pass_.remove_row(row_count_);
    if (pass_.try_defer_row(row_count_)) return;
    throw InvalidValueError(
        row_count_,
        fmt::format("value {} cannot be compared with the filter's {}, because both round to one float64; {}",
                    digits ? text : undecided->shortest_text, undecided->text,
                    is_exact ? "give the filter a 64-bit integer without a fraction or an exponent, or a string"
                             : "store the column as integers"));
  }

  const NumberFormat& number_format_;
  bool reads_all_digits_;  // Also those of fractions and formatted numbers.
  const LargeOperands& operands_;
  std::span<const double> tied_numbers_;
  FilterPass& pass_;
  uint64_t row_count_ = 0;
  std::span<const std::string_view> dictionary_;
};

}  // namespace

void apply_numeric_condition(const Dataset& dataset, const FilterCondition& condition, RowRange rows,
                             FilterPass& pass) {
  const bool resolves_ties = reader_rules::kExactFilterIntegers.applies_to(dataset.get_reader_version());
  std::vector<double> numbers;
  LargeOperands large_operands;
  for (const FilterCondition& comparison : condition.list_comparisons()) {
    if (comparison.integer && !resolves_ties) {
      throw_invalid_input(
          "cannot filter column {} by {}: the inventory has reader version {}, which rounds such integers; run "
          "`exactsplit inventory` again, or set input.reader_version to that version to repeat an earlier result",
          quote_text(condition.column), comparison.format_operand(), dataset.get_reader_version());
    }
    // A replay would compare the texts.
    if (std::isinf(comparison.number) && !reader_rules::kInfiniteOperands.applies_to(dataset.get_reader_version()) &&
        dataset.get_cell_rules(condition.column).type.kind == TypeKind::kUndeclared) {
      throw_invalid_input(
          "cannot filter column {} by {}: the inventory has reader version {}, which compares that as text; run "
          "`exactsplit inventory` again, or declare the column in types (--type) as \"number\"",
          quote_text(condition.column), comparison.format_operand(), dataset.get_reader_version());
    }
    numbers.push_back(comparison.number);
    if (resolves_ties && std::abs(comparison.number) >= kMinRoundedInteger && std::isfinite(comparison.number))
      large_operands.emplace(comparison.number, comparison);
  }
  std::ranges::sort(numbers);
  const auto accepts_number = [&](double value) {
    if (condition.comparison != Comparison::kIn) return condition.accepts_number(value);
    return !std::isnan(value) && std::ranges::binary_search(numbers, value);
  };
  std::vector<double> tied_numbers;
  const auto filter_batch = [&](uint64_t offset, NumericBatch batch) {
    const auto filter_values = [&](auto values) {
      for (size_t index = 0; index < values.size(); ++index) {
        if (std::abs(values[index]) >= kMinRoundedInteger && large_operands.contains(values[index])) {
          tied_numbers.resize(rows.size());
          tied_numbers[offset + index] = values[index];
        } else if (!accepts_number(values[index])) {
          pass.remove_row(offset + index);
        }
      }
    };
    std::visit(filter_values, batch);
  };
  dataset.read_numbers(condition.column, rows, filter_batch, pass.create_deferral());
  if (tied_numbers.empty()) return;
  TieFilter sink(dataset, large_operands, tied_numbers, pass);
  dataset.read_cells(condition.column, rows, sink, pass.create_deferral());
}

}  // namespace exactsplit
