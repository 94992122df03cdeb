#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "counting/bin_column.h"
#include "counting/packed_rows.h"
#include "counting/row_segments.h"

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

inline std::vector<std::byte> pack_bins(std::span<const uint16_t> bins, uint32_t bin_count) {
  std::vector<std::byte> bytes(get_bin_column_size(bins.size(), bin_count));
  BinColumnWriter writer(bin_count, bytes);
  // The first batch ends inside a chunk.
  writer.append_bins(bins.first(bins.size() / 3));
  writer.append_bins(bins.subspan(bins.size() / 3));
  return {bytes.begin(), bytes.begin() + writer.finish_column()};
}

// A packed column in a buffer of exactly its size, so that a sanitizer detects reads past its end.
struct PackedColumn {
  PackedColumn(std::span<const uint16_t> bins, uint32_t bin_count)
      : bytes(pack_bins(bins, bin_count)), view(bytes, bins.size(), bin_count) {}

  std::vector<std::byte> bytes;
  BinColumnView view;
};

// Passes the column as two packed parts if `consumer` accepts them.
inline void pass_packed_column(const BinColumnView& column, size_t row_count, const RowSegments& segments,
                               const ColumnConsumer& consumer) {
  if (!consumer.consume_packed_rows) return segments.get_selection().read_bins(column, consumer.consume_bins);
  PackedRows rows;
  rows.append_rows(column, {0, row_count / 3}, nullptr);
  rows.append_rows(column, {row_count / 3, row_count}, nullptr);
  consumer.consume_packed_rows(rows);
}

inline std::vector<uint64_t> count_segment_rows(const SegmentInput& input, uint32_t histogram_count) {
  std::vector<uint64_t> row_counts(histogram_count * input.class_count);
  for (size_t row = 0; row < input.row_classes.size(); ++row) {
    const uint32_t index = input.histogram_indices[input.row_nodes[row]];
    if (index != kUncountedNode && input.row_classes[row] < input.class_count) {
      ++row_counts[index * input.class_count + input.row_classes[row]];
    }
  }
  return row_counts;
}

inline RowSegments build_segments(const SegmentInput& input) {
  RowSegments segments(input.row_classes.size(), input);
  for (size_t index = segments.get_block_count(); index-- > 0;) {
    const auto select_rows = [rows = segments.get_block_rows(index)](auto values) {
      return values.empty() ? values : values.subspan(rows.begin, rows.size());
    };
    segments.select_block({select_rows(input.row_classes), select_rows(input.row_nodes), input.histogram_indices,
                           input.table_indices, input.class_count, select_rows(input.narrow_row_nodes)},
                          index);
  }
  segments.lay_out_segments(input);
  return segments;
}

}  // namespace exactsplit
