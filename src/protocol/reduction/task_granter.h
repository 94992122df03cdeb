#pragma once

#include <map>
#include <vector>

#include "protocol/membership/peer_links.h"
#include "protocol/reduction/tile_tasks.h"

namespace exactsplit {

// The victim's side of task stealing in one step: gives unstarted tasks to idle neighbors, and collects the shard state
// that those tasks build. A task is given at most once, and never taken back. Not thread-safe.
class TaskGranter {
 public:
  // The arguments must outlive the granter.
  TaskGranter(TileTasks& tasks, PeerLinks& links, ActionQueue& actions)
      : tasks_(tasks), links_(links), actions_(actions) {}

  // Returns the estimated time of the tasks that could start now, or 0 if they are not worth a new thief.
  [[nodiscard]] Seconds estimate_backlog() const;

  // Duplicates are harmless.
  void handle_request(Slot thief_slot, const wire::StealRequest& request);
  void handle_shard_state(Slot thief_slot, const wire::ShardState& state, Bytes payload);
  void handle_state_imported() { --pending_import_count_; }
  void advance_time(Seconds elapsed) { now_ += elapsed; }

  // Shortly before the member's last task, stops granting and asks the thieves for their shard state.
  void close_if_nearly_finished();
  // True if no thief holds state of this member's shards.
  [[nodiscard]] bool has_shard_state() const;
  [[nodiscard]] bool has_running_task() const { return pending_import_count_ != 0; }

 private:
  struct Thief {
    uint32_t last_request_id = 0;
    Seconds grant_time = 0;
    RangeSet shard_indices;                       // Of all its grants.
    std::map<RowRange, uint32_t> awaited_states;  // The request_id of each shard's last grant.
  };

  [[nodiscard]] bool has_tasks_for_known_thief() const;
  [[nodiscard]] Seconds estimate_import_time(size_t added_state_count) const;
  [[nodiscard]] bool may_add_shard_state() const;
  [[nodiscard]] bool is_active(const Thief& thief) const;
  // Returns the indices of the shards that the thief can compute, the most suitable first.
  [[nodiscard]] std::vector<size_t> rank_shards(const Thief& thief, const wire::StealRequest& request) const;
  [[nodiscard]] bool is_worth_returning(size_t position, size_t shard_index) const;
  // Returns the positions of the tasks that it gave.
  RangeSet give_tasks(const wire::StealRequest& request, size_t shard_index, bool is_returned);
  wire::StealReply grant_tasks(Thief& thief, const wire::StealRequest& request);

  TileTasks& tasks_;
  PeerLinks& links_;
  ActionQueue& actions_;
  Seconds now_ = 0;
  bool is_closed_ = false;
  std::map<Slot, Thief> thieves_;
  size_t pending_import_count_ = 0;
};

}  // namespace exactsplit
