#pragma once

#include <deque>
#include <map>

#include "protocol/core/job_history.h"
#include "protocol/reduction/steal_handler.h"
#include "protocol/reduction/task_stealer.h"
#include "protocol/reduction/tile_merger.h"

namespace exactsplit {

// What the steps of one epoch share on one member.
struct EpochContext {
  PeerLinks& links;
  JobHistory& history;
  ActionQueue& actions;
  MemberResources resources;
};

// One member's part in one round of a step, which has all unfinished tiles or a slice: it counts its own and stolen
// tasks, sends each result to the tile's merger in its grid row, and merges other tiles. Not thread-safe.
class TileReducer {
 public:
  // `context` must outlive the reducer. `start` lists the tiles to skip and the retained groups.
  TileReducer(StepToken token, const StepLayout& layout, const wire::Start& start, EpochContext& context);
  TileReducer(const TileReducer&) = delete;
  TileReducer& operator=(const TileReducer&) = delete;

  // Takes a Heartbeat, or a message about partial sums or stolen tasks. Duplicates, and tiles that this
  // epoch skips, are ignored.
  void handle_message(Slot sender, const wire::Message& message, Bytes payload);
  void handle_result(TaskResult result);
  void advance_time(Seconds elapsed);

  // True when the member has no task left, and has sent every sum that another member needs. In a slice, it has also
  // saved or finalized its own tiles.
  [[nodiscard]] bool has_sent_all_tiles() const;
  // Returns the number of tiles from the lowest one that this member has yet to count over all of its rows.
  [[nodiscard]] size_t get_unacknowledged_count() const {
    return schedule_.slice.get_unfinished_tile_count() -
           (schedule_.slice.is_whole_step() ? tasks_.get_lowest_position() : 0);
  }
  [[nodiscard]] uint32_t get_round() const { return schedule_.round; }
  [[nodiscard]] bool has_tiles_beyond_window() const { return tasks_.is_window_full(); }
  [[nodiscard]] bool has_pending_task() const;
  [[nodiscard]] Seconds estimate_backlog() const { return steal_handler_.estimate_backlog(); }

 private:
  // The result of a task that must become one partial before it is sent.
  struct LocalMerge {
    PartialSums sums;
    std::function<void()> release;
  };

  void apply_result(TileComputed result);
  void apply_result(TileMerged result);
  void apply_result(const TileFinalized& result);

  void start_local_merge(size_t position);
  void send_result(size_t position, PartialSums sums);
  // Starts the tasks and sends the messages that the last event has made possible.
  void advance_tiles();

  StepSchedule schedule_;
  TileTasks tasks_;
  StealHandler steal_handler_;
  TaskStealer stealer_;
  PartialSender sender_;
  TileMerger merger_;
  std::map<size_t, std::deque<LocalMerge>> local_merges_;  // By position. The first of each is running.
};

}  // namespace exactsplit
