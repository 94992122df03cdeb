#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

// Tables and the numbers in them. Thread-safe.
namespace exactsplit {

// A header and then the rows, all of one length.
using TextTable = std::vector<std::vector<std::string>>;

// Returns an empty line, and then one line for each row.
std::string align_columns(const TextTable& table);

// These two return a number rounded for display, or "-" for null.
std::string format_statistic(const nlohmann::json& number);
std::string format_percentage(const nlohmann::json& fraction);
// Returns a percentage, or "-" if `denominator` is 0.
std::string format_ratio(uint64_t numerator, uint64_t denominator);

}  // namespace exactsplit
