#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "counting/row_selection.h"

namespace exactsplit {

inline constexpr uint32_t kUncountedNode = UINT32_MAX;

// What determines the segment of each row of a shard: histogram index * class_count + class.
struct SegmentInput {
  std::span<const uint8_t> row_classes;         // At most 2^21. A row whose class is not below class_count is filtered.
  std::span<const uint32_t> row_nodes;          // The node index of each row, or empty if all are 0.
  std::span<const uint32_t> histogram_indices;  // By node index: a histogram index, or kUncountedNode.
  std::span<const uint16_t> table_indices;      // By segment, from assign_tables.
  uint32_t class_count = 0;
};

// Returns each segment's table index: from 1, or 0 if it has so few rows that listing them costs less. Any result
// counts any rows correctly. The tables have `stride` bytes each, and at most `max_bytes` in total.
std::vector<uint16_t> assign_tables(std::span<const uint64_t> expected_row_counts, size_t stride, size_t max_bytes);

// The counted rows of a shard and their segments (segment_encoding.h). Build it once and count every column with it.
// A segment with a table has counters. The others are listed: their bins are copied, so their cost follows their
// rows. A "position" is an index among the selected rows. Const methods are thread-safe.
class RowSegments {
 public:
  struct Segment {
    uint32_t row_count = 0;
    uint32_t table_index = 0;  // From 1, or 0 if the segment is listed.
  };

  struct ListedRow {
    uint32_t position = 0;
    uint32_t list_index = 0;  // In the concatenation of the listed segments.
  };

  // To finish, call select_block for each block, possibly concurrently, and then lay_out_segments, with equal `input`.
  explicit RowSegments(const SegmentInput& input);
  [[nodiscard]] size_t get_block_count() const { return blocks_.size(); }
  void select_block(const SegmentInput& input, size_t block_index);
  void lay_out_segments(const SegmentInput& input);

  // Returns a bound of the memory that the finished object takes, without its listed rows.
  static size_t estimate_memory_size(const SegmentInput& input);

  [[nodiscard]] const RowSelection& get_selection() const { return selection_; }
  [[nodiscard]] uint32_t get_class_count() const { return class_count_; }
  [[nodiscard]] std::span<const Segment> get_segments() const { return segments_; }
  // Returns the greatest table_index plus 1.
  [[nodiscard]] uint32_t get_table_count() const { return table_count_; }
  // Returns the table_index of each position.
  [[nodiscard]] const uint16_t* get_table_indices() const { return table_indices_.get(); }
  // Returns the rows of listed segments, by ascending position.
  [[nodiscard]] std::span<const ListedRow> get_listed_rows() const { return listed_rows_; }

 private:
  struct Block {
    std::vector<uint32_t> counts;                            // By segment.
    std::vector<std::pair<uint32_t, uint32_t>> listed_rows;  // The position within the block, and the segment.
  };

  uint32_t class_count_;
  std::vector<Block> blocks_;
  std::vector<uint64_t> mask_;  // Moves to selection_.
  RowSelection selection_;
  std::vector<Segment> segments_;
  uint32_t table_count_ = 1;
  std::unique_ptr<uint16_t[]> table_indices_;
  std::vector<ListedRow> listed_rows_;
};

}  // namespace exactsplit
