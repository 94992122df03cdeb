#include "render/text_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace exactsplit {

std::string align_columns(const TextTable& table) {
  std::vector<size_t> widths(table.front().size());
  for (const auto& row : table) {
    for (size_t index = 0; index < row.size(); ++index) widths[index] = std::max(widths[index], row[index].size());
  }
  std::string text = "\n";
  for (const auto& row : table) {
    for (size_t index = 0; index + 1 < row.size(); ++index) text += fmt::format("{:<{}}  ", row[index], widths[index]);
    text += row.back() + "\n";
  }
  return text;
}

std::string format_statistic(const nlohmann::json& number) {
  if (number.is_null()) return "-";
  const double value = number;
  return std::abs(value) >= 1e3 && std::abs(value) < 1e15 ? fmt::format("{:.0f}", value) : fmt::format("{:.4g}", value);
}

std::string format_percentage(const nlohmann::json& fraction) {
  return fraction.is_null() ? "-" : fmt::format("{:.2f}%", 100 * fraction.get<double>());
}

std::string format_ratio(uint64_t numerator, uint64_t denominator) {
  return denominator == 0 ? "-" : format_percentage(static_cast<double>(numerator) / denominator);
}

}  // namespace exactsplit
