#pragma once

#include <algorithm>
#include <array>
#include <string_view>

namespace exactsplit {

// Returns whether a file with the lower-case `extension`, which may be empty, is CSV unless it begins as Parquet does.
inline bool is_text_extension(std::string_view extension) {
  constexpr auto kExtensions = std::to_array<std::string_view>({"", ".txt", ".tab", ".psv", ".dat"});
  return std::ranges::find(kExtensions, extension) != kExtensions.end();
}

}  // namespace exactsplit
