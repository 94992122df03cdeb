#pragma once

#include <cstddef>
#include <string_view>

namespace exactsplit {

inline constexpr size_t kJobIdSize = 24;

inline bool is_job_id(std::string_view text) {
  return text.size() == kJobIdSize && text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace exactsplit
