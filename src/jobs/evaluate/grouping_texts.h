#pragma once

#include "input/text_batches.h"

namespace exactsplit {

// Reads a column as read_text_batches does, but also a stored date or timestamp, as its hour: "2023-07-01T00".
// An invalid cell is missing if its element of `classes` is kFilteredRowClass. Thread-safe.
void read_grouping_texts(const Dataset& dataset, const std::string& column_name, RowRange rows,
                         std::span<const uint8_t> classes, const TextConsumer& consume);

}  // namespace exactsplit
