#include "protocol/reduction/task_stealer.h"

#include <algorithm>

#include "protocol/reduction/coverage.h"

namespace exactsplit {

TaskStealer::TaskStealer(const StepSchedule& schedule, TileTasks& tasks) : schedule_(schedule), tasks_(tasks) {
  const Slot slot = schedule.links.get_slot();
  const Plan& plan = schedule.links.get_plan();
  const GridRow& grid_row = schedule.grid_row;
  const bool moves_blocks = plan.get_content().job().has_local_input() && !plan.get_content().has_failed_transfer();
  const bool reads_rows = grid_row.get_row_group_input().compute_difference(schedule.resources.readable_rows).empty();
  if (plan.get_member(slot).is_slow() || !(moves_blocks || reads_rows)) {
    prepared_rows_ = grid_row.get_member_rows(slot);
    return;
  }
  prepared_rows_ = grid_row.get_row_group_input();
  partners_.insert(grid_row.get_row_group().begin(), grid_row.get_row_group().end());
  partners_.erase(slot);
  unfinished_partners_ = partners_;
}

void TaskStealer::record_backlog(Slot peer, Seconds backlog) {
  const GridRow& grid_row = schedule_.grid_row;
  const auto can_read_rows = [&] {
    return !grid_row.is_in_row_group(peer) &&
           !grid_row.get_member_rows(peer).compute_intersection(schedule_.resources.readable_rows).empty();
  };
  if (backlog > 0 && grid_row.contains(peer) && (partners_.contains(peer) || can_read_rows())) {
    backlogs_[peer] = backlog;
  } else {
    backlogs_.erase(peer);
  }
}

void TaskStealer::advance_time(Seconds elapsed) {
  seconds_since_grant_ += elapsed;
  if (!tasks_.has_running_task()) idle_seconds_ += elapsed;
}

// Prefers the victims whose tasks cost least: those in the row group, and then those whose shards this member has
// prepared.
std::optional<Slot> TaskStealer::select_victim(bool is_idle, Seconds min_backlog) const {
  std::optional<std::tuple<bool, bool, Seconds, Slot>> best;
  for (const auto& [slot, backlog] : backlogs_) {
    const bool is_partner = partners_.contains(slot);
    const bool is_prepared = is_partner || prepared_victims_.contains(slot);
    if ((is_prepared || is_idle) && (!is_partner || backlog > min_backlog))
      best = std::max(best, std::optional(std::tuple(is_partner, is_prepared, backlog, slot)));
  }
  const bool has_lagging_partner = best && std::get<0>(*best);
  if (!has_lagging_partner && !unfinished_partners_.empty() && has_reached_end()) {
    // Members that finish together ask different ones.
    const auto next = unfinished_partners_.upper_bound(schedule_.links.get_slot());
    return next != unfinished_partners_.end() ? *next : *unfinished_partners_.begin();
  }
  return best ? std::optional(std::get<Slot>(*best)) : std::nullopt;
}

// A stolen task may take much longer than it would on the victim, which may have cached its input. So batches start
// small, and grow only while they take much less time than the victim's backlog.
size_t TaskStealer::choose_batch_size() const {
  const bool was_short = seconds_since_grant_ < schedule_.links.get_timeouts().get_min_stealable_backlog() / 4;
  const size_t batch_size = was_short ? 2 * last_batch_size_ : last_batch_size_ / 2;
  return std::min(std::max<size_t>(schedule_.resources.thread_count, batch_size), tasks_.count_stealing_credits());
}

void TaskStealer::start_request() {
  if (request_ || (backlogs_.empty() && unfinished_partners_.empty())) return;
  if (tasks_.count_stealing_credits() == 0) return;
  // The threads have work, and the victim loads its blocks anyway for the other jobs.
  if (schedule_.resources.is_scan_busy()) return;
  const bool has_own_task = !has_reached_end() && !tasks_.is_window_full();
  const Timeouts& timeouts = schedule_.links.get_timeouts();
  if (!tasks_.has_free_capacity(has_own_task ? timeouts.get_min_stealable_backlog() : timeouts.get_min_task_time()))
    return;
  const bool is_idle = !has_own_task && !tasks_.has_running_task();
  // A holder with more column groups is at an earlier position, but need not finish later. Its backlog is an estimate,
  // and up to a heartbeat old.
  constexpr double kBacklogError = 1.1;
  const Seconds backlog = has_own_task ? tasks_.estimate_duration(SIZE_MAX) : 0;
  const std::optional<Slot> victim =
      select_victim(is_idle, has_own_task ? kBacklogError * backlog + timeouts.get_heartbeat_interval() : 0);
  if (!victim) return;

  request_ = {*victim, has_reached_end()};
  wire::Message message;
  wire::StealRequest& request = *message.mutable_steal_request();
  request.set_request_id(++request_id_);
  request.set_max_task_count(choose_batch_size());
  request.set_max_shard_rows(schedule_.resources.max_shard_rows);
  request.set_end_position(tasks_.get_next_position());
  *request.mutable_prepared_rows() = encode_range_set(prepared_rows_);
  request.set_stored_column_groups(encode_column_groups(schedule_.resources.stored_groups));
  request.set_seconds_per_row(tasks_.estimate_row_duration());
  request.set_cold_row_count(cold_row_count_);
  request.set_has_built_blocks(tasks_.has_built_blocks());
  *request.mutable_ordered_rows() = encode_range_set(schedule_.resources.ordered_rows);
  request.set_busy_seconds(tasks_.estimate_running_time() + backlog);
  if (has_own_task) request.set_min_lag_seconds(timeouts.get_min_stealable_backlog());
  if (is_idle) {
    *request.mutable_readable_rows() = encode_range_set(schedule_.resources.readable_rows);
    request.set_setup_seconds_per_row(schedule_.shard_setup_cost * tasks_.estimate_row_duration());
    request.set_idle_seconds(idle_seconds_);
  }
  schedule_.send_message(*victim, std::move(message));
}

void TaskStealer::handle_reply(const wire::StealReply& reply) {
  if (!request_ || !is_awaited_reply(request_id_, reply.request_id())) return;
  const Request request = *std::exchange(request_, std::nullopt);
  if (reply.tasks().empty()) {
    backlogs_.erase(request.victim);
    if (request.is_unconditional) unfinished_partners_.erase(request.victim);
    return;
  }
  if (partners_.contains(request.victim)) record_backlog(request.victim, reply.backlog_seconds());
  prepared_victims_.insert(request.victim);
  last_batch_size_ = reply.tasks().size();
  seconds_since_grant_ = 0;
  std::vector<RowRange> shards;
  for (const wire::Range& shard : reply.shards()) {
    shards.push_back(decode_range(shard));
    if (!prepared_rows_.contains(shard.begin())) idle_seconds_ = 0;
    prepared_rows_.insert(shards.back());
  }
  for (const wire::StealReply::Task& encoded : reply.tasks()) {
    const CountingTask task{encoded.position(), decode_range_set(encoded.rows())};
    if (tasks_.lacks_blocks(task)) cold_row_count_ += task.rows.size();
    if (encoded.moves_tile()) tasks_.record_moved_tile(task.position, /*is_thief=*/true);
    tasks_.start_stolen_task(task, shards);
  }
}

}  // namespace exactsplit
