#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "counting/bin_column_view.h"

namespace exactsplit {

// Concatenated ascending lists of indices into a column, with a plan to read all lists in one sequential pass over
// the column. Immutable.
class IndexLists {
 public:
  // Below this mean run size, random access is faster than a sequential pass.
  static constexpr size_t kMinMeanRunSize = 8;

  // The elements of one list that lie in one chunk of the column.
  struct Run {
    uint32_t list = 0;
    uint32_t first_element = 0;
    uint16_t chunk = 0;
    uint16_t size = 0;
    uint32_t first_offset = 0;
  };

  IndexLists() = default;
  // List i is indices[list_offsets[i]] up to indices[list_offsets[i + 1]], exclusive.
  IndexLists(std::vector<uint32_t> indices, std::vector<uint32_t> list_offsets);

  [[nodiscard]] std::span<const uint32_t> get_indices() const { return indices_; }
  [[nodiscard]] size_t get_list_count() const { return list_offsets_.size() - 1; }
  // Returns the part of get_indices() that a list occupies.
  [[nodiscard]] Range get_list_range(size_t list) const { return {list_offsets_[list], list_offsets_[list + 1]}; }
  [[nodiscard]] size_t get_max_list_size() const { return max_list_size_; }
  [[nodiscard]] size_t get_memory_size() const;

  // Writes the bin of `column` at get_indices()[i] to bins[i].
  void gather_bins(const BinColumnView& column, std::span<uint16_t> bins) const;
  // The same for only the indices in one chunk of the column.
  void gather_chunk_bins(size_t chunk_index, const ChunkBuffer& chunk, std::span<uint16_t> bins) const;

  // Returns false if the runs would be so short that random access is faster.
  [[nodiscard]] bool has_runs() const { return !runs_.empty(); }
  // Returns the indices of a run, relative to the Chunk that visit_runs passes with it.
  [[nodiscard]] std::span<const uint16_t> get_offsets(const Run& run) const {
    return {&chunk_offsets_[run.first_offset], run.size};
  }

  // Calls `visit` for each chunk that has runs, with the index to which their offsets are relative and a span of them.
  template <typename Visit>
  void visit_chunk_runs(Visit visit) const {
    for (auto first = runs_.begin(); first != runs_.end();) {
      const auto end = std::find_if(first, runs_.end(), [&](const Run& run) { return run.chunk != first->chunk; });
      visit(get_first_index(*first), std::span(first, end));
      first = end;
    }
  }

  // The same with the Chunk of `column` that starts at that index.
  template <typename Visit>
  void visit_runs(const BinColumnView& column, ChunkBuffer& buffer, Visit visit) const {
    visit_chunk_runs([&](uint32_t first_index, std::span<const Run> runs) {
      Chunk chunk = read_chunk(column, {first_index, index_range_.end}, buffer.bins);
      chunk.prefetcher.step = chunk.prefetcher.step * index_range_.size() / indices_.size() + 1;
      visit(chunk, runs);
    });
  }

 private:
  [[nodiscard]] std::vector<Run> find_runs() const;
  // Returns the index to which the offsets of `run` are relative.
  [[nodiscard]] uint32_t get_first_index(const Run& run) const {
    return std::max<uint64_t>(run.chunk * kChunkPositionCount, index_range_.begin);
  }

  std::vector<uint32_t> indices_;
  std::vector<uint32_t> list_offsets_{0};
  size_t max_list_size_ = 0;
  Range index_range_;                    // From the least to the greatest index.
  std::vector<Run> runs_;                // In chunk order.
  std::vector<uint16_t> chunk_offsets_;  // In run order.
};

}  // namespace exactsplit
