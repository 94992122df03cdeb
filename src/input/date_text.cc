#include "input/date_text.h"

#include <arrow/util/value_parsing.h>
#include <fmt/format.h>

#include <regex>

namespace exactsplit {
namespace {

constexpr std::string_view kTimePattern = R"((?:(?:T|:|,? +)\d\d?[:.]\d\d.*)?)";

bool matches_pattern(std::string_view text, const std::regex& pattern) {
  constexpr size_t kMaxDateBytes = 64;  // Also bounds the recursion of std::regex.
  return text.size() <= kMaxDateBytes && std::regex_match(text.begin(), text.end(), pattern);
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

bool resembles_date(std::string_view text) {
  static const std::regex pattern(
      fmt::format(R"('?{weekday}(?:{year}{gap}{month}{gap}{day}|{day}{gap}{day}{gap}(?:{year}|\d\d))"
                  R"(|{year}[-/]{month}|{month}[-/]{year}|(?:0[1-9]|1[0-2])/\d\d|{year}[- ]?q[1-4]|q[1-4][-/ ]?{year})"
                  R"(|(?:{day}{ordinal}[-/ ]?)?{name}[.,]?[-/ ]?(?:{day}{ordinal},? +)?(?:{year}|\d\d))"
                  R"(|{year}[-/ ]{name}(?:[-/ ]{day})?){time}'?)",
                  fmt::arg("weekday", "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*[.,]* )?"),
                  fmt::arg("gap", "(?:[-/.] ?| )"), fmt::arg("ordinal", R"((?:\.|st|nd|rd|th)?)"),
                  fmt::arg("year", R"((?:(?:19|20)\d\d|9999))"), fmt::arg("month", "(?:0?[1-9]|1[0-2])"),
                  fmt::arg("day", R"((?:0?[1-9]|[12]\d|3[01]))"),
                  fmt::arg("name",
                           "(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
                           "|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)"),
                  fmt::arg("time", kTimePattern)),
      std::regex::icase);
  return matches_pattern(text, pattern);
}

bool is_sortable_date(std::string_view text) {
  static const std::regex pattern(R"(\d{4}(?:[- ]?[Qq][1-4]|([-/.])\d\d(?:\1\d\d(?:[T ]\d\d:[\d:.]+(?: UTC)?)?)?))");
  return matches_pattern(text, pattern);
}

}  // namespace exactsplit
