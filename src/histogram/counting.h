#pragma once

#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "histogram/bin_column.h"
#include "histogram/row_lists.h"

// Both functions append one encoded histogram (histogram_encoding.h) for each node of `lists`, in the order of its
// node_ids. Time and bytes follow the number of listed positions, not the size of the histograms. They are thread-safe,
// and keep thread-local scratch memory of up to 3 MB plus about 4 bytes for each listed position.
namespace exactsplit {

// Counts the listed positions of `column`. A node that holds all positions (the root) is read sequentially.
void count_column(const BinColumnView& column, const RowLists& lists, Bytes& output);

// Counts `listed_bins`, the bins of lists.list_input_rows(). All are below `bin_count`.
void count_listed_bins(std::span<const uint16_t> listed_bins, uint32_t bin_count, const RowLists& lists, Bytes& output);

}  // namespace exactsplit
