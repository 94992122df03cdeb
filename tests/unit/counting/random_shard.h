#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "counting/bin_column.h"
#include "counting/bin_permuter.h"

namespace exactsplit {

// Returns uneven classes. About one row in ten is filtered.
inline std::vector<uint8_t> generate_classes(size_t row_count, uint32_t class_count, std::mt19937_64& random) {
  std::vector<uint8_t> classes(row_count);
  for (uint8_t& class_index : classes) {
    class_index = random() % 10 == 0 ? 255 : std::min(random() % class_count, random() % class_count);
  }
  return classes;
}

// Returns uniform bins, except that `frequent_percent` of the rows are in the first, middle or last bin.
inline std::vector<uint16_t> generate_bins(size_t row_count, uint32_t bin_count, std::mt19937_64& random,
                                           uint32_t frequent_percent = 0) {
  std::vector<uint16_t> bins(row_count);
  for (uint16_t& bin : bins) {
    bin = random() % 100 < frequent_percent ? random() % 4 % 3 * (bin_count - 1) / 2 : random() % bin_count;
  }
  return bins;
}

// A packed column in a buffer of exactly its size, so that a sanitizer detects reads past its end.
struct PackedColumn {
  PackedColumn(std::span<const uint16_t> row_bins, const RowOrder& order, uint32_t bin_count)
      : bytes(get_bin_column_size(order.get_position_count(), bin_count)) {
    std::vector<uint16_t> position_bins(order.get_position_count());
    BinPermuter permuter(order, row_bins.size(), position_bins);
    // The first batch ends inside a chunk.
    for (const auto batch : {row_bins.first(row_bins.size() / 3), row_bins.subspan(row_bins.size() / 3)}) {
      permuter.append_rows(batch.size(), [&](size_t index, std::span<uint16_t> bins) {
        std::copy_n(&batch[index], bins.size(), bins.begin());
      });
    }
    bytes.resize(pack_bin_column(position_bins, bin_count, bytes));
    bytes.shrink_to_fit();
    view = view_packed_bins(bytes, order.get_position_count(), bin_count);
  }

  std::vector<std::byte> bytes;
  BinColumnView view;
};

// Writes the bins of the bins.size() positions from `first_position`.
inline void unpack_bins(const BinColumnView& column, size_t first_position, std::span<uint16_t> bins) {
  ChunkBuffer buffer;
  auto next = bins.begin();
  visit_chunks(column, {first_position, first_position + bins.size()}, buffer,
               [&](const Chunk& chunk) { next = std::ranges::copy(chunk.bins, next).out; });
}

inline std::vector<uint16_t> select_bins(std::span<const uint16_t> bins, std::span<const uint32_t> indices) {
  std::vector<uint16_t> selected(indices.size());
  std::ranges::transform(indices, selected.begin(), [&](uint32_t index) { return bins[index]; });
  return selected;
}

}  // namespace exactsplit
