#include "input/cells/column_rules.h"

#include <span>

#include "model/csv_options.h"

namespace exactsplit {
namespace {

void write_texts(std::span<const std::string> texts, ByteWriter& writer) {
  writer.write_varint(texts.size());
  for (const std::string& text : texts) writer.write_string(text);
}

void write_conditions(std::span<const FilterCondition> conditions, ByteWriter& writer) {
  writer.write_varint(conditions.size());
  for (const FilterCondition& condition : conditions) write_filter_condition(condition, writer);
}

void write_cell_rules(const CellRules& rules, ByteWriter& writer) {
  // The last two follow from missing_texts.
  const auto& [type, normalizes_categories, keeps_decimal_digits, checks_missing_spellings, reads_exported_dates,
               number_format, missing_texts, missing_numbers, non_numeric_missing_texts] = rules;
  const auto& [kind, date_format, is_added_to_policy] = type;
  writer.write_varint(static_cast<uint64_t>(kind));
  writer.write_string(date_format);
  for (const bool flag : {is_added_to_policy, normalizes_categories, keeps_decimal_digits, checks_missing_spellings,
                          reads_exported_dates, number_format != nullptr})
    writer.write_fixed(flag);
  if (number_format != nullptr) write_number_format(*number_format, writer);
  write_texts(missing_texts, writer);
}

}  // namespace

void write_column_rules(const ColumnRules& rules, ByteWriter& writer) {
  const auto& [name, cells, is_optional, refuses_local_times, directory_check, ambiguous_directory_text,
               csv_alias_role] = rules;
  writer.write_string(name);
  write_cell_rules(cells, writer);
  for (const bool flag : {is_optional, refuses_local_times, directory_check.has_value()}) writer.write_fixed(flag);
  if (directory_check) {
    const auto& [widens_edges, comparisons] = *directory_check;
    writer.write_fixed(widens_edges);
    write_conditions(comparisons, writer);
  }
  writer.write_string(ambiguous_directory_text);
  writer.write_string(csv_alias_role);
}

void write_number_format(const NumberFormat& format, ByteWriter& writer) {
  const auto& [decimal_separator, thousands_separator, symbols] = format;
  writer.write_fixed(decimal_separator);
  writer.write_fixed(thousands_separator.value_or('\0'));
  write_texts(symbols, writer);
}

void write_filter_condition(const FilterCondition& condition, ByteWriter& writer) {
  const auto& [column, comparison, is_numeric, number, text, integer, alternatives] = condition;
  writer.write_string(column);
  writer.write_varint(static_cast<uint64_t>(comparison));
  writer.write_fixed(is_numeric);
  writer.write_fixed(number);
  writer.write_string(text);
  writer.write_string(integer ? condition.format_operand() : "");
  write_conditions(alternatives, writer);
}

}  // namespace exactsplit
