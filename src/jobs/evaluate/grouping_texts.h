#pragma once

#include "input/dataset.h"

namespace exactsplit {

// Reads a column as Dataset::read_texts does, but also a stored date or timestamp, as its hour: "2023-07-01T00".
// Thread-safe.
TextColumn read_grouping_texts(const Dataset& dataset, const std::string& column_name, RowRange rows);

}  // namespace exactsplit
