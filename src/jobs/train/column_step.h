#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "encoding/histogram_view.h"
#include "encoding/sum_histogram_view.h"
#include "shard/bin_source.h"
#include "shard/tree.h"
#include "step/summary_step.h"

namespace exactsplit {

// The referenced objects must outlive the step.
struct ColumnStepInput {
  const BinSource& source;
  TreePointer tree;
  std::vector<uint32_t> node_indices;  // None is an ancestor of another.
  std::vector<const ManifestColumn*> columns;
  // Called on any member, concurrently, with each merged histogram, which it may overwrite. Adds small results under
  // keys of its own.
  std::function<void(const ManifestColumn& column, uint32_t node_index, HistogramView<uint64_t> histogram,
                     SumHistogramView sums, ResultEntries& entries)>
      evaluate_histogram;
};

// Returns the step that counts each column in each node, or null if there is no column.
std::unique_ptr<Step> create_column_step(ColumnStepInput input, std::string phase, double progress);

}  // namespace exactsplit
