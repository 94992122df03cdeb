#pragma once

#include <cstdint>
#include <string_view>

namespace exactsplit {

// Returns an upper estimate of the heap memory of the document that parse_strict_json builds from `text`, which need
// not be valid. It may be 30 times the size of the text.
uint64_t estimate_json_memory(std::string_view text);

}  // namespace exactsplit
