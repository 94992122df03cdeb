#include "input/cells/date_text.h"

#include <arrow/util/value_parsing.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

namespace exactsplit {
namespace {

constexpr std::string_view kTimePattern = R"((?:(?:T|:|,? +)\d\d?[:.]\d\d.*)?)";

bool matches_pattern(std::string_view text, const std::regex& pattern) {
  constexpr size_t kMaxDateBytes = 64;  // Also bounds the recursion of std::regex.
  return text.size() <= kMaxDateBytes && std::regex_match(text.begin(), text.end(), pattern);
}

// As parse_timestamp, but with nanoseconds in all years, as in SQL Server's 9999-12-31 23:59:59.9999999.
std::optional<Timestamp> parse_wide_timestamp(std::string_view text) {
  if (const std::optional<Timestamp> value = parse_timestamp(text)) return value;
  constexpr size_t kFractionIndex = std::string_view("YYYY-MM-DD hh:mm:ss").size();
  if (text.find('.') != kFractionIndex) return std::nullopt;
  const size_t zone_index = std::min(text.find_first_not_of("0123456789", kFractionIndex + 1), text.size());
  const auto seconds = parse_timestamp(fmt::format("{}{}", text.substr(0, kFractionIndex), text.substr(zone_index)));
  const auto fraction =
      parse_timestamp(fmt::format("1970-01-01 00:00:00{}", text.substr(kFractionIndex, zone_index - kFractionIndex)));
  return seconds && fraction && text.find('.', zone_index) == std::string_view::npos
             ? std::optional(*seconds + *fraction)
             : std::nullopt;
}

}  // namespace

std::optional<Timestamp> parse_timestamp(std::string_view text) {
  static const std::shared_ptr<arrow::TimestampParser> parser = arrow::TimestampParser::MakeISO8601();
  // 64 bits of nanoseconds end in 2262, and 9999-12-31 is a common value.
  for (const auto& [unit, nanoseconds] : {std::pair(arrow::TimeUnit::MICRO, 1000), {arrow::TimeUnit::NANO, 1}}) {
    int64_t value = 0;
    if ((*parser)(text.data(), text.size(), unit, &value)) return Timestamp{value} * nanoseconds;
  }
  return std::nullopt;
}

std::optional<Timestamp> parse_exported_timestamp(std::string_view text) {
  if (const std::optional<Timestamp> value = parse_wide_timestamp(text)) return value;
  const size_t space_index = text.rfind(' ');
  if (space_index == std::string_view::npos || text.find(':') > space_index) return std::nullopt;
  const std::string_view zone = text.substr(space_index + 1);
  if (zone != "UTC" && zone.find_first_of("Z+-") != 0) return std::nullopt;
  return parse_wide_timestamp(fmt::format("{}{}", text.substr(0, space_index), zone == "UTC" ? "Z" : zone));
}

std::optional<Timestamp> parse_declared_date(std::string_view text, const ColumnType& type, bool reads_exported_dates) {
  const auto value = type.date_format.empty() ? std::nullopt : parse_formatted_date(text, type.date_format);
  if (value) return value;
  return reads_exported_dates ? parse_exported_timestamp(text) : parse_timestamp(text);
}

std::string get_date_pattern() {
  return fmt::format(
      R"('?{weekday}(?:{year}{gap}{month}{gap}{day}|{day}{gap}{day}{gap}(?:{year}|\d\d))"
      R"(|{year}[-/]{month}|{month}[-/]{year}|(?:0[1-9]|1[0-2])/\d\d|{year}[- ]?q[1-4]|q[1-4][-/ ]?{year})"
      R"(|(?:{day}{ordinal}[-/ ]?)?{name}[.,]?[-/ ]?(?:{day}{ordinal},? +)?(?:{year}|\d\d))"
      R"(|{year}[-/ ]{name}(?:[-/ ]{day})?){time}'?)",
      fmt::arg("weekday", "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*[.,]* )?"), fmt::arg("gap", "(?:[-/.] ?| )"),
      fmt::arg("ordinal", R"((?:\.|st|nd|rd|th)?)"), fmt::arg("year", R"((?:(?:19|20)\d\d|9999))"),
      fmt::arg("month", "(?:0?[1-9]|1[0-2])"), fmt::arg("day", R"((?:0?[1-9]|[12]\d|3[01]))"),
      fmt::arg("name",
               "(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
               "|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)"),
      fmt::arg("time", kTimePattern));
}

std::string get_sortable_date_pattern() {
  const auto format_date = [](char separator) {
    return fmt::format(R"([{0}]\d\d(?:[{0}]\d\d(?:[T ]\d\d:[\d:.]+(?: UTC)?)?)?)", separator);
  };
  return fmt::format(R"(\d{{4}}(?:[- ]?[Qq][1-4]|{}|{}|{}))", format_date('-'), format_date('/'), format_date('.'));
}

bool resembles_date(std::string_view text) {
  static const std::regex pattern(get_date_pattern(), std::regex::icase);
  return matches_pattern(text, pattern);
}

bool is_sortable_date(std::string_view text) {
  static const std::regex pattern(get_sortable_date_pattern());
  return matches_pattern(text, pattern);
}

std::string_view get_year_separator(std::string_view sortable_date) {
  const std::string_view rest = sortable_date.substr(std::string_view("YYYY").size());
  return rest.substr(0, rest.find_first_of("0123456789"));
}

std::optional<Timestamp> parse_sortable_timestamp(std::string_view text) {
  if (const std::optional<Timestamp> value = parse_timestamp(text)) return value;
  constexpr size_t kMonthIndex = 5;
  constexpr size_t kDayIndex = 8;
  if (text.size() <= kDayIndex || !is_sortable_date(text)) return std::nullopt;
  std::string iso_text(text.substr(0, text.find(" UTC")));
  iso_text[kMonthIndex - 1] = iso_text[kDayIndex - 1] = '-';
  return parse_timestamp(iso_text);
}

bool is_not_a_time(Timestamp value) {
  constexpr Timestamp kMin = INT64_MIN;
  return value == kMin || value == kMin * 1'000 || value == kMin * 1'000'000;
}

bool is_compact_date(std::string_view text) {
  return text.size() == std::string_view("YYYYMMDD").size() &&
         parse_timestamp(fmt::format("{}-{}-{}", text.substr(0, 4), text.substr(4, 2), text.substr(6)));
}

bool resembles_compact_date(std::string_view text) {
  return text.find_first_not_of("0123456789") == std::string_view::npos &&
         (text.size() == 4 || text.size() == 6 || text.size() == 8) &&
         (text.starts_with("19") || text.starts_with("20"));
}

}  // namespace exactsplit
