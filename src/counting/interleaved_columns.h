#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "counting/coarse_bin_map.h"
#include "counting/row_lists.h"

// Four columns of at most 256 bins or coarse bins, in one word for each position. Selecting a row then takes one load
// for all of them, and nothing is unpacked or mapped again (journal/counting.md). Both functions are thread-safe.
namespace exactsplit {

inline constexpr size_t kInterleavedColumnCount = 4;
inline constexpr uint32_t kMaxInterleavedBinCount = 256;
// The counters of this many nodes fit in the L2 cache.
inline constexpr size_t kMaxInterleavedNodeCount = 128;

struct InterleavingInput {
  BinColumnView bins;
  const CoarseBinMap* coarse_map = nullptr;
};

// Writes the bins of columns[i] to byte i of `words`, which has one element for each position.
void interleave_columns(const std::array<InterleavingInput, kInterleavedColumnCount>& columns,
                        std::span<uint32_t> words);

// Appends what count_column would for each of the columns. Requires !lists.is_whole_shard().
void count_interleaved_columns(std::span<const uint32_t> words,
                               const std::array<uint32_t, kInterleavedColumnCount>& bin_counts, const RowLists& lists,
                               Bytes& output);

}  // namespace exactsplit
