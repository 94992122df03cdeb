#include "model/json_memory.h"

#include <algorithm>

namespace exactsplit {

uint64_t estimate_json_memory(std::string_view text) {
  constexpr uint64_t kBytesPerElement = 32;  // In an array that doubles its capacity.
  constexpr uint64_t kBytesPerContainer = 64;
  constexpr uint64_t kBytesPerMember = 48;  // Beside those of its element and its key's string.
  constexpr uint64_t kBytesPerString = 48;
  const auto count_character = [text](char character) -> uint64_t { return std::ranges::count(text, character); };
  return 2 * text.size() + kBytesPerElement * count_character(',') +
         kBytesPerContainer * (count_character('[') + count_character('{')) + kBytesPerMember * count_character(':') +
         kBytesPerString * count_character('"') / 2;
}

}  // namespace exactsplit
