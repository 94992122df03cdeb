#pragma once

#include <limits>
#include <map>
#include <optional>
#include <set>

#include "protocol/membership/peer_links.h"
#include "protocol/reduction/tile_tasks.h"

namespace exactsplit {

// The thief's side of task stealing in one step. A member without a runnable task asks the neighbor with the largest
// backlog for a batch of tiles of one shard. It adds the results for tiles beyond its credit window to its own partial
// sums, which costs no traffic, and returns the others to the victim. Not thread-safe.
class TaskStealer {
 public:
  // The arguments must outlive the stealer. `stolen_shards` lists the other members' shards of which this member holds
  // state, in all epochs of the step.
  TaskStealer(TileTasks& tasks, PeerLinks& links, std::set<RowRange>& stolen_shards, ActionQueue& actions);

  void record_backlog(Slot peer, Seconds backlog);
  // Duplicates are ignored.
  void handle_reply(const wire::StealReply& reply);
  void handle_state_request(Slot victim) { closed_victims_.insert(victim); }
  void handle_task_computed(size_t position, Bytes partial, Seconds seconds);
  void handle_state_exported(RowRange shard, Bytes state);
  void advance_time(Seconds elapsed);

  // Exports the shard states that are due, and asks for tasks if the member is idle.
  void start_requests();
  [[nodiscard]] bool has_running_task() const { return batch_.pending_task_count != 0 || !exports_.empty(); }

 private:
  struct Grant {
    Slot victim = 0;
    uint32_t request_id = 0;  // 0 for a grant of an earlier epoch.
    Seconds time = 0;
  };

  struct Batch {
    Slot victim = 0;
    RowRange shard;
    bool is_returned = false;
    size_t task_count = 0;
    size_t pending_task_count = 0;
    Seconds seconds = 0;
  };

  void export_state(RowRange shard, const Grant& grant);
  [[nodiscard]] bool is_idle() const { return !has_running_task() && !tasks_.has_running_task(); }
  [[nodiscard]] bool may_open_shard() const;
  void request_tasks();
  // Returns the positions after the credit window for which there is memory to keep stolen results.
  [[nodiscard]] Range select_held_positions() const;
  [[nodiscard]] uint32_t choose_batch_size(Slot victim) const;

  TileTasks& tasks_;
  PeerLinks& links_;
  std::set<RowRange>& stolen_shards_;
  ActionQueue& actions_;
  Seconds now_ = 0;
  std::map<Slot, Seconds> backlogs_;                                 // Positive.
  Seconds idle_seconds_ = std::numeric_limits<Seconds>::infinity();  // Since a shard was last opened.
  RangeSet open_rows_;  // Of the stolen shards, except those whose state was exported.
  std::set<Slot> closed_victims_;
  uint32_t request_id_ = 0;
  std::optional<Slot> requested_victim_;
  Batch batch_;                              // The latest.
  std::multiset<size_t> kept_positions_;     // One for each stolen task whose result stays here.
  std::map<RowRange, Grant> latest_grants_;  // For each shard whose state is still to be exported.
  std::map<RowRange, Grant> exports_;        // In progress.
};

}  // namespace exactsplit
