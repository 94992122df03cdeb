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

Markup render_elements(std::string_view tag, const std::vector<std::string>& texts) {
  constexpr size_t kMaxNumberSize = 24;
  Markup elements;
  for (const std::string& text : texts) {
    elements +=
        format_markup("<{0}{1}>{2}</{0}>", tag, Markup{text.size() > kMaxNumberSize ? R"( class="name")" : ""}, text);
  }
  return elements;
}

Markup render_table(const std::vector<std::string>& header, const Markup& rows) {
  return format_markup("<table><thead><tr>{}</tr></thead>\n{}</table>\n", render_elements("th", header), rows);
}

Markup render_table(const TextTable& table) {
  Markup rows;
  for (size_t index = 1; index < table.size(); ++index)
    rows += format_markup("<tr>{}</tr>\n", render_elements("td", table[index]));
  return render_table(table.front(), rows);
}

}  // namespace exactsplit
