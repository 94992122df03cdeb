#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "histogram/bin_column_view.h"

namespace exactsplit {

// Concatenated ascending lists of indices into a column, with a plan to gather all lists in one sequential pass over
// the column. Immutable.
class IndexLists {
 public:
  // List i is indices[list_offsets[i]] up to indices[list_offsets[i + 1]], exclusive.
  IndexLists(std::vector<uint32_t> indices, std::vector<uint32_t> list_offsets);

  [[nodiscard]] std::span<const uint32_t> get_indices() const { return indices_; }
  [[nodiscard]] size_t get_list_count() const { return list_offsets_.size() - 1; }
  // Returns the part of get_indices() that a list occupies.
  [[nodiscard]] Range get_list_range(size_t list) const { return {list_offsets_[list], list_offsets_[list + 1]}; }
  [[nodiscard]] size_t get_memory_size() const;

  // Writes the bin of `column` at get_indices()[i] to bins[i].
  void gather_bins(const BinColumnView& column, std::span<uint16_t> bins) const;

 private:
  // The elements of one list that lie in one chunk of the column.
  struct Run {
    uint32_t first_element = 0;
    uint16_t chunk = 0;
    uint16_t size = 0;
  };

  // Returns no runs if they are so short that random access is faster.
  [[nodiscard]] std::vector<Run> find_runs() const;

  std::vector<uint32_t> indices_;
  std::vector<uint32_t> list_offsets_;
  Range index_range_;                    // From the least to the greatest index.
  std::vector<Run> runs_;                // In chunk order.
  std::vector<uint16_t> chunk_offsets_;  // The indices in run order, relative to the chunk's part of index_range_.
};

}  // namespace exactsplit
