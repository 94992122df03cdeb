#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "protocol/core/part_set.h"

namespace exactsplit {

// Where a tile is in a pass over the blocks of many columns. Jobs with the same features have about the same values.
struct ScanPosition {
  uint32_t column_count = 0;      // Of the step. 0 if the tile is part of no such pass.
  bool is_spread = false;         // The columns are not in storage order.
  float fraction = 0;             // Of the columns that earlier tiles have read.
  uint64_t columns_checksum = 0;  // Identifies the tile's first column.
};

struct TileLayout {
  // Tiles with the same group_index and column_group have the same owner, in every step of a job. Without a
  // column_group, consecutive groups have different owners.
  uint32_t group_index = 0;
  // Estimated size of one worker's encoded partial sum. Flow control charges this many bytes of credit for the tile.
  uint64_t partial_bytes = 0;
  bool is_stealable = true;  // False if a task costs much more without what its member has kept.
  // The task's purpose is to leave blocks with a member. So it is stolen only whole, and from a holder far behind.
  bool stores_blocks = false;
  // If set, the column group's holder in each row group counts the tile over all of that group's rows (see RowGroups).
  // Otherwise each member counts its own rows.
  std::optional<uint32_t> column_group;
  bool is_second_copy = false;  // The column group's second holder counts the tile instead, if there is one.
  ScanPosition scan_position;
  // The tile's result is the merge of this many parts, which members look up in their caches before the tile starts. It
  // is finished without counting if they find all. 0 disables the lookup.
  uint32_t part_count = 0;

  // Equal for tiles with the same owner.
  [[nodiscard]] uint64_t get_group_key() const {
    return (column_group ? uint64_t{*column_group} + 1 : 0) << 32 | group_index;
  }
};

// The tiles of one step, in their global order. Every worker must derive the same layout.
struct StepLayout {
  std::string phase;  // Such as "validate", "freeze", "level 3" or "cutoffs". The run report sums times by phase.
  std::vector<TileLayout> tiles;
  // Estimated fractions of the job that are complete before and after this step.
  double progress_begin = 0;
  double progress_end = 0;
  // The time to prepare another member's shard, in units of counting one tile of that shard.
  double shard_setup_cost = 4;
  // The estimated time for which a holder prepares the other shards of its row group.
  double holder_setup_seconds = 0;
  // The time in which a member orders one row of another's shard, and reads its class, before it can build blocks.
  double ordering_seconds_per_row = 0;
};

struct TileTask {
  uint32_t tile_index = 0;
  // The union of all members' TileLookup::parts. All members get the same value, but it may differ when the tile is
  // repeated in a later epoch. The step's decision must not differ.
  PartSet cached_parts;
  // The tile that this thread will probably count next over the same shards, if any.
  std::optional<uint32_t> next_tile_index;
  ScanPosition scan_position;  // From the tile's layout.
};

// Small results by key, such as the winning split by node id. The union over all tiles is the step's decision.
using ResultEntries = std::map<uint64_t, Bytes>;

struct TileResult {
  ResultEntries entries;
};

// What one member has cached of a tile.
struct TileLookup {
  uint32_t tile_index = 0;
  // `entries` has the results of those below TileLayout::part_count. Greater indices have a meaning only to the step.
  PartSet parts;
  ResultEntries entries;
};

}  // namespace exactsplit
