#pragma once

#include <optional>
#include <set>
#include <vector>

#include "protocol/actions.h"
#include "protocol/timeouts.h"

namespace exactsplit {

// What a member can compute in one epoch.
struct MemberResources {
  std::vector<RowRange> shards;  // Of its own rows.
  RangeSet readable_rows;
  uint64_t max_shard_rows = 0;
  uint32_t thread_count = 1;
};

// An unfinished tile. Its position among a step's unfinished tiles is the same on all members of an epoch.
struct ScheduledTile {
  TileTask task;
  TileLayout layout;
};

// Partial sums that together cover each of `rows` once.
struct PartialSums {
  RangeSet rows;
  std::vector<Bytes> partials;
};

// One member's (tile, shard) tasks in one step. Starts them in tile order and only a few ahead of the threads, so that
// the others can still be stolen, and collects the partial sums that the member contributes. Not thread-safe.
class TileTasks {
 public:
  // `resources` and `actions` must outlive this object. Without `has_peers`, tasks start as soon as they may.
  TileTasks(StepToken token, const std::vector<ScheduledTile>& tiles, const MemberResources& resources, bool has_peers,
            ActionQueue& actions);

  [[nodiscard]] StepToken get_token() const { return token_; }
  [[nodiscard]] const MemberResources& get_resources() const { return resources_; }
  [[nodiscard]] size_t get_tile_count() const { return tiles_.size(); }
  [[nodiscard]] const ScheduledTile& get_tile(size_t position) const { return tiles_.at(position).schedule; }
  [[nodiscard]] std::optional<size_t> find_position(uint32_t tile_index) const;
  // Returns the positions of the tiles that are in the credit window and have not started.
  [[nodiscard]] Range get_runnable_positions() const { return {next_position_, window_end_}; }
  [[nodiscard]] bool has_running_task() const { return running_tile_count_ != 0; }
  [[nodiscard]] bool uses_shard_state() const { return uses_shard_state_; }
  [[nodiscard]] bool has_stealable_tile() const { return next_position_ < stealable_end_; }

  void set_window_end(size_t position) { window_end_ = position; }
  // A tile that reads shard state starts only if `has_shard_state`.
  void start_tasks(bool has_shard_state);
  void add_own_result(size_t position, std::vector<Bytes> partials);
  [[nodiscard]] bool has_given_task(size_t position) const { return !tiles_[position].given_shards.empty(); }

  // Measures the member's recent speed.
  void advance_time(Seconds elapsed);
  // Returns how long the member would take for its remaining tasks at `positions`, or 0 before it has measured that.
  [[nodiscard]] Seconds estimate_duration(Range positions) const;
  [[nodiscard]] Seconds estimate_row_duration() const;

  [[nodiscard]] bool can_give_task(size_t position, size_t shard_index) const;
  // Requires can_give_task. If `is_returned`, the tile waits for the thief's result.
  void give_task(size_t position, size_t shard_index, bool is_returned);
  // Makes an unfinished tile wait for the result of another member's shard.
  void add_stolen_task(size_t position, RowRange shard);
  // Adds the result of a task that this member stole or gave away. Ignores a duplicate.
  void add_stolen_result(size_t position, RowRange shard, Bytes partial);
  // Keeps the tiles at `positions` unfinished until the next call.
  void hold_tiles(Range positions) { held_positions_ = positions; }

  // Returns the position and the sums of a tile whose tasks have all finished, once for each tile.
  std::optional<std::pair<size_t, PartialSums>> take_finished_tile();

 private:
  struct Tile {
    ScheduledTile schedule;
    uint64_t own_row_count = 0;  // In the shards that were not given away.
    RangeSet given_shards;
    RangeSet pending_rows;  // Of stolen tasks without a result.
    PartialSums sums;
  };

  [[nodiscard]] size_t count_own_tasks(const Tile& tile) const;

  StepToken token_;
  const MemberResources& resources_;
  ActionQueue& actions_;
  size_t max_running_task_count_;
  std::vector<Tile> tiles_;
  bool uses_shard_state_ = false;
  size_t stealable_end_ = 0;  // The position after the last stealable tile.
  size_t next_position_ = 0;
  size_t window_end_ = 0;
  size_t running_tile_count_ = 0;
  size_t running_task_count_ = 0;
  std::set<size_t> computed_positions_;  // Of the unfinished tiles whose own tasks have finished.
  Range held_positions_;
  // Exponentially decaying sums.
  double recent_row_count_ = 0;
  Seconds recent_seconds_ = 0;
};

}  // namespace exactsplit
