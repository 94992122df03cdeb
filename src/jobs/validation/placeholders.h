#pragma once

#include <vector>

#include "jobs/validation/cell_key_histogram.h"

namespace exactsplit {

// Returns one key for the words that stand for an absent value, and `key` for any other. Thread-safe.
CellKey normalize_placeholder(CellKey key);

// Removes the bins of missing cells and of placeholders from the `bins` of keys that normalize_placeholder returned.
// Their counters are class counts. Removes all bins if missing cells suggest that the treatment or the outcome creates
// the column's values.
void remove_placeholder_bins(std::vector<KeyBin>& bins);

}  // namespace exactsplit
