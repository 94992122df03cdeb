#include "counting/index_lists.h"

#include <algorithm>
#include <utility>

#include "counting/indexed_access.h"

namespace exactsplit {

IndexLists::IndexLists(std::vector<uint32_t> indices, std::vector<uint32_t> list_offsets)
    : indices_(std::move(indices)), list_offsets_(std::move(list_offsets)) {
  if (indices_.empty()) return;
  index_range_ = {indices_.front(), 0};
  for (size_t list = 0; list < get_list_count(); ++list) {
    const Range range = get_list_range(list);
    if (range.empty()) continue;
    max_list_size_ = std::max(max_list_size_, range.size());
    index_range_.begin = std::min<uint64_t>(index_range_.begin, indices_[range.begin]);
    index_range_.end = std::max<uint64_t>(index_range_.end, indices_[range.end - 1] + 1);
  }
  runs_ = find_runs();
  if (runs_.empty()) return;
  chunk_offsets_.resize(indices_.size());
  uint32_t next_offset = 0;
  for (Run& run : runs_) {
    run.first_offset = std::exchange(next_offset, next_offset + run.size);
    std::ranges::transform(get_indices().subspan(run.first_element, run.size), &chunk_offsets_[run.first_offset],
                           [first_index = get_first_index(run)](uint32_t index) { return index - first_index; });
  }
}

std::vector<IndexLists::Run> IndexLists::find_runs() const {
  if (is_sparse(index_range_, indices_.size())) return {};
  std::vector<Run> runs;
  for (size_t list = 0; list < get_list_count(); ++list) {
    const auto list_end = indices_.begin() + list_offsets_[list + 1];
    for (uint32_t element = list_offsets_[list]; element < list_offsets_[list + 1]; element += runs.back().size) {
      const auto run_begin = indices_.begin() + element;
      const uint16_t chunk = *run_begin / kChunkPositionCount;
      const auto run_end = std::lower_bound(run_begin, list_end, (chunk + 1) * kChunkPositionCount);
      runs.push_back({static_cast<uint32_t>(list), element, chunk, static_cast<uint16_t>(run_end - run_begin)});
    }
    if (runs.size() * kMinMeanRunSize > indices_.size()) return {};
  }
  std::ranges::stable_sort(runs, {}, &Run::chunk);
  return runs;
}

size_t IndexLists::get_memory_size() const {
  return sizeof(*this) + (indices_.capacity() + list_offsets_.capacity()) * sizeof(uint32_t) +
         runs_.capacity() * sizeof(Run) + chunk_offsets_.capacity() * sizeof(uint16_t);
}

void IndexLists::gather_bins(const BinColumnView& column, std::span<uint16_t> bins) const {
  if (runs_.empty()) return exactsplit::gather_bins(column, indices_, bins);
  ChunkBuffer buffer;
  visit_runs(column, buffer, [&](Chunk chunk, std::span<const Run> runs) {
    for (const Run& run : runs) {
      gather_by_offsets(chunk.bins.data(), get_offsets(run), &bins[run.first_element], chunk.prefetcher);
    }
  });
}

void IndexLists::gather_chunk_bins(size_t chunk_index, const ChunkBuffer& chunk, std::span<uint16_t> bins) const {
  if (runs_.empty()) {
    const auto get_chunk_index = [](uint32_t index) { return index / kChunkPositionCount; };
    for (size_t list = 0; list < get_list_count(); ++list) {
      const auto indices = get_indices().subspan(list_offsets_[list], get_list_range(list).size());
      for (const uint32_t& index : std::ranges::equal_range(indices, chunk_index, {}, get_chunk_index)) {
        bins[&index - indices_.data()] = chunk.bins[index % kChunkPositionCount];
      }
    }
    return;
  }
  Prefetcher prefetcher{std::as_bytes(std::span(chunk.bins)).data()};
  for (const Run& run : std::ranges::equal_range(runs_, chunk_index, {}, &Run::chunk)) {
    gather_by_offsets(&chunk.bins[get_first_index(run) % kChunkPositionCount], get_offsets(run),
                      &bins[run.first_element], prefetcher);
  }
}

}  // namespace exactsplit
