#include "counting/row_segments.h"

#include <hwy/base.h>

#include <algorithm>
#include <array>
#include <bit>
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
      segments_(count_segments(input)) {}

size_t RowSegments::estimate_memory_size(const SegmentInput& input) {
  const size_t row_count = input.row_classes.size();
  return row_count * sizeof(uint16_t) + row_count / 2 + count_segments(input) * sizeof(Segment);
}

void RowSegments::select_block(const SegmentInput& shared_input, size_t block_index) {
  const SegmentInput input = shared_input;  // The stores cannot alias a copy.
  const size_t end_row = std::min(input.row_classes.size(), (block_index + 1) * get_block_row_count(input));
  std::vector<uint32_t> counts(count_segments(input));
  std::vector<uint64_t> mask;
  mask.reserve(get_block_row_count(input) / kWordBits);
  for (size_t first_row = block_index * get_block_row_count(input); first_row < end_row; first_row += kWordBits) {
    mask.push_back(find_counted_rows(input, first_row, std::min(kWordBits, end_row - first_row)));
    for (uint64_t word = mask.back(); word != 0; word &= word - 1) {
      ++counts[find_segment(input, first_row + std::countr_zero(word))];
    }
  }
  blocks_[block_index] = {std::move(mask), std::move(counts)};
}

void RowSegments::lay_out_segments(const SegmentInput& input) {
  uint32_t listed_count = 0;
  for (size_t index = 0; index < segments_.size(); ++index) {
    Segment& segment = segments_[index];
    for (Block& block : blocks_) {
      segment.row_count += block.counts[index];
      block.first_position += block.counts[index];
    }
    segment.table_index = input.table_indices[index];
    table_count_ = std::max(table_count_, segment.table_index + 1);
    if (segment.table_index != 0) continue;
    for (Block& block : blocks_) {
      block.first_listed_row += block.counts[index];
      listed_count += std::exchange(block.counts[index], listed_count);
    }
  }
  std::vector<uint64_t> mask;
  uint32_t position = 0;
  uint32_t listed_row = 0;
  for (Block& block : blocks_) {
    mask.insert(mask.end(), block.mask.begin(), block.mask.end());
    position += std::exchange(block.first_position, position);
    listed_row += std::exchange(block.first_listed_row, listed_row);
  }
  selection_ = RowSelection(std::move(mask), input.row_classes.size());
  table_indices_ = std::make_unique_for_overwrite<uint16_t[]>(position);
  listed_rows_.resize(listed_count);
}

void RowSegments::fill_block(const SegmentInput& shared_input, size_t block_index) {
  const SegmentInput input = shared_input;
  auto [mask, list_indices, position, listed_row] = std::exchange(blocks_[block_index], {});
  size_t first_row = block_index * get_block_row_count(input);
  for (uint64_t word : mask) {
    for (; word != 0; word &= word - 1, ++position) {
      const size_t segment = find_segment(input, first_row + std::countr_zero(word));
      const uint32_t table_index = segments_[segment].table_index;
      table_indices_[position] = table_index;
      if (table_index == 0) listed_rows_[listed_row++] = {position, list_indices[segment]++};
    }
    first_row += kWordBits;
  }
}

}  // namespace exactsplit
