#pragma once

#include <string>

#include "common/range_set.h"
#include "input/column_values.h"
#include "model/cell_rules.h"

namespace exactsplit {

class Dataset;

// `offset` is the index of the batch's first row among the requested rows. Each batch has its own codes.
using TextConsumer = std::function<void(uint64_t offset, const TextColumn& batch)>;

// Reads as Dataset::read_texts does, but ends a batch when its distinct texts take 8 MiB, so that memory does not grow
// with their number. Calls `consume` in row order, on the calling thread.
void read_text_batches(const Dataset& dataset, const std::string& column_name, RowRange rows,
                       const TextConsumer& consume);

// Applies `rules` instead of those of the column.
void read_text_batches(const Dataset& dataset, const std::string& column_name, RowRange rows, CellRules rules,
                       const TextConsumer& consume);

}  // namespace exactsplit
