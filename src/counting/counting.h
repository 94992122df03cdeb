#pragma once

#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "counting/bin_column.h"
#include "counting/coarse_bin_map.h"
#include "counting/row_lists.h"

// These functions append one encoded histogram (histogram_encoding.h) for each node, in the order of the node_ids of
// `lists`. With a `coarse_map`, the histograms have its coarse bins.
// Time and bytes follow the number of listed positions, not the size of the histograms. They are thread-safe,
// and keep thread-local scratch memory of up to 3 MB plus about 4 bytes for each listed position.
namespace exactsplit {

// Counts the listed positions of `column`. A node that holds all positions (the root) is read sequentially.
void count_column(const BinColumnView& column, const RowLists& lists, Bytes& output,
                  const CoarseBinMap* coarse_map = nullptr);

// Counts `listed_bins`, the bins of lists.list_input_rows(). All are below `bin_count`.
void count_listed_bins(std::span<const uint16_t> listed_bins, uint32_t bin_count, const RowLists& lists, Bytes& output,
                       const CoarseBinMap* coarse_map = nullptr);

// Counts one node. `node_bins` has the bin at each of its ascending `positions` in `order`.
void count_node_bins(const BinColumnView& node_bins, std::span<const uint32_t> positions, const RowOrder& order,
                     Bytes& output);

}  // namespace exactsplit
