#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/reduction/tile_tasks.h"

namespace exactsplit {

// The thief's side of task stealing in one step. A member asks others in its grid row for tasks that precede its own
// next one: those whose shards it has prepared whenever they lag, and the others when it is idle. Not thread-safe.
class TaskStealer {
 public:
  // The arguments must outlive the stealer.
  TaskStealer(const StepSchedule& schedule, TileTasks& tasks);

  void record_backlog(Slot peer, Seconds backlog);
  // Duplicates are ignored.
  void handle_reply(const wire::StealReply& reply);
  void advance_time(Seconds elapsed);

  // Asks for tasks, if the threads need some and a victim is known.
  void start_request();

 private:
  struct Request {
    Slot victim = 0;
    bool is_unconditional = false;  // The victim is in the row group, and this member has no task left.
  };

  [[nodiscard]] bool has_reached_end() const { return tasks_.get_queue().empty(); }
  [[nodiscard]] std::optional<Slot> select_victim(bool is_idle, Seconds min_backlog) const;
  [[nodiscard]] size_t choose_batch_size() const;

  const StepSchedule& schedule_;
  TileTasks& tasks_;
  std::map<Slot, Seconds> backlogs_;  // Of the members that have not refused since their last heartbeat.
  std::set<Slot> partners_;           // The other members of its row group, if it can count their tasks.
  std::set<Slot> unfinished_partners_;
  std::set<Slot> prepared_victims_;
  RangeSet prepared_rows_;
  Seconds idle_seconds_ = 0;     // Since a shard was last prepared.
  uint64_t cold_row_count_ = 0;  // As in wire::StealRequest.
  uint32_t request_id_ = 0;
  std::optional<Request> request_;
  size_t last_batch_size_ = 0;
  Seconds seconds_since_grant_ = 0;
};

}  // namespace exactsplit
