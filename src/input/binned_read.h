#pragma once

#include <string>

#include "input/cells/bin_sink.h"
#include "input/dataset.h"

namespace exactsplit {

// Passes to `consume` the bins of the values that Dataset::read_numbers would give, and throws as it does. It is faster
// than binning those: a Parquet dictionary is binned once, and nulls are inserted among the bins.
inline void read_numeric_bins(const Dataset& dataset, const std::string& column_name, RowRange rows,
                              const NumericBinner& binner, const BinBatchConsumer& consume,
                              const RowPredicate& is_ignored = {}) {
  BinSink sink(binner, consume, dataset.get_cell_rules(column_name), is_ignored);
  dataset.read_cells(column_name, rows, sink, is_ignored);
}

}  // namespace exactsplit
