#pragma once

#include "model/manifest.h"
#include "shard/bin_output.h"

// A coarse column merges equally many adjacent bins of a numeric column, so that one multiplication finds its bin.
namespace exactsplit {

// Returns the column with at most 16 bins for values. `fine` has more. The result has no digest.
ManifestColumn coarsen_column(const ManifestColumn& fine);

// Returns an output for the bins of `fine` that passes those of coarsen_column(fine) to `output`, which must outlive
// it.
BinOutput coarsen_output(const ManifestColumn& fine, const BinOutput& output);

}  // namespace exactsplit
