#include "filter/text_filter.h"

#include <algorithm>
#include <bit>
#include <deque>
#include <unordered_map>

#include "common/canonical_json.h"
#include "filter/text_order.h"
#include "input/cells/date_text.h"
#include "input/cells/formatted_number.h"
#include "input/cells/value_text.h"
#include "input/inventory/partition_columns.h"
#include "input/text_batches.h"
#include "model/infinite_operands.h"
#include "model/reader_rules.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// How a cell's text relates to the operand.
enum class TextMatch : uint8_t {
  kAccepted,
  kRejected,
  kMisleadingOrder,
  kOtherLeadingZeros,  // An export that reads a code as a number removes its leading zeros.
  kOtherDateNotation,
  kOtherNumberSpelling,
  kOtherUuidSpelling,
};

bool has_only_digits(std::string_view text) { return text.find_first_not_of("0123456789") == std::string_view::npos; }

std::string_view remove_leading_zeros(std::string_view text) {
  return text.substr(std::min(text.find_first_not_of('0'), text.size() - 1));
}

TextMatch convert_result(bool is_accepted) { return is_accepted ? TextMatch::kAccepted : TextMatch::kRejected; }

// Normalizing would turn "99.000" into "99", also where it is 99000.
std::string normalize_text(const std::string& text, const Dataset& dataset, const CellRules& rules) {
  const NumberFormat& format = dataset.get_number_format();
  const bool is_grouped = reader_rules::kGroupedLiterals.applies_to(dataset.get_reader_version()) &&
                          format.thousands_separator == '.' && remove_number_formatting(text, format);
  return is_grouped ? text : rules.normalize_category(text);
}

// Compares normalized cells with one string.
class TextComparison {
 public:
  // `dataset` and `rules` must outlive the comparison.
  TextComparison(const Dataset& dataset, const CellRules& rules, FilterCondition condition)
      : dataset_(dataset), rules_(rules), condition_(normalize_condition(std::move(condition))) {}

  [[nodiscard]] const std::string& get_operand() const { return condition_.text; }

  [[nodiscard]] TextMatch match_text(const std::string& text) const {
    const TextMatch byte_match = convert_result(condition_.accepts_text(text));
    const uint32_t reader_version = dataset_.get_reader_version();
    if (!reader_rules::kFilterOrderChecks.applies_to(reader_version) || text.empty() ||
        (rules_.type.kind == TypeKind::kText && !rules_.type.is_added_to_policy))
      return byte_match;
    const bool is_ordering =
        condition_.comparison != Comparison::kEqual && condition_.comparison != Comparison::kNotEqual;
    // An operand such as "(1,000)" may be a negative number.
    if (reader_rules::kIntervalSpellings.applies_to(reader_version) &&
        (!is_ordering || !order_check_.is_formatted_number())) {
      if (const auto order = compare_intervals(text, condition_.text))
        return convert_result(condition_.accepts_order(*order));
    }
    if (rules_.type.kind == TypeKind::kText) return byte_match;
    if (is_ordering && reader_rules::kNumberNotations.applies_to(reader_version) &&
        order_check_.has_other_notation(text))
      return TextMatch::kMisleadingOrder;
    if (is_ordering) return order_check_.is_misleading(text) ? TextMatch::kMisleadingOrder : byte_match;
    const std::string& operand = condition_.text;
    if (text == operand) return byte_match;
    if (has_only_digits(operand) && remove_leading_zeros(text) == remove_leading_zeros(operand))
      return TextMatch::kOtherLeadingZeros;
    if (!reader_rules::kFilterSpellings.applies_to(reader_version)) return byte_match;
    if (operand_uuid_ && parse_uuid_digits(text) == operand_uuid_) return TextMatch::kOtherUuidSpelling;
    if (resembles_compact_date(operand) && text.find(operand.substr(0, 4)) != std::string::npos && resembles_date(text))
      return TextMatch::kOtherDateNotation;
    return spells_operand_number(text) ? TextMatch::kOtherNumberSpelling : byte_match;
  }

  // A stored number equals any spelling of itself, and a stored string only its own. A directory equals its own name.
  TextMatch match_by_stored_type(uint64_t row) {
    if (row < file_end_row_) return file_match_;
    const StoredType stored = dataset_.find_stored_type(condition_.column, row);
    const auto names_operand = [&](const PartitionColumn& column) {
      return column.name == condition_.column && column.text == condition_.text;
    };
    const bool is_equal =
        stored.type ? stored.type != ValueType::kText
                    : std::ranges::any_of(parse_partition_columns(dataset_.locate_row(row).uri), names_operand);
    file_end_row_ = stored.end_row;
    file_match_ = stored.type || is_equal ? convert_result(is_equal == (condition_.comparison == Comparison::kEqual))
                                          : TextMatch::kOtherNumberSpelling;
    return file_match_;
  }

  [[noreturn]] void throw_incomparable(TextMatch match, const std::string& text) const {
    const std::string operand = quote_excerpt(condition_.text);
    std::string reason =
        fmt::format("and the filter's {} are two spellings of one number; give the filter a JSON number", operand);
    if (match == TextMatch::kMisleadingOrder) {
      reason = fmt::format(
          "and the filter's {} would be compared in byte order, not as numbers; give the filter a JSON number, and "
          "set input.csv so that the cells are read as numbers",
          operand);
    } else if (match == TextMatch::kOtherDateNotation) {
      reason = fmt::format("is a date in another notation than the filter's {}; spell both alike", operand);
    } else if (match == TextMatch::kOtherUuidSpelling) {
      reason = fmt::format("is another spelling of the filter's UUID {}; spell both alike", operand);
    } else if (match == TextMatch::kOtherLeadingZeros) {
      reason = fmt::format(
          "differs from the filter's {} only in leading zeros; spell both alike, give the filter a JSON number",
          operand);
    }
    throw_invalid_input("cannot filter column {}: its value {} {}, or declare the column in types (--type)",
                        quote_text(condition_.column), quote_excerpt(text), reason);
  }

 private:
  [[nodiscard]] FilterCondition normalize_condition(FilterCondition condition) const {
    condition.text = normalize_text(condition.text, dataset_, rules_);
    return condition;
  }

  [[nodiscard]] std::optional<Rational> parse_spelling(std::string_view text) const {
    return is_exponent_code(text) ? std::nullopt : parse_exact_number(text, dataset_.get_number_format());
  }

  [[nodiscard]] bool spells_operand_number(std::string_view text) const {
    if (operand_infinity_) return parse_infinity(text) == operand_infinity_;
    if (!operand_number_) return false;
    // Comparing the float64 first is much faster.
    return (parse_number(text) == rounded_operand_ ||
            parse_formatted_number(text, dataset_.get_number_format()) == rounded_operand_) &&
           parse_spelling(text) == operand_number_;
  }

  const Dataset& dataset_;
  const CellRules& rules_;
  FilterCondition condition_;
  TextOrderCheck order_check_{condition_.text};
  std::optional<std::string> operand_uuid_ = parse_uuid_digits(condition_.text);
  // Format 1 tells 4 from 4.0, and so all other spellings.
  std::optional<Rational> operand_number_ =
      rules_.normalizes_categories ? parse_spelling(condition_.text) : std::nullopt;
  std::optional<double> operand_infinity_ =
      rules_.normalizes_categories && reader_rules::kInfiniteOperands.applies_to(dataset_.get_reader_version())
          ? parse_infinity(condition_.text)
          : std::nullopt;
  double rounded_operand_ = round_to_double(operand_number_.value_or(0));
  TextMatch file_match_ = TextMatch::kOtherNumberSpelling;  // The result of match_by_stored_type before file_end_row_.
  uint64_t file_end_row_ = 0;
};

// Returns keys of which a text shares one with each of its other spellings, except in the notation of a date.
std::vector<std::string> list_spelling_keys(const std::string& text, const NumberFormat& format) {
  std::vector<std::string> keys = {parse_uuid_digits(text).value_or(shorten_interval_bounds(text))};
  for (const std::optional<double> number : {parse_number(text), parse_formatted_number(text, format)}) {
    if (number) keys.emplace_back(std::bit_cast<std::array<char, sizeof(double)>>(*number).data(), sizeof(double));
  }
  return keys;
}

class TextFilter {
 public:
  TextFilter(const Dataset& dataset, const FilterCondition& condition, RowRange rows, FilterPass& pass)
      : dataset_(dataset), rules_(dataset.get_cell_rules(condition.column)), rows_(rows), pass_(pass) {
    for (const FilterCondition& element : condition.list_comparisons()) {
      TextComparison& comparison = comparisons_.emplace_back(dataset, rules_, element);
      if (condition.comparison != Comparison::kIn) {
        only_comparison_ = &comparison;
        continue;
      }
      if (resembles_compact_date(comparison.get_operand())) date_comparisons_.push_back(&comparison);
      for (std::string& key : list_spelling_keys(comparison.get_operand(), dataset.get_number_format()))
        comparisons_by_key_.emplace(std::move(key), &comparison);
    }
  }

  // The texts of `batch` are not yet normalized.
  void filter_batch(uint64_t offset, const TextColumn& batch) {
    std::vector<TextResult> results(batch.texts.size());
    std::ranges::transform(batch.texts, results.begin(), std::bind_front(&TextFilter::compare_text, this));
    for (const uint32_t code : batch.codes) {
      if (!results[code].is_accepted) filter_row(offset, results[code], batch.texts[code]);
      ++offset;
    }
  }

 private:
  struct TextResult {
    bool is_accepted = false;
    std::vector<std::pair<TextComparison*, TextMatch>> undecided_matches;
  };

  [[nodiscard]] TextResult compare_text(const std::string& cell) const {
    const std::string text = normalize_text(cell, dataset_, rules_);
    TextResult result;
    const auto add_match = [&](TextComparison* comparison) {
      const TextMatch match = comparison->match_text(text);
      result.is_accepted = result.is_accepted || match == TextMatch::kAccepted;
      if (match != TextMatch::kAccepted && match != TextMatch::kRejected)
        result.undecided_matches.emplace_back(comparison, match);
    };
    if (only_comparison_ != nullptr) {
      add_match(only_comparison_);
      return result;
    }
    if (!date_comparisons_.empty() && !has_only_digits(text) && resembles_date(text))
      std::ranges::for_each(date_comparisons_, add_match);
    for (const std::string& key : list_spelling_keys(text, dataset_.get_number_format())) {
      for (auto [entry, end] = comparisons_by_key_.equal_range(key); entry != end; ++entry) add_match(entry->second);
    }
    return result;
  }

  void filter_row(uint64_t offset, const TextResult& result, const std::string& text) {
    std::pair<const TextComparison*, TextMatch> refusal;
    for (auto [comparison, match] : result.undecided_matches) {
      if (match == TextMatch::kOtherNumberSpelling) match = comparison->match_by_stored_type(rows_.begin + offset);
      if (match == TextMatch::kAccepted) return;
      if (match != TextMatch::kRejected) refusal = {comparison, match};
    }
    if (refusal.first == nullptr) return pass_.remove_row(offset);
    if (!pass_.try_defer_row(offset)) refusal.first->throw_incomparable(refusal.second, text);
  }

  const Dataset& dataset_;
  CellRules rules_;
  RowRange rows_;
  FilterPass& pass_;
  std::deque<TextComparison> comparisons_;
  TextComparison* only_comparison_ = nullptr;      // Null for `in`, whose comparisons the other members index.
  std::vector<TextComparison*> date_comparisons_;  // Those with an operand such as "20230701".
  std::unordered_multimap<std::string, TextComparison*> comparisons_by_key_;
};

}  // namespace

void apply_text_condition(const Dataset& dataset, const FilterCondition& condition, RowRange rows, FilterPass& pass) {
  TextFilter filter(dataset, condition, rows, pass);
  CellRules rules = dataset.get_cell_rules(condition.column);
  rules.normalizes_categories = false;
  read_text_batches(dataset, condition.column, rows, std::move(rules),
                    std::bind_front(&TextFilter::filter_batch, &filter), pass.create_deferral());
}

}  // namespace exactsplit
