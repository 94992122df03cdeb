#include "render/html/markup.h"

namespace exactsplit {

std::string escape_html(std::string_view text) {
  std::string html;
  for (const char character : text) {
    if (std::string_view("&<>\"'").find(character) == std::string_view::npos) {
      html += character;
    } else {
      html += fmt::format("&#{:d};", character);
    }
  }
  return html;
}

Markup render_cells(std::string_view tag, const std::vector<std::string>& texts) {
  Markup cells;
  for (const std::string& text : texts) cells += format_markup("<{0}>{1}</{0}>", tag, text);
  return cells;
}

}  // namespace exactsplit
