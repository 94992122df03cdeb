#pragma once

#include <span>

#include "input/dataset.h"
#include "model/settings.h"

namespace exactsplit {

// Sets the element of `classes` to kFilteredRowClass for each of `rows` that fails the numeric `condition`. From reader
// version 3, cells that share their float64 with an operand of at least kMinRoundedInteger are read again and compared
// as integers. Throws kRefused if that comparison depends on digits that a float has lost. Thread-safe.
void apply_numeric_condition(const Dataset& dataset, const FilterCondition& condition, RowRange rows,
                             std::span<uint8_t> classes);

}  // namespace exactsplit
