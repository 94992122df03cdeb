#include "quantile/column_selection.h"

#include <hwy/cache_control.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>

#include "binning/numeric_binner.h"
#include "quantile/grid_kernels.h"
#include "quantile/quantile_distinct.h"
#include "quantile/quantile_selection.h"
#include "quantile/target_selector.h"

namespace exactsplit {
namespace {

// With 65,535 targets it is also the prediction for NaN, which then is a candidate too.
constexpr uint16_t kCandidateBin = UINT16_MAX;

template <typename Value>
ValueGrid fit_grid_to_values(std::span<const Value> values, uint32_t max_bins) {
  const std::vector<double> sample_values = sort_values([&](const ValueConsumer& consume) {
    for (const RowRange rows : list_sample_rows(values.size(), {0, values.size()})) {
      consume(values.subspan(rows.begin, rows.size()));
    }
  });
  KeyHistogram sample(sample_values.size() + 2);
  sample.assign_values<double>(sample_values);
  // The frequent value adds two cells, and NaN one.
  return fit_value_grid(sample.get_buckets(), choose_cell_count(values.size(), max_bins), UINT16_MAX - 2);
}

template <typename Value>
std::vector<Value> copy_rows(std::span<const Value> values, std::span<const int32_t> rows) {
  constexpr size_t kPrefetchDistance = 96;
  std::vector<Value> copies(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    hwy::Prefetch(&values[rows[std::min(index + kPrefetchDistance, rows.size() - 1)]]);
    copies[index] = values[rows[index]];
  }
  return copies;
}

}  // namespace

size_t ColumnSelection::get_scratch_size(size_t value_count) { return value_count + kCellPaddingCount; }

ColumnSelection::ColumnSelection(NumericValueSpan values, uint32_t max_bins, std::span<uint16_t> scratch) {
  if (const auto distinct_values = find_distinct_values(create_value_reader(values), max_bins, ValueCounts::kOmit)) {
    for (const KeyHistogram::Bucket& bucket : *distinct_values) target_keys_.push_back(bucket.first_key);
    return;
  }
  bins_ = scratch.first(std::visit(std::ranges::size, values));
  std::visit([&](auto span) { select_targets(span, max_bins); }, values);
}

template <typename Value>
void ColumnSelection::select_targets(std::span<const Value> values, uint32_t max_bins) {
  grid_ = fit_grid_to_values(values, max_bins);
  const std::vector<uint32_t> cell_counts = assign_cells(grid_, values, bins_.data());
  const uint64_t value_count = std::reduce(cell_counts.begin(), cell_counts.end() - 1);

  // Among the sorted candidates, or absent for the frequent value.
  std::vector<std::optional<uint32_t>> target_indices;
  uint64_t rank = 0;
  uint64_t candidate_count = 0;
  uint32_t end_cell = 0;
  for (uint64_t target_rank = find_next_target_rank(0, value_count, max_bins); target_rank <= value_count;) {
    while (rank < target_rank) rank += cell_counts[end_cell++];
    if (end_cell - 1 == grid_.frequent_cell) {
      target_indices.emplace_back();
      target_rank = find_next_target_rank(rank, value_count, max_bins);
    } else {
      candidate_count += cell_counts[end_cell - 1];
      for (; target_rank <= rank; target_rank = find_next_target_rank(target_rank, value_count, max_bins))
        target_indices.emplace_back(candidate_count - 1 - (rank - target_rank));
    }
    target_cells_.push_back({end_cell - 1, static_cast<uint32_t>(target_indices.size())});
  }

  candidate_rows_.reserve(candidate_count);
  translate_cells(predict_bins(), kCandidateBin, bins_, candidate_rows_);
  std::vector<Value> sorted_values = copy_rows(values, candidate_rows_);
  candidate_values_ = sorted_values;
  if (target_indices.size() == kCandidateBin)
    std::erase_if(sorted_values, [](Value value) { return std::isnan(value); });
  if (sorted_values.size() != candidate_count) {
    throw_internal("cannot select quantile candidates: value_count={}, expected {}", sorted_values.size(),
                   candidate_count);
  }
  hwy::VQSort(sorted_values.data(), sorted_values.size(), hwy::SortAscending());
  for (const std::optional<uint32_t> index : target_indices)
    target_keys_.push_back(convert_to_key(index ? sorted_values[*index] : Value{grid_.frequent_value}));
  target_keys_.erase(std::ranges::unique(target_keys_).begin(), target_keys_.end());
}

std::vector<uint16_t> ColumnSelection::predict_bins() const {
  std::vector<uint16_t> bins;
  bins.reserve(grid_.get_cell_count() + 1);
  uint16_t bin = 0;
  for (const auto [cell, end_bin] : target_cells_) {
    bins.resize(cell, bin);
    bins.push_back(cell == grid_.frequent_cell ? bin : kCandidateBin);
    bin = end_bin;
  }
  // The last target is the greatest value. It is no edge, so the bin after it is that of NaN.
  bins.resize(grid_.get_cell_count() + 1, bin);
  return bins;
}

// Cells ascend with the values, so the bin of a cell without edges is the number of edges in earlier cells. That also
// holds for the frequent value's cell, whose only possible edge equals its values.
std::vector<uint16_t> ColumnSelection::correct_bins(std::span<const double> edges) const {
  std::vector<uint16_t> edge_cells(get_scratch_size(edges.size()));
  assign_cells(grid_, edges, edge_cells.data());
  std::vector<uint16_t> bins;
  size_t edge_count = 0;
  for (const auto [cell, end_bin] : target_cells_) {
    bins.resize(end_bin, edge_count);
    while (edge_count < edges.size() && edge_cells[edge_count] == cell) ++edge_count;
  }
  if (edge_count < edges.size()) return {};
  bins.push_back(edges.size() + 1);
  return bins;
}

std::span<const uint16_t> ColumnSelection::take_bins(std::span<const double> edges) {
  if (bins_.empty()) return {};
  std::vector<uint16_t> corrections = correct_bins(edges);
  if (corrections.empty()) return {};
  if (!std::ranges::equal(corrections, std::views::iota(size_t{0}, corrections.size()))) {
    corrections.resize(kCandidateBin + 1);
    translate_values(corrections.data(), bins_);
  }
  std::vector<uint16_t> candidate_bins(candidate_rows_.size());
  const NumericBinner binner(edges);
  std::visit([&](const auto& values) { binner.bin_values(std::span(values), candidate_bins); }, candidate_values_);
  for (size_t index = 0; index < candidate_bins.size(); ++index) bins_[candidate_rows_[index]] = candidate_bins[index];
  return bins_;
}

}  // namespace exactsplit
