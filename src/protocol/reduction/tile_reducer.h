#pragma once

#include <vector>

#include "protocol/job_history.h"
#include "protocol/reduction/task_granter.h"
#include "protocol/reduction/task_stealer.h"

namespace exactsplit {

// What the steps of one epoch share on one member.
struct EpochContext {
  PeerLinks& links;
  JobHistory& history;
  ActionQueue& actions;
  MemberResources resources;
};

// Moves one member's partial sums up the reduction trees of one step's unfinished tiles, in one epoch.
//
// Flow control: tiles start in their global order, while the tiles from the lowest unacknowledged one onward fit in the
// plan's credit_bytes. A parent acknowledges a tile when it has merged it. The lowest tile always starts, so credits
// cannot deadlock, and a merger receives only tiles within one window of its lowest unmerged tile. Not thread-safe.
class TileReducer {
 public:
  // `context` must outlive the reducer. `start` lists the tiles to skip and the retained groups.
  TileReducer(StepToken token, const StepLayout& layout, const wire::Start& start, EpochContext& context);
  TileReducer(const TileReducer&) = delete;
  TileReducer& operator=(const TileReducer&) = delete;

  // Takes a Heartbeat, a Partial, a Credit or a message of task stealing. Duplicates, and tiles that this epoch skips,
  // are ignored.
  void handle_message(Slot sender, const wire::Message& message, Bytes payload);
  void handle_result(TaskResult result);
  void advance_time(Seconds elapsed);

  // True when every tile that another member owns has been sent toward it.
  [[nodiscard]] bool has_sent_all_tiles() const { return unsent_count_ == 0; }
  [[nodiscard]] size_t get_unacknowledged_count() const { return tiles_.size() - window_begin_; }
  [[nodiscard]] bool has_tiles_beyond_window() const { return window_end_ < tiles_.size(); }
  [[nodiscard]] bool has_pending_task() const;
  [[nodiscard]] Seconds estimate_backlog() const { return granter_.estimate_backlog(); }

 private:
  struct Tile {
    TileTask task;
    uint64_t credit_bytes = 0;
    const TreeLinks* links = nullptr;
    size_t missing_input_count = 0;
    bool is_acknowledged = false;
    RangeSet senders;
    PartialSums sums;
  };

  void apply_result(TileComputed result);
  void apply_result(TileMerged result);
  void apply_result(const TileFinalized& result);
  void apply_result(ShardStateExported result);
  void apply_result(ShardStateImported result);

  Tile* find_tile(uint32_t tile_index);
  // Starts the tasks and sends the sums that the last event has made possible.
  void advance_tiles();
  void advance_window();
  void handle_partial(Slot sender, const wire::Partial& partial, Bytes payload);
  void add_input(Tile& tile, Slot sender, PartialSums sums);
  void send_partial(Tile& tile, Bytes partial);
  void send_credits(const Tile& tile);

  StepToken token_;
  PeerLinks& links_;
  ActionQueue& actions_;
  const JobHistory& history_;
  TileTasks tasks_;
  TaskGranter granter_;
  TaskStealer stealer_;
  std::vector<Tile> tiles_;  // By position.
  size_t window_begin_ = 0;
  size_t window_end_ = 0;
  uint64_t window_bytes_ = 0;
  size_t unsent_count_ = 0;
  size_t pending_merge_count_ = 0;  // Includes finalizations.
};

}  // namespace exactsplit
