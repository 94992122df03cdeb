#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "counting/statistic.h"
#include "shard/bin_source.h"
#include "step/job_context.h"

namespace exactsplit {

// A member's own classes, orders, paths, segments and anchors.
inline constexpr uint64_t kShardStateBytesPerRow = 12;
// RowAmounts and SummedRows, if every row has an amount and a weight.
inline constexpr uint64_t kSumStateBytesPerRow = 32;

// Nodes that must be in the same tile, such as two siblings.
struct NodeSetSize {
  uint64_t node_count = 0;
  uint64_t row_count = 0;
};

struct HistogramTile {
  Range columns;    // Indices of the step's columns.
  Range node_sets;  // Indices of the step's node sets.
  TileLayout layout;
};

struct TilePlanInput {
  ClusterShape cluster;
  uint64_t input_row_count = 0;
  StatisticPointer statistic;
  bool keeps_column_order = false;  // Lets the reads of adjacent columns merge within little memory.
  bool has_fixed_owners = true;     // The owner of a column may subtract from its histograms in the next step.
  std::function<uint32_t(const ManifestColumn&)> find_column_group;  // If empty, members count their own rows.
  uint64_t state_bytes_per_row = kShardStateBytesPerRow;
  bool has_adjacent_groups = false;  // Each holder has one run of column groups.
  bool has_sums = false;
  std::function<uint32_t(const ManifestColumn&)> find_feature_index;  // In storage order. May be empty.
};

TilePlanInput create_tile_plan_input(const BinSource& source, bool is_first_pass);

uint32_t find_max_bin_count(ColumnSpan columns);

// Returns the index in its row group of each column's holder, if the members are equally fast and have dealt the column
// groups of all `columns` out among them. The result is empty if members count their own rows.
std::vector<uint32_t> predict_holders(const TilePlanInput& input, ColumnSpan columns);

// Cuts `columns` x `node_sets` into tiles (journal/tile-shape.md). All columns share the same batches of node sets, and
// with fixed owners a column's group_index does not depend on `node_sets`. Nor does it depend on the other columns if
// row groups count one column a tile. A tile's columns are in one column group if the job has row groups, except that
// each member counts its own rows of a few columns without fixed owners. A tile exceeds the size limit only if it has
// one column and one node set.
std::vector<HistogramTile> plan_tiles(const TilePlanInput& input, ColumnSpan columns,
                                      std::span<const NodeSetSize> node_sets);

}  // namespace exactsplit
