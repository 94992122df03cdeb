#pragma once

#include <cstdint>
#include <span>

// Scalar loops with one indexed memory access an element. They are faster than the gather instructions of current
// processors (journal/binning.md). No index is validated. Thread-safe.
namespace exactsplit {

// Replaces each of `indices`, whose number is a multiple of 16, by table[index].
void replace_by_table_entries(const uint32_t* table, std::span<uint32_t> indices);

// Writes source[offsets[i]] to destination[i].
void gather_by_offsets(const uint16_t* source, std::span<const uint16_t> offsets, uint16_t* destination);

// Increments counters[index] for each of `indices`.
void increment_counters(std::span<const uint16_t> indices, uint32_t* counters);

}  // namespace exactsplit
