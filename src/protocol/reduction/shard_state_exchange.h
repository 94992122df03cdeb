#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/reduction/tile_tasks.h"

namespace exactsplit {

// Returns the state that tasks build for a shard to the shard's member, in a step whose last tile reads it. A holder
// announces each shard when it first counts it, and the member requests a few states at a time once it has reached the
// stateless tiles, or its team has no stealable task left. A state that is lost or late costs only time. Not
// thread-safe.
class ShardStateExchange {
 public:
  // The arguments must outlive this object. `held_shards` lists the other members' shards of which this member holds
  // state, in all epochs of the step.
  ShardStateExchange(const StepSchedule& schedule, std::set<RowRange>& held_shards);

  // Call it when a task over `shards` starts.
  void announce_shards(std::span<const RowRange> shards);

  // Duplicates are ignored.
  void handle_announcement(Slot holder, const wire::ShardStateAnnouncement& announcement);
  void handle_request(RowRange shard);
  void handle_state(Slot holder, RowRange shard, Bytes state);
  void handle_state_exported(RowRange shard, Bytes state);
  void handle_state_imported() { --import_count_; }

  // Exports the requested states that no task of `tasks` adds to. No stolen task may be on its way.
  void start_exports(const TileTasks& tasks);
  // Call it only when the team's tasks that build state have all but ended.
  void request_states(bool is_counting);
  // True if every announced state of this member's shards was imported.
  [[nodiscard]] bool is_complete() const { return unrequested_.empty() && requested_.empty() && import_count_ == 0; }
  [[nodiscard]] bool has_running_task() const { return export_count_ + import_count_ != 0; }

 private:
  using HeldState = std::pair<Slot, RowRange>;

  [[nodiscard]] size_t count_requests(Slot holder) const;
  void declare_senders() const;

  const StepSchedule& schedule_;
  // As a holder.
  std::set<RowRange>& held_shards_;
  std::map<RowRange, bool> announced_shards_;  // Whether each was requested.
  std::set<RowRange> due_shards_;
  size_t export_count_ = 0;
  // As the shards' member.
  std::set<HeldState> known_states_;
  std::deque<HeldState> unrequested_;
  std::set<HeldState> requested_;
  size_t import_count_ = 0;
};

}  // namespace exactsplit
