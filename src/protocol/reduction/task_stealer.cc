#include "protocol/reduction/task_stealer.h"

#include <algorithm>

namespace exactsplit {
namespace {

RangeSet collect_rows(const Plan& plan, Slot slot) {
  RangeSet rows;
  for (const RowRange& range : plan.list_rows(slot)) rows.insert(range);
  return rows;
}

}  // namespace

TaskStealer::TaskStealer(TileTasks& tasks, PeerLinks& links, std::set<RowRange>& stolen_shards, ActionQueue& actions)
    : tasks_(tasks), links_(links), stolen_shards_(stolen_shards), actions_(actions) {
  for (const RowRange& shard : stolen_shards_) {
    for (const Slot peer : links_.list_peers()) {
      if (collect_rows(links_.get_plan(), peer).contains(shard.begin)) export_state(shard, {.victim = peer});
    }
  }
}

void TaskStealer::record_backlog(Slot peer, Seconds backlog) {
  if (backlog > 0) {
    backlogs_[peer] = backlog;
  } else {
    backlogs_.erase(peer);
  }
}

void TaskStealer::advance_time(Seconds elapsed) {
  now_ += elapsed;
  if (is_idle()) idle_seconds_ += elapsed;
}

// A further shard costs its classes and row routing, and perhaps the transfer of its state. A member with tiles left
// pays that only after it has been idle for longer, so that brief waits do not cause more work than they lose.
bool TaskStealer::may_open_shard() const {
  if (tasks_.get_runnable_positions().begin == tasks_.get_tile_count()) return true;
  return idle_seconds_ >= links_.get_timeouts().get_min_stealable_backlog() * (tasks_.uses_shard_state() ? 2 : 0.5);
}

void TaskStealer::start_requests() {
  std::erase_if(latest_grants_, [this](const auto& entry) {
    const auto& [shard, grant] = entry;
    const bool is_in_use =
        requested_victim_ == grant.victim || (batch_.pending_task_count != 0 && batch_.shard == shard);
    const bool is_due = closed_victims_.contains(grant.victim) || now_ - grant.time > 2 * links_.get_timeouts().failure;
    if (is_in_use || !is_due) return false;
    export_state(shard, grant);
    return true;
  });
  while (!backlogs_.empty() && !requested_victim_ && !has_running_task() && !tasks_.has_running_task()) request_tasks();
}

Range TaskStealer::select_held_positions() const {
  const size_t window_end = tasks_.get_runnable_positions().end;
  const uint64_t max_bytes = links_.get_plan().get_content().initial_capacity().credit_bytes() / 2;
  uint64_t kept_bytes = 0;
  for (auto position = kept_positions_.lower_bound(window_end); position != kept_positions_.end(); ++position) {
    kept_bytes += tasks_.get_tile(*position).layout.partial_bytes;
  }
  Range positions{window_end, window_end};
  if (kept_bytes >= max_bytes) return positions;
  for (uint64_t size_bytes = 0; positions.end < tasks_.get_tile_count(); ++positions.end) {
    size_bytes += tasks_.get_tile(positions.end).layout.partial_bytes;
    if (size_bytes > max_bytes) break;
  }
  return positions;
}

// A stolen task may take much longer than it would on the victim, which may have cached its input. So the first batch
// is small, and later ones end well before the victim's backlog does.
uint32_t TaskStealer::choose_batch_size(Slot victim) const {
  constexpr double kMaxGrowth = 4;
  const uint32_t thread_count = tasks_.get_resources().thread_count;
  if (batch_.victim != victim || batch_.seconds == 0) return thread_count;
  const double growth = std::min(kMaxGrowth, links_.get_timeouts().get_min_stealable_backlog() / 2 / batch_.seconds);
  return std::max(thread_count, static_cast<uint32_t>(growth * static_cast<double>(batch_.task_count)));
}

void TaskStealer::request_tasks() {
  const auto get_priority = [this](const std::pair<const Slot, Seconds>& entry) {
    const bool has_open_shard = !open_rows_.compute_intersection(collect_rows(links_.get_plan(), entry.first)).empty();
    return std::pair(has_open_shard, entry.second);
  };
  const Slot victim = std::ranges::max_element(backlogs_, {}, get_priority)->first;
  const MemberResources& resources = tasks_.get_resources();
  const RangeSet readable_rows = (may_open_shard() ? resources.readable_rows : open_rows_)
                                     .compute_intersection(collect_rows(links_.get_plan(), victim));
  if (readable_rows.empty()) return record_backlog(victim, 0);

  const Range held_positions = select_held_positions();
  tasks_.hold_tiles(held_positions);
  requested_victim_ = victim;
  wire::Message message;
  wire::StealRequest& request = *message.mutable_steal_request();
  request.set_request_id(++request_id_);
  request.set_max_task_count(choose_batch_size(victim));
  request.set_max_shard_rows(resources.max_shard_rows);
  *request.mutable_readable_rows() = encode_range_set(readable_rows);
  *request.mutable_held_positions() = encode_range(held_positions);
  links_.send_message(victim, tasks_.get_token().step_index, std::move(message));
}

void TaskStealer::handle_reply(const wire::StealReply& reply) {
  if (!requested_victim_ || reply.request_id() != request_id_) return;
  const Slot victim = *requested_victim_;
  requested_victim_.reset();
  tasks_.hold_tiles({});
  const RangeSet positions = decode_range_set(reply.positions());
  if (positions.empty()) return record_backlog(victim, 0);

  batch_ = {victim, decode_range(reply.shard()), reply.is_returned(), positions.size(), positions.size()};
  if (!open_rows_.contains(batch_.shard.begin)) idle_seconds_ = 0;
  open_rows_.insert(batch_.shard);
  if (tasks_.uses_shard_state()) {
    stolen_shards_.insert(batch_.shard);
    latest_grants_[batch_.shard] = {victim, request_id_, now_};
  }
  for (const Range& range : positions.get_ranges()) {
    for (size_t position = range.begin; position < range.end; ++position) {
      actions_.emplace_back(ComputeTile{tasks_.get_token(), tasks_.get_tile(position).task, {batch_.shard}, true});
      if (batch_.is_returned) continue;
      tasks_.add_stolen_task(position, batch_.shard);
      kept_positions_.insert(position);
    }
  }
}

void TaskStealer::handle_task_computed(size_t position, Bytes partial, Seconds seconds) {
  --batch_.pending_task_count;
  batch_.seconds += seconds;
  if (!batch_.is_returned) return tasks_.add_stolen_result(position, batch_.shard, std::move(partial));
  wire::Message message;
  message.mutable_stolen_partial()->set_position(position);
  *message.mutable_stolen_partial()->mutable_shard() = encode_range(batch_.shard);
  links_.send_message(batch_.victim, tasks_.get_token().step_index, std::move(message), std::move(partial));
}

void TaskStealer::export_state(RowRange shard, const Grant& grant) {
  exports_[shard] = grant;
  open_rows_ = open_rows_.compute_difference(RangeSet(shard));
  actions_.emplace_back(ExportShardState{tasks_.get_token(), shard});
}

void TaskStealer::handle_state_exported(RowRange shard, Bytes state) {
  const Grant grant = exports_.extract(shard).mapped();
  stolen_shards_.erase(shard);
  wire::Message message;
  message.mutable_shard_state()->set_request_id(grant.request_id);
  *message.mutable_shard_state()->mutable_shard() = encode_range(shard);
  links_.send_message(grant.victim, tasks_.get_token().step_index, std::move(message), std::move(state));
}

}  // namespace exactsplit
