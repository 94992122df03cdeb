#include "quantile/quantile_selection.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "quantile/grid_kernels.h"
#include "quantile/quantile_distinct.h"
#include "quantile/target_selector.h"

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

template <typename Value>
ValueGrid fit_grid_to_values(std::span<const Value> values, uint32_t max_bins) {
  const std::vector<double> sample_values = sort_values([&](const ValueConsumer& consume) {
    for (const RowRange rows : list_sample_rows(values.size(), {0, values.size()})) {
      consume(values.subspan(rows.begin, rows.size()));
    }
  });
  KeyHistogram sample(sample_values.size() + 2);
  sample.assign_values<double>(sample_values);
  return fit_value_grid(sample.get_buckets(), choose_cell_count(values.size(), max_bins));
}

struct TargetLocations {
  std::vector<uint32_t> cells;
  std::vector<uint32_t> indices;  // Of each target among the sorted values of `cells`.
};

TargetLocations locate_targets(std::span<const uint32_t> cell_counts, uint32_t max_bins) {
  const uint64_t value_count = std::accumulate(cell_counts.begin(), cell_counts.end(), uint32_t{0});
  TargetLocations targets;
  uint64_t rank = 0;
  uint64_t selected_count = 0;
  size_t end_cell = 0;
  for (uint64_t target_rank = find_next_target_rank(0, value_count, max_bins); target_rank <= value_count;) {
    while (rank < target_rank) rank += cell_counts[end_cell++];
    targets.cells.push_back(end_cell - 1);
    selected_count += cell_counts[end_cell - 1];
    for (; target_rank <= rank; target_rank = find_next_target_rank(target_rank, value_count, max_bins)) {
      targets.indices.push_back(selected_count - 1 - (rank - target_rank));
    }
  }
  return targets;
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

std::vector<uint64_t> select_target_keys(NumericValueSpan values, uint32_t max_bins) {
  const ValueReader read_values = create_value_reader(values);
  std::vector<uint64_t> keys;
  if (const auto distinct_values = find_distinct_values(read_values, max_bins, ValueCounts::kOmit)) {
    for (const KeyHistogram::Bucket& bucket : *distinct_values) keys.push_back(bucket.first_key);
    return keys;
  }
  const ValueGrid grid = std::visit([&](auto span) { return fit_grid_to_values(span, max_bins); }, values);
  const std::vector<uint32_t> cell_counts = count_cell_values(grid, read_values);
  const TargetLocations targets = locate_targets(std::span(cell_counts).first(grid.get_cell_count()), max_bins);
  const Bytes storage = select_candidates(grid, read_values, cell_counts, targets.cells);
  const auto append_keys = [&](auto sorted_values) {
    for (const uint32_t index : targets.indices) keys.push_back(convert_to_key(sorted_values[index]));
  };
  std::visit(append_keys, view_candidates(storage, targets.cells.size()).sorted_values);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

}  // namespace exactsplit
