#include "counting/row_segments.h"

#include <hwy/base.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "encoding/segment_encoding.h"

namespace exactsplit {
namespace {

constexpr size_t kWordBits = 64;

size_t count_segments(const SegmentInput& input) { return input.table_indices.size(); }

// A block has a count for each segment, so it has at least as many rows.
size_t get_block_row_count(const SegmentInput& input) {
  return std::max(size_t{1} << 16, hwy::RoundUpTo(count_segments(input), kWordBits));
}

inline uint32_t find_histogram_index(const SegmentInput& input, size_t row) {
  return input.histogram_indices[input.row_nodes.empty() ? 0 : input.row_nodes[row]];
}

// Requires a counted row.
inline size_t find_segment(const SegmentInput& input, size_t row) {
  return size_t{find_histogram_index(input, row)} * input.class_count + input.row_classes[row];
}

// Returns a bit for each of up to kWordBits rows, which is set if the row is counted.
inline uint64_t find_counted_rows(const SegmentInput& input, size_t first_row, size_t row_count) {
  std::array<uint8_t, kWordBits> flags{};
  const auto class_count = static_cast<uint8_t>(input.class_count);
  for (size_t index = 0; index < row_count; ++index) {
    flags[index] = find_histogram_index(input, first_row + index) != kUncountedNode ? 1 : 0;
  }
  for (size_t index = 0; index < row_count; ++index)
    flags[index] &= input.row_classes[first_row + index] < class_count ? 1 : 0;
  // The product gathers the lowest bits of eight bytes in its highest byte.
  constexpr uint64_t kMultiplier = 0x0102040810204080;
  uint64_t word = 0;
  for (const uint64_t bytes : std::bit_cast<std::array<uint64_t, kWordBits / 8>>(flags)) {
    word = word >> 8 | bytes * kMultiplier >> 56 << 56;
  }
  return word;
}

}  // namespace

std::vector<uint16_t> assign_tables(std::span<const uint64_t> expected_row_counts, size_t stride, size_t max_bytes) {
  const size_t max_table_count = std::clamp<size_t>(max_bytes / stride, 1, UINT16_MAX);
  // Fewer than max_table_count segments can exceed this share of the rows.
  const uint64_t row_share = std::reduce(expected_row_counts.begin(), expected_row_counts.end()) / max_table_count;
  std::vector<uint16_t> table_indices(expected_row_counts.size());
  uint16_t table_count = 0;
  std::ranges::transform(expected_row_counts, table_indices.begin(), [&](uint64_t row_count) {
    return row_count <= row_share || is_bin_list(row_count, stride) ? 0 : ++table_count;
  });
  return table_indices;
}

RowSegments::RowSegments(const SegmentInput& input)
    : class_count_(input.class_count),
      blocks_(hwy::DivCeil(input.row_classes.size(), get_block_row_count(input))),
      mask_(hwy::DivCeil(input.row_classes.size(), kWordBits)),
      segments_(count_segments(input)),
      table_indices_(std::make_unique_for_overwrite<uint16_t[]>(input.row_classes.size())) {}

size_t RowSegments::estimate_memory_size(const SegmentInput& input) {
  const size_t row_count = input.row_classes.size();
  return row_count * sizeof(uint16_t) + row_count / 2 + count_segments(input) * sizeof(Segment);
}

// A block's table indices begin at its first row until lay_out_segments knows its first position.
void RowSegments::select_block(const SegmentInput& shared_input, size_t block_index) {
  const SegmentInput input = shared_input;  // The stores cannot alias a copy.
  const size_t begin_row = block_index * get_block_row_count(input);
  const size_t end_row = std::min(input.row_classes.size(), begin_row + get_block_row_count(input));
  Block block{.counts = std::vector<uint32_t>(count_segments(input))};
  uint16_t* const table_indices = &table_indices_[begin_row];
  uint32_t position = 0;
  for (size_t first_row = begin_row; first_row < end_row; first_row += kWordBits) {
    mask_[first_row / kWordBits] = find_counted_rows(input, first_row, std::min(kWordBits, end_row - first_row));
    for (uint64_t word = mask_[first_row / kWordBits]; word != 0; word &= word - 1, ++position) {
      const uint32_t segment = find_segment(input, first_row + std::countr_zero(word));
      ++block.counts[segment];
      table_indices[position] = input.table_indices[segment];
      if (input.table_indices[segment] == 0) block.listed_rows.push_back({position, segment});
    }
  }
  blocks_[block_index] = std::move(block);
}

void RowSegments::lay_out_segments(const SegmentInput& input) {
  std::vector<uint32_t> list_indices(segments_.size());
  uint32_t listed_count = 0;
  for (size_t index = 0; index < segments_.size(); ++index) {
    Segment& segment = segments_[index] = {0, input.table_indices[index]};
    for (const Block& block : blocks_) segment.row_count += block.counts[index];
    table_count_ = std::max(table_count_, segment.table_index + 1);
    if (segment.table_index == 0) list_indices[index] = std::exchange(listed_count, listed_count + segment.row_count);
  }
  listed_rows_.reserve(listed_count);
  uint32_t first_position = 0;
  for (size_t index = 0; index < blocks_.size(); ++index) {
    const auto [counts, listed_rows] = std::exchange(blocks_[index], {});
    const uint32_t row_count = std::reduce(counts.begin(), counts.end());
    std::memmove(&table_indices_[first_position], &table_indices_[index * get_block_row_count(input)],
                 row_count * sizeof(uint16_t));
    for (const auto [position, segment] : listed_rows)
      listed_rows_.push_back({first_position + position, list_indices[segment]++});
    first_position += row_count;
  }
  selection_ = RowSelection(std::move(mask_), input.row_classes.size());
}

}  // namespace exactsplit
