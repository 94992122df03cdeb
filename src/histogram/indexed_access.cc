#include "histogram/indexed_access.h"

#include <cstddef>

namespace exactsplit {

void replace_by_table_entries(const uint32_t* table, std::span<uint32_t> indices) {
  for (size_t first = 0; first < indices.size(); first += 16) {
    for (uint32_t& index : indices.subspan(first).first<16>()) index = table[index];
  }
}

void gather_by_offsets(const uint16_t* source, std::span<const uint16_t> offsets, uint16_t* destination) {
#pragma GCC unroll 8
  for (const uint16_t offset : offsets) *destination++ = source[offset];
}

void increment_counters(std::span<const uint16_t> indices, uint32_t* counters) {
#pragma GCC unroll 8
  for (const uint16_t index : indices) ++counters[index];
}

}  // namespace exactsplit
