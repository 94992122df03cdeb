#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// These read a submission that may be invalid, or too large to parse. They use constant memory.
namespace exactsplit {

inline constexpr size_t kMaxRequestIdSize = 256;

// Returns the short string at `key` of `body`, or else "".
std::string scan_string_member(std::string_view body, std::string_view key);

// Bounds the estimate_max_state_bytes of the job in `body`, without its parameters.
uint64_t estimate_unparsed_state_bytes(std::string_view body);

}  // namespace exactsplit
