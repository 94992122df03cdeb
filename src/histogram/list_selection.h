#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "histogram/bin_column_view.h"
#include "histogram/index_lists.h"

namespace exactsplit {

// The elements of disjoint IndexLists in column order: one bit for each position, and the list of each set bit. SIMD
// code can then select the bins and derive their counters, which leaves one load and one increment for each element.
// Immutable.
class ListSelection {
 public:
  // `lists` has runs and fewer than 65,536 lists.
  explicit ListSelection(const IndexLists& lists);

  // Calls `visit` for consecutive parts of the selection, with a Chunk of their bins, which lie in `buffer`, and the
  // list of each.
  template <typename Visit>
  void visit_selected_bins(const BinColumnView& column, ChunkBuffer& buffer, Visit visit) const {
    const uint8_t* bits = bits_.data();
    std::span<const uint16_t> lists = lists_;
    visit_chunks(column, positions_, buffer, [&](Chunk chunk) {
      const size_t count = select_bins(chunk.bins, bits, buffer.bins.data());
      chunk.prefetcher.step = chunk.prefetcher.step * chunk.bins.size() / (count + 1) + 1;
      visit(Chunk{{buffer.bins.data(), count}, chunk.prefetcher}, lists.first(count));
      bits += chunk.bins.size() / 8;
      lists = lists.subspan(count);
    });
  }

 private:
  // Copies the `bins` whose bits are set to `selected`, which may overlap them from below. Returns their number.
  static size_t select_bins(std::span<const uint16_t> bins, const uint8_t* bits, uint16_t* selected);

  Range positions_;  // Begins at a multiple of 64.
  std::vector<uint8_t> bits_;
  std::vector<uint16_t> lists_;
};

// Writes lists[i] * list_stride + bins[i] to indices[i].
void compute_counter_indices(std::span<const uint16_t> bins, const uint16_t* lists, uint32_t list_stride,
                             uint32_t* indices);

}  // namespace exactsplit
