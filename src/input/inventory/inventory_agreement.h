#pragma once

#include "input/inventory/inventory.h"
#include "model/job.h"

namespace exactsplit {

// Throws kRefused unless `inventory` could have been taken for `input`: from the same paths, with the same CSV options,
// reader version and row count. Performs no I/O. An inventory without a selection is checked as far as its files show.
void check_inventory_agreement(const Inventory& inventory, const JobInput& input);

}  // namespace exactsplit
