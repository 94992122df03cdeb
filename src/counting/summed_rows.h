#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "counting/row_segments.h"
#include "encoding/sum_encoding.h"

namespace exactsplit {

// The amounts y and weights w of a shard's rows. A filtered row has y = 0 and any weight.
struct RowAmounts {
  std::span<const uint32_t> nonzero_rows;  // The ascending indices of the rows whose y is not 0.
  std::span<const int64_t> amounts;        // The y of each of those rows.
  std::span<const uint32_t> weights;       // By row. Empty if all are 1.
  std::shared_ptr<const Bytes> owner;      // Of the spans, or null.

  // Calls visit(row, w, y) for the rows [begin, end).
  template <typename Visitor>
  void visit_rows(size_t begin, size_t end, const Visitor& visit) const {
    size_t index = find_nonzero_index(begin);
    for (size_t row = begin; row < end; ++row) {
      const bool is_nonzero = index < nonzero_rows.size() && nonzero_rows[index] == row;
      visit(row, weights.empty() ? 1 : weights[row], is_nonzero ? amounts[index] : 0);
      index += is_nonzero ? 1 : 0;
    }
  }

  // Returns the number of elements of nonzero_rows below `row`.
  [[nodiscard]] size_t find_nonzero_index(size_t row) const;
};

Bytes encode_row_amounts(const RowAmounts& amounts);
// Copies nothing. Throws kInternal unless `encoded` has the sizes of encode_row_amounts for `row_count` rows.
RowAmounts decode_row_amounts(std::shared_ptr<const Bytes> encoded, size_t row_count);

// Those counted rows of a shard that add to a sum, ordered by segment: with weights all of them, and otherwise those
// whose y is not 0. Build it once and sum every column with it. Immutable.
class SummedRows {
 public:
  // Throws kInternal unless a row's class has the positive label exactly if its y is not 0.
  SummedRows(const RowSegments& segments, const RowAmounts& amounts);

  [[nodiscard]] size_t get_memory_size() const;
  [[nodiscard]] size_t get_segment_count() const { return segment_offsets_.size() - 1; }

  [[nodiscard]] size_t get_row_count() const { return list_indices_.size(); }

  // Copies those of `bins`, which begin at `first_position`, whose rows are summed. `listed_bins` is by list index,
  // which is in the order of the segments. `first_index` rows precede them. Returns the number of copied bins.
  size_t copy_bins(std::span<const uint16_t> bins, size_t first_position, size_t first_index,
                   uint16_t* listed_bins) const;

  // Returns the rows of a segment, given the `bins` of all rows by list_index.
  [[nodiscard]] RowList get_segment(size_t segment, std::span<const uint16_t> bins) const;

 private:
  std::vector<uint32_t> positions_;        // Ascending. Empty if every position is summed.
  std::vector<uint32_t> list_indices_;     // By ascending position.
  std::vector<uint32_t> segment_offsets_;  // The first list_index of each segment, and then the row count.
  std::vector<uint32_t> amount_offsets_;   // By segment, in amounts_.
  std::vector<double> magnitudes_;         // By segment, as in RowList.
  std::vector<uint32_t> weights_;          // By list_index. Empty if all are 1.
  std::vector<int64_t> amounts_;           // Of the segments with the positive label.
};

}  // namespace exactsplit
