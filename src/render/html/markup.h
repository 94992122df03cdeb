#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "render/text_table.h"

namespace exactsplit {

// Text that is already HTML.
struct Markup {
  std::string html;

  void operator+=(const Markup& other) { html += other.html; }
};

// Returns `text` as the content of an element or of a quoted attribute.
std::string escape_html(std::string_view text);

// Formats the literal `pattern`. Every argument that is neither Markup nor a number is escaped.
template <size_t kSize, typename... Arguments>
Markup format_markup(const char (&pattern)[kSize], const Arguments&... arguments) {
  [[maybe_unused]] const auto convert_argument = []<typename Argument>(const Argument& argument) {
    if constexpr (std::is_same_v<Argument, Markup>) {
      return std::string_view(argument.html);
    } else if constexpr (std::is_arithmetic_v<Argument>) {
      return argument;
    } else {
      return escape_html(argument);
    }
  };
  return {fmt::format(fmt::runtime(pattern), convert_argument(arguments)...)};
}

// Returns one element `tag` for each of `texts`. One with a long text has the class "name".
Markup render_elements(std::string_view tag, const std::vector<std::string>& texts);

Markup render_table(const std::vector<std::string>& header, const Markup& rows);
Markup render_table(const TextTable& table);

}  // namespace exactsplit
