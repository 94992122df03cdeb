#include "quantile/quantile_selection.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "quantile/grid_kernels.h"

namespace exactsplit {
namespace {

template <typename Value>
Bytes store_candidates(const ValueGrid& grid, const ValueReader& read_values, std::span<const uint32_t> cells,
                       size_t value_count, std::span<const CellRank> cell_ranks) {
  Bytes storage(value_count * sizeof(Value) + cell_ranks.size_bytes() + 1, sizeof(Value));
  sort_cell_values<Value>(grid, read_values, cells, {reinterpret_cast<Value*>(storage.data()), value_count});
  std::memcpy(&storage[value_count * sizeof(Value)], cell_ranks.data(), cell_ranks.size_bytes());
  return storage;
}

template <typename Element>
std::span<const Element> view_elements(ByteView bytes) {
  return {reinterpret_cast<const Element*>(bytes.data()), bytes.size() / sizeof(Element)};
}

}  // namespace

std::vector<RowRange> list_sample_rows(uint64_t row_count, RowRange shard) {
  constexpr uint64_t kBlockRowCount = 16;
  const uint64_t block_count = std::clamp<uint64_t>(row_count / (1024 * kBlockRowCount), 32, 512);
  const uint64_t stride = std::max(row_count / block_count, kBlockRowCount);
  std::vector<RowRange> blocks;
  for (uint64_t end = (shard.begin / stride + 1) * stride; end - kBlockRowCount < shard.end; end += stride) {
    blocks.push_back({std::max(end - kBlockRowCount, shard.begin), std::min(end, shard.end)});
  }
  return blocks;
}

std::vector<double> sort_values(const ValueReader& read_values) {
  std::vector<double> sorted;
  read_values([&](NumericValueSpan batch) {
    std::visit([&](auto values) { sorted.insert(sorted.end(), values.begin(), values.end()); }, batch);
  });
  std::erase_if(sorted, [](double value) { return std::isnan(value); });
  hwy::VQSort(sorted.data(), sorted.size(), hwy::SortAscending());
  return sorted;
}

Bytes select_candidates(const ValueGrid& grid, const ValueReader& read_values, std::span<const uint32_t> cell_counts,
                        std::span<const uint32_t> cells) {
  std::vector<CellRank> cell_ranks(cells.size() + 1);
  uint32_t value_count = 0;
  uint32_t omitted_count = 0;
  auto next_count = cell_counts.begin();
  for (size_t index = 0; index < cells.size(); ++index) {
    const auto count = cell_counts.begin() + cells[index];
    omitted_count = std::accumulate(next_count, count, omitted_count);
    cell_ranks[index] = {value_count, omitted_count};
    value_count += *count;
    next_count = count + 1;
  }
  cell_ranks.back() = {value_count, std::accumulate(next_count, cell_counts.end() - 1, omitted_count)};
  const auto store = cell_counts.back() == 0 ? store_candidates<float> : store_candidates<double>;
  return store(grid, read_values, cells, value_count, cell_ranks);
}

Candidates view_candidates(ByteView storage, size_t cell_count) {
  const ByteView values = storage.substr(0, storage.size() - 1 - (cell_count + 1) * sizeof(CellRank));
  const auto cell_ranks = view_elements<CellRank>(storage.substr(values.size()));
  if (storage.back() == sizeof(float)) return {view_elements<float>(values), cell_ranks};
  return {view_elements<double>(values), cell_ranks};
}

}  // namespace exactsplit
