#pragma once

#include "counting/row_selection.h"
#include "model/manifest.h"

// A coarse column merges equally many adjacent bins of a numeric column, so that one multiplication finds its bin.
namespace exactsplit {

// Returns the column with at most 16 bins for values. `fine` has more. The result has no digest.
ManifestColumn coarsen_column(const ManifestColumn& fine);

// Returns a consumer of the bins of `fine` that passes those of coarsen_column(fine) to `consume`, which must outlive
// it. It is empty if `consume` is.
BinConsumer coarsen_bins(const ManifestColumn& fine, const BinConsumer& consume);

}  // namespace exactsplit
