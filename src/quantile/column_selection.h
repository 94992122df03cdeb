#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "quantile/value_grid.h"
#include "quantile/value_reader.h"

namespace exactsplit {

// Finds the targets of a whole column in memory. The pass that selects the candidates also predicts the other rows'
// bins, so binning the column takes no third pass (journal/first-search.md). Not thread-safe.
class ColumnSelection {
 public:
  // Returns the number of elements that the constructor's `scratch` needs.
  static size_t get_scratch_size(size_t value_count);

  // `scratch` must outlive the selection. There are fewer than 2^31 `values`.
  ColumnSelection(NumericValueSpan values, uint32_t max_bins, std::span<uint16_t> scratch);

  // Returns in ascending order the keys of all distinct values if there are at most max_bins, or else the distinct keys
  // at the target ranks.
  [[nodiscard]] std::span<const uint64_t> get_target_keys() const { return target_keys_; }

  // Returns what a NumericBinner of `edges` gives the values, in the scratch memory. Returns an empty span if the
  // column has few distinct values, or if an edge is too far from the targets. Call it once.
  [[nodiscard]] std::span<const uint16_t> take_bins(std::span<const double> edges);

 private:
  // A grid cell that contains targets.
  struct TargetCell {
    uint32_t cell = 0;
    uint32_t end_bin = 0;  // The bin of the next cell, if each of the targets so far is an edge.
  };

  template <typename Value>
  void select_targets(std::span<const Value> values, uint32_t max_bins);
  // Returns the predicted bin of each cell, or kCandidateBin, and then that of NaN.
  [[nodiscard]] std::vector<uint16_t> predict_bins() const;
  // Returns the bin for each predicted one, or an empty vector if an edge lies in a cell without targets.
  [[nodiscard]] std::vector<uint16_t> correct_bins(std::span<const double> edges) const;

  std::span<uint16_t> bins_;  // They are cells at first, and then predictions.
  ValueGrid grid_;
  std::vector<TargetCell> target_cells_;
  std::vector<uint64_t> target_keys_;
  std::vector<int32_t> candidate_rows_;
  std::variant<std::vector<float>, std::vector<double>> candidate_values_;
};

}  // namespace exactsplit
