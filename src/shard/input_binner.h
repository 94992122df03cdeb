#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "binning/numeric_binner.h"
#include "cache/cache.h"
#include "counting/row_selection.h"
#include "input/cells/column_values.h"
#include "model/manifest.h"
#include "shard/bin_sorter.h"
#include "step/job_context.h"

namespace exactsplit {

// Bins the cells of consecutive pieces, which it takes in file order, and passes on the bins in counting order, at most
// kMaxBatchRows at a time. Not thread-safe.
class InputBinner {
 public:
  struct Target {
    size_t row_count = 0;
    const RowSelection* selection = nullptr;  // In file order. Null for all rows.
    size_t first_row = 0;                     // In `selection`.
    std::shared_ptr<const SortPlan> plan;     // Of the selected rows. Null for file order.
    BinConsumer consume;                      // Empty if the bins are not needed.
  };

  // `cache` and the targets' referents must outlive the binner.
  InputBinner(JobCache& cache, std::vector<Target> targets);

  // `batch` may have any size.
  void add_numbers(NumericBatch batch, const NumericBinner& binner);
  // These read the targets' `rows`, and throw as Dataset's reads do. If `is_sparse`, values are selected before
  // they are binned.
  void read_numbers(const Dataset& dataset, const std::string& column_name, RowRange rows, const NumericBinner& binner,
                    const RowPredicate& is_ignored, bool is_sparse);
  // Also throws kRefused for a text that only its spelling separates from a category.
  void read_categories(const JobContext& context, const ManifestColumn& column, RowRange rows,
                       const RowPredicate& is_ignored);

 private:
  // Calls add_part(offset, count) for parts of the next `row_count` rows, each within one batch of the current target.
  template <typename Function>
  void add_rows(size_t row_count, Function add_part);
  void add_bins(std::span<const uint16_t> bins);
  // Returns the selected ones of the current target's next `values`. The result lies in `values` or in `buffer`.
  template <typename Value>
  std::span<const Value> select_values(std::span<const Value> values, Value* buffer) const;
  void pass_selected_bins(std::span<const uint16_t> bins);

  std::vector<Target> targets_;
  Buffer scratch_;
  size_t target_index_ = 0;
  size_t row_ = 0;                   // In the current target.
  std::optional<BinSorter> sorter_;  // Of the current target.
};

}  // namespace exactsplit
