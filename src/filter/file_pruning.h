#pragma once

#include <span>
#include <vector>

#include "input/dataset.h"
#include "model/settings.h"

namespace exactsplit {

// Returns for each file of the dataset's inventory whether one of its partition values fails a condition of `filter`,
// which then removes all of its rows. Returns an empty vector if that holds for no file or for all rows, or if a
// condition refuses a partition value, so that the job reports that. Performs no I/O, and is equal on all workers.
std::vector<bool> find_pruned_files(const Dataset& dataset, std::span<const FilterCondition> filter);

}  // namespace exactsplit
