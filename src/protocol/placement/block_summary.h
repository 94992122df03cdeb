#pragma once

#include <span>

#include "protocol/core/row_groups.h"

namespace exactsplit {

// The column groups of which a worker has blocks of some rows.
struct StoredStripe {
  RowRange rows;
  ColumnGroupSet column_groups;
};

// Returns the groups that `stripes` have for most of their rows.
ColumnGroupSet find_common_groups(std::span<const StoredStripe> stripes);

// Returns one rectangle of rows and column groups that `stripes` mostly fill. Of several large ones, such as those of a
// row group and of an earlier plan by rows, it is the one with the most rows. Its size is bounded. If
// `fetches_blocks`, the holder cannot build the missing ones, so a column group must be nearly complete. The blocks of
// its `own_row_count` readable rows then serve any plan, so only the others decide between rectangles.
wire::BlockSummary summarize_blocks(std::span<const StoredStripe> stripes, bool fetches_blocks = false,
                                    uint64_t own_row_count = 0);

}  // namespace exactsplit
