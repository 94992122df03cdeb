#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "common/range_set.h"
#include "counting/row_selection.h"

namespace exactsplit {

inline constexpr uint32_t kUncountedNode = UINT32_MAX;

// What determines the segment of each of some rows: histogram index * class_count + class.
struct SegmentInput {
  std::span<const uint8_t> row_classes;         // A row whose class is not below class_count is filtered.
  std::span<const uint32_t> row_nodes;          // The node index of each row, or empty if all are 0.
  std::span<const uint32_t> histogram_indices;  // By node index: a histogram index, or kUncountedNode.
  std::span<const uint16_t> table_indices;      // By segment, from assign_tables.
  uint32_t class_count = 0;
  std::span<const uint8_t> narrow_row_nodes;  // Replaces row_nodes unless it is empty.
};

// Returns each segment's table index: from 1, or 0 if it has so few rows that listing them costs less. Any result
// counts any rows correctly. The tables have `stride` bytes each, and at most `max_bytes` in total. Those of one class
// are adjacent, so rows in the order of their treatments use few at a time.
std::vector<uint16_t> assign_tables(std::span<const uint64_t> expected_row_counts, uint32_t class_count, size_t stride,
                                    size_t max_bytes);

inline constexpr uint8_t kMixedTreatments = UINT8_MAX;

// The table indices of consecutive positions, which have one treatment if the rows are sorted by it. Each is base_index
// plus its offset, except that the offset 0 marks a listed row. Offsets take one byte if they fit, because every column
// reads them from memory again.
struct TableRun {
  Range rows;
  Range positions;
  uint8_t treatment = kMixedTreatments;
  uint16_t base_index = 0;
  uint16_t max_offset = 0;
  bool has_listed_rows = false;
  std::variant<const uint8_t*, const uint16_t*> offsets;
};

// The counted rows of a shard of at most 2^21 rows, and their segments (segment_encoding.h). Build it once and count
// every column with it. A segment with a table has counters. The others are listed: their bins are copied, so their
// cost follows their rows. A "position" is an index among the selected rows. Const methods are thread-safe.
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

  // To finish, call select_block for each block, possibly concurrently, and then lay_out_segments. Only select_block
  // reads the rows of `input`, which are those of its block, so they can stay in the CPU's cache.
  RowSegments(size_t row_count, const SegmentInput& input);
  [[nodiscard]] size_t get_block_count() const { return (row_count_ + block_row_count_ - 1) / block_row_count_; }
  // Blocks begin at multiples of kChunkRowCount.
  [[nodiscard]] Range get_block_rows(size_t block_index) const {
    return {block_index * block_row_count_, std::min(row_count_, (block_index + 1) * block_row_count_)};
  }
  void select_block(const SegmentInput& input, size_t block_index);
  void lay_out_segments(const SegmentInput& input);

  // Returns the memory that the finished object takes if all offsets have one byte, and no row is listed.
  [[nodiscard]] size_t estimate_memory_size() const;

  // Returns the memory that the finished object takes.
  [[nodiscard]] size_t get_memory_size() const;

  [[nodiscard]] const RowSelection& get_selection() const { return selection_; }
  [[nodiscard]] uint32_t get_class_count() const { return class_count_; }
  [[nodiscard]] std::span<const Segment> get_segments() const { return segments_; }
  // Returns the greatest table_index plus 1.
  [[nodiscard]] uint32_t get_table_count() const { return table_count_; }
  // Returns the runs of all positions, in order.
  [[nodiscard]] std::span<const TableRun> get_table_runs() const { return table_runs_; }
  // Returns ranges of indices of get_table_runs, ordered by treatment. The runs of a range have the same one.
  [[nodiscard]] std::span<const Range> get_treatment_order() const { return treatment_order_; }
  // Writes the table_index of the positions from `first_position`.
  void read_table_indices(size_t first_position, std::span<uint16_t> table_indices) const;
  // Returns the rows of listed segments, by ascending position.
  [[nodiscard]] std::span<const ListedRow> get_listed_rows() const { return listed_rows_; }

 private:
  struct Block {
    std::vector<uint32_t> counts;                            // By segment.
    std::vector<std::pair<uint32_t, uint32_t>> listed_rows;  // The position within the block, and the segment.
    std::vector<TableRun> runs;                              // With rows and positions within the block.
  };

  size_t row_count_;
  size_t block_row_count_;
  uint32_t class_count_;
  std::vector<Block> blocks_;
  std::vector<uint64_t> mask_;  // Moves to selection_.
  RowSelection selection_;
  std::vector<Segment> segments_;
  uint32_t table_count_ = 1;
  std::vector<TableRun> table_runs_;
  std::vector<Range> treatment_order_;
  std::vector<std::unique_ptr<uint16_t[]>> block_offsets_;  // The memory of the runs.
  size_t offset_bytes_ = 0;
  std::vector<ListedRow> listed_rows_;
};

}  // namespace exactsplit
