#include "render/sql_dates.h"

#include <fmt/ranges.h>

#include <cctype>
#include <map>
#include <ranges>
#include <vector>

#include "input/cells/date_text.h"
#include "render/sql_values.h"

// list_transform([VALUE], lambda NAME: ...)[1] evaluates VALUE once.
namespace exactsplit {
namespace {

// DuckDB's cast needs hyphens and seconds, truncates to microseconds, and prints the offset of a zone without its
// seconds.
constexpr std::string_view kSortableTimeFormat = R"(CASE
      WHEN typeof({cell}) = 'TIMESTAMP WITH TIME ZONE' THEN 1000 * CAST(epoch_us(TRY_CAST({cell} AS TIMESTAMPTZ)) AS HUGEINT)
      WHEN {text} SIMILAR TO '\d{{4}}(-\d\d-|/\d\d/|\.\d\d\.)\d\d([T ]([01]\d|2[0-3])(:\d\d(:\d\d(\.\d{{1,9}})?)?)?(Z|[-+]([01]\d|2[0-3])(:?[0-5]\d)?| UTC)?)?'
      THEN 1000 * CAST(epoch_us(TRY_CAST(concat({text}[:4], '-', {text}[6:7], '-', {text}[9:10], ' ',
          rpad(regexp_extract({text}[12:], '^[\d:]*'), 8, if(length({text}) > 10, ':00', '00:')),
          regexp_extract({text}[12:], '\.\d+'),
          coalesce(nullif(regexp_extract({text}[12:], '[-+].*'), ''), 'Z')) AS TIMESTAMPTZ)) AS HUGEINT)
        + CAST(rpad(regexp_extract({text}[12:], '\.\d{{6}}(\d+)', 1), 3, '0') AS INTEGER) END)";

constexpr std::string_view kDeclaredTimeFormat = R"(list_transform([{text}], lambda exactsplit_text: list_transform([
      CASE WHEN typeof({cell}) = 'DATE' OR typeof({cell}) LIKE 'TIME%' THEN {stored_time}
      WHEN {is_ambiguous_number} THEN NULL
      ELSE coalesce({formatted_time}, {iso_time}) END],
      lambda exactsplit_time: CASE WHEN exactsplit_text IS NULL OR {is_missing_text} OR {is_missing_time}
        OR lower(exactsplit_text) IN ({null_tokens}) OR exactsplit_text SIMILAR TO '\.[A-Za-z]' THEN NULL
        ELSE coalesce(exactsplit_time, {invalid_value}) END)[1])[1])";

// As parse_exported_timestamp.
constexpr std::string_view kExportedTimeFormat =
    R"(list_transform([regexp_replace(exactsplit_text, '(:.*) (Z|[-+][\d:]+)$', '\1\2')], lambda exactsplit_iso:
        if(exactsplit_iso[5] = '-' AND exactsplit_iso NOT SIMILAR TO '[^:]* UTC', {}, NULL))[1])";

// strptime is not used, because it skips spaces and accepts fields of other lengths than parse_formatted_date does.
constexpr std::string_view kFormattedTimeFormat =
    R"(list_transform([regexp_extract({text}, {pattern}, ['{names}'])], lambda exactsplit_fields:
        1000 * CAST(epoch_us(TRY_CAST(if({hour} < 24, {year} || '-' || {month} || '-' || {day}
          || ' ' || {hour} || ':' || {minute} || ':' || {second}, NULL) AS TIMESTAMP)) AS HUGEINT))[1])";

constexpr std::string_view kTimeTextFormat =
    R"(list_transform([{}], lambda exactsplit_time: regexp_replace(regexp_replace(
      strftime(make_timestamp(CAST((exactsplit_time - (exactsplit_time % 1000 + 1000) % 1000) // 1000 AS BIGINT)), '%Y-%m-%d %H:%M:%S.%f')
        || lpad(CAST((exactsplit_time % 1000 + 1000) % 1000 AS VARCHAR), 3, '0'), '\.0+$|(\.\d*[1-9])0+$', '\1'), ' 00:00:00$', ''))[1])";

constexpr std::string_view kMonthNames =
    "january|february|march|april|may|june|july|august|september|october|november|december";
constexpr std::string_view kMonthAbbreviations = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec";

// Returns whether `format` begins with a directive that reads digits.
bool begins_with_number(std::string_view format) {
  return format.size() >= 2 && format[0] == '%' && std::string_view("%bB").find(format[1]) == std::string_view::npos;
}

// `rest` follows the directive. A field is greedy, so it cannot have one digit before another digit.
std::string format_field_pattern(char directive, bool follows_number, std::string_view rest) {
  if (directive == 'Y') return R"((\d{4}))";
  if (directive == 'b' || directive == 'B')
    return fmt::format("((?i:{}))", directive == 'b' ? kMonthAbbreviations : kMonthNames);
  const bool precedes_digit = begins_with_number(rest) || (!rest.empty() && std::isdigit(rest[0] & 0xFF) != 0);
  return directive == 'y' || follows_number || precedes_digit ? R"((\d\d))" : R"((\d\d?))";
}

// Returns the time of the expression `cell_text` as parse_formatted_date does.
std::string format_formatted_time(std::string_view format, std::string_view cell_text) {
  if (format.empty()) return "NULL";
  std::string pattern = "^";
  std::vector<std::string> names;
  std::map<char, std::string> fields = {{'m', "1"}, {'d', "1"}, {'H', "0"}, {'M', "0"}, {'S', "0"}};
  for (size_t index = 0; index < format.size(); ++index) {
    const bool is_escaped = format[index] == '%';
    if (is_escaped) ++index;
    if (!is_escaped || format[index] == '%') {
      if (std::ispunct(format[index] & 0xFF) != 0) pattern += '\\';
      pattern += format[index];
      continue;
    }
    const char directive = format[index];
    pattern += format_field_pattern(directive, index >= 3 && begins_with_number(format.substr(index - 3)),
                                    format.substr(index + 1));
    names.push_back(fmt::format("f{}", names.size()));
    const std::string text = fmt::format("exactsplit_fields['{}']", names.back());
    const std::string number = fmt::format("TRY_CAST({} AS INTEGER)", text);
    if (directive == 'Y') {
      fields['Y'] = fmt::format("nullif({}, '')", text);
    } else if (directive == 'y') {
      fields['Y'] = fmt::format("({0} + if({0} >= 69, 1900, 2000))", number);
    } else if (directive == 'b' || directive == 'B') {
      fields['m'] = fmt::format("list_position(string_split('{}', '|'), lower({}))",
                                directive == 'b' ? kMonthAbbreviations : kMonthNames, text);
    } else {
      fields[directive] = number;
    }
  }
  return fmt::format(kFormattedTimeFormat, fmt::arg("text", cell_text),
                     fmt::arg("pattern", format_sql_text(pattern + '$')), fmt::arg("names", fmt::join(names, "', '")),
                     fmt::arg("year", fields.at('Y')), fmt::arg("month", fields.at('m')),
                     fmt::arg("day", fields.at('d')), fmt::arg("hour", fields.at('H')),
                     fmt::arg("minute", fields.at('M')), fmt::arg("second", fields.at('S')));
}

}  // namespace

std::string format_sql_time(Timestamp time) { return fmt::format("HUGEINT '{}'", time); }

std::string format_sql_sortable_time(std::string_view cell, std::string_view text) {
  return fmt::format(kSortableTimeFormat, fmt::arg("cell", cell), fmt::arg("text", text));
}

std::string format_sql_declared_time(std::string_view cell, std::string_view text, const CellRules& rules,
                                     std::string_view is_missing_text, std::string_view invalid_value) {
  std::vector<std::string> missing_times;
  for (const std::string& entry : rules.missing_texts) {
    if (const std::optional<Timestamp> time = parse_declared_date(entry, rules.type))
      missing_times.push_back(format_sql_time(*time));
  }
  const std::string is_missing_time =
      missing_times.empty() ? "false" : fmt::format("exactsplit_time IN ({})", fmt::join(missing_times, ", "));
  const std::string& format = rules.type.date_format;
  // As DeclaredDateSink::parse_stored_number.
  const std::string is_ambiguous_number =
      format.find('.') == std::string::npos
          ? "false"
          : fmt::format("typeof({}) SIMILAR TO 'FLOAT|DOUBLE|DECIMAL.*' AND {} IS NOT NULL", cell,
                        format_formatted_time(format, "exactsplit_text || '0'"));
  const std::string iso_time = contradicts_iso_order(format)
                                   ? "NULL"
                                   : fmt::format(kExportedTimeFormat, format_sql_sortable_time(cell, "exactsplit_iso"));
  return fmt::format(
      kDeclaredTimeFormat, fmt::arg("cell", cell), fmt::arg("text", text),
      fmt::arg("stored_time", format_sql_sortable_time(cell, "exactsplit_text")), fmt::arg("iso_time", iso_time),
      fmt::arg("is_ambiguous_number", is_ambiguous_number),
      fmt::arg("null_tokens", fmt::join(kMissingNumberTexts | std::views::transform(format_sql_text), ", ")),
      fmt::arg("formatted_time", format_formatted_time(format, "exactsplit_text")),
      fmt::arg("is_missing_text", is_missing_text), fmt::arg("is_missing_time", is_missing_time),
      fmt::arg("invalid_value", invalid_value));
}

std::string format_sql_time_text(std::string_view time) { return fmt::format(kTimeTextFormat, time); }

}  // namespace exactsplit
