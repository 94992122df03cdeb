#include "protocol/reduction/steal_handler.h"

#include <algorithm>
#include <cmath>

#include "protocol/placement/grid_shape.h"
#include "protocol/reduction/coverage.h"

namespace exactsplit {
namespace {

// The part of a victim's backlog that a thief may spend on preparing its shards.
constexpr double kMaxSetupShare = 0.25;
// The part of its lead for which a thief gets tasks without blocks, because other thieves shorten that lead too.
constexpr double kMaxLeadShare = 0.25;
// The reply and each stolen task list their shards.
constexpr size_t kMaxStolenShardCount = 4096;

}  // namespace

StealHandler::StealHandler(const StepSchedule& schedule, TileTasks& tasks) : schedule_(schedule), tasks_(tasks) {}

Seconds StealHandler::estimate_backlog() const {
  const Seconds backlog =
      tasks_.is_window_full() && !tasks_.has_running_task() ? 0 : tasks_.estimate_duration(SIZE_MAX);
  return backlog < schedule_.links.get_timeouts().get_min_stealable_backlog() ? 0 : backlog;
}

bool StealHandler::may_read_shard(Slot thief, RowRange shard) const {
  const wire::Plan& plan = schedule_.links.get_plan().get_content();
  if (plan.has_crashed_reader()) return false;
  if (!plan.job().reads_files()) return true;
  if (schedule_.grid_row.get_row_group().size() > 1) return schedule_.grid_row.is_in_row_group(thief);
  const auto entry = thieves_by_shard_.find(shard);
  return entry == thieves_by_shard_.end() || entry->second == thief;
}

// A task with all of its shards costs no further table, so a thief prepares as many as the backlog pays for. If this
// member refuses further thieves, they steal from the earlier ones.
RangeSet StealHandler::select_rows(Slot thief, const wire::StealRequest& request) {
  const Seconds lag = tasks_.estimate_duration(request.end_position());
  if (lag < request.min_lag_seconds()) return {};
  const RangeSet prepared_rows = decode_range_set(request.prepared_rows());
  const RangeSet readable_rows = decode_range_set(request.readable_rows());
  const Seconds max_setup_time = kMaxSetupShare * estimate_backlog();
  const std::vector<RowRange>& shards = tasks_.get_shards();
  RangeSet rows;
  RangeSet new_rows;
  size_t prepared_shard_count = 0;
  size_t new_shard_count = 0;
  Seconds setup_time = 0;
  for (size_t offset = 0; offset < shards.size() && prepared_shard_count + new_shard_count < kMaxStolenShardCount;
       ++offset) {
    const RowRange shard = shards[(granted_shard_count_ + offset) % shards.size()];
    if (shard.size() > request.max_shard_rows() || !may_read_shard(thief, shard)) continue;
    const Seconds shard_time = request.setup_seconds_per_row() * static_cast<double>(shard.size());
    if (RangeSet(shard).compute_difference(prepared_rows).empty()) {
      rows.insert(shard);
      ++prepared_shard_count;
    } else if (setup_time + shard_time < max_setup_time && RangeSet(shard).compute_difference(readable_rows).empty()) {
      new_rows.insert(shard);
      ++new_shard_count;
      setup_time += shard_time;
    }
  }
  if (new_rows.empty() || lag == 0) return rows;
  // One more among n members shortens a delay by about 1/n^2 of it. Half of the setup overlaps with this member's work.
  const double member_count =
      1 + static_cast<double>(granted_shard_count_ * schedule_.grid_row.get_row_group().size()) /
              static_cast<double>(shards.size());
  if ((lag + request.idle_seconds()) / (member_count * member_count) < setup_time / 2) return rows;
  granted_shard_count_ += new_shard_count;
  rows.insert(new_rows);
  return rows;
}

Seconds StealHandler::Thief::estimate_ordering_time(const RangeSet& rows) const {
  return ordering_seconds_per_row * static_cast<double>(rows.compute_difference(ordered_rows).size());
}

// A thief always begins with its own shards, so its later tasks find them prepared.
CountingTask StealHandler::split_task(const CountingTask& task, const Thief& thief, Seconds& budget) const {
  std::vector<RowRange> shards = select_shards(tasks_.get_shards(), task.rows);
  const RangeSet& thief_rows = schedule_.grid_row.get_member_rows(thief.slot);
  std::ranges::rotate(shards,
                      std::ranges::find_if(shards, [&](RowRange shard) { return thief_rows.contains(shard.begin); }));
  CountingTask part{task.position};
  for (const RowRange shard : shards) {
    const Seconds shard_time =
        tasks_.estimate_cost({task.position, RangeSet(shard)}, thief.stored_groups) * thief.row_duration +
        thief.estimate_ordering_time(RangeSet(shard));
    const bool fits = shard_time / 2 <= budget;
    budget -= shard_time;
    if (!fits) break;
    part.rows.insert(shard);
  }
  return part;
}

// The thief will count the column group in every search, so it gets one only if this member is slower by several tasks.
// The plan has made it a second holder as far as it has room, and it uses that room instead.
bool StealHandler::may_store_blocks(Slot thief, const wire::StealRequest& request, Seconds thief_time,
                                    Seconds lead) const {
  const Plan& plan = schedule_.links.get_plan();
  uint64_t spare_group_count = 0;
  for (int group = 0; group < std::ssize(plan.get_content().job().column_groups()); ++group)
    spare_group_count += plan.get_row_groups().find_second_holder(thief, group) == thief ? 1 : 0;
  return request.has_built_blocks() &&
         request.cold_row_count() < spare_group_count * schedule_.grid_row.get_row_group_input().size() &&
         lead >= 2 * thief_time + schedule_.links.get_timeouts().failure;
}

std::vector<CountingTask> StealHandler::select_parts(std::span<const CountingTask> tasks, const RangeSet& rows,
                                                     const Thief& thief, Seconds max_time) const {
  const Seconds min_task_time = schedule_.links.get_timeouts().get_min_task_time();
  if (max_time < min_task_time) return {};
  // The cost of building blocks depends on the input, so it is known only once the thief has built some.
  Seconds budget = std::clamp(thief.cold_task_time, min_task_time, max_time);
  std::vector<CountingTask> parts;
  for (const CountingTask& task : tasks) {
    if (parts.size() == thief.max_task_count || budget < min_task_time / 2) break;
    CountingTask part = split_task({task.position, task.rows.compute_intersection(rows)}, thief, budget);
    if (!part.rows.empty()) parts.push_back(std::move(part));
  }
  return parts;
}

// The thief gets at most half of the tasks by which it leads, and only whole ones while it has others. It gets tasks
// whose blocks only this member has if it is idle, and still finishes first.
std::vector<CountingTask> StealHandler::select_tasks(Slot slot, const wire::StealRequest& request,
                                                     const RangeSet& rows) const {
  const bool is_in_row_group = schedule_.grid_row.is_in_row_group(slot);
  const bool reads_rows = !is_in_row_group || schedule_.links.get_plan().get_member(slot).reads_all_rows();
  const Seconds row_duration = tasks_.estimate_row_duration();
  Thief thief{.slot = slot,
              .max_task_count = request.max_task_count(),
              .row_duration = request.seconds_per_row() != 0 ? request.seconds_per_row() : row_duration};
  thief.cold_task_time = static_cast<double>(request.cold_row_count()) * thief.row_duration;
  if (is_in_row_group) {
    thief.stored_groups = decode_column_groups(request.stored_column_groups());
    thief.ordered_rows = decode_range_set(request.ordered_rows());
    thief.ordering_seconds_per_row = schedule_.ordering_seconds_per_row;
  }
  const wire::JobSummary& job = schedule_.links.get_plan().get_content().job();
  const bool takes_cold_tasks = reads_rows || !needs_complete_blocks(job);
  const bool is_idle = request.min_lag_seconds() == 0;
  const Seconds lead = tasks_.estimate_running_time() + tasks_.estimate_duration(SIZE_MAX) - request.busy_seconds();
  const Seconds ordering_time = thief.estimate_ordering_time(rows);
  const bool is_ordering_cheap = ordering_time == 0 || ordering_time <= kMaxSetupShare * lead;
  Seconds cheap_budget = is_in_row_group && row_duration != 0 ? lead : HUGE_VAL;
  std::vector<CountingTask> selected;
  std::vector<CountingTask> expensive_tasks;
  std::vector<CountingTask> deferred_tasks;
  for (const CountingTask& task : tasks_.get_queue()) {
    if (rows.empty() || task.position >= request.end_position() || selected.size() / 2 >= request.max_task_count()) {
      break;
    }
    CountingTask part{task.position, task.rows.compute_intersection(rows)};
    const bool is_acceptable = is_idle ? !part.rows.empty() : part.rows == task.rows;
    if (!tasks_.is_stealable(task) || !is_acceptable || !(task.is_shared || reads_rows)) continue;
    const std::optional<uint32_t> group = schedule_.tiles[task.position].layout.column_group;
    const bool has_blocks = group && thief.stored_groups[*group % kMaxColumnGroupCount];
    if (!has_blocks && (!takes_cold_tasks || (is_bound_by_requests(job) && !tasks_.lacks_blocks(part)))) continue;
    const double thief_cost = tasks_.estimate_cost(part, thief.stored_groups);
    const Seconds thief_time = thief_cost * thief.row_duration;
    if (schedule_.tiles[task.position].layout.stores_blocks) {
      // A thief with the blocks is their other holder.
      if (is_idle && is_in_row_group && !has_blocks && part.rows == task.rows &&
          may_store_blocks(slot, request, thief_time, lead)) {
        return {task};
      }
    } else if (is_idle && !has_blocks && tasks_.is_deferred(task)) {
      deferred_tasks.push_back(std::move(part));
    } else if (thief_cost <= tasks_.estimate_own_cost(part) && (has_blocks || is_ordering_cheap)) {
      if (cheap_budget < thief_time) continue;
      cheap_budget -= thief_time;
      selected.push_back(std::move(part));
    } else if (is_idle) {
      expensive_tasks.push_back(std::move(part));
    }
  }
  selected.resize((selected.size() + 1) / 2);
  if (selected.empty()) selected = select_parts(deferred_tasks, thief.ordered_rows, thief, HUGE_VAL);
  if (!selected.empty()) return selected;
  if (!is_ordering_cheap) {
    // If each thief takes its own rows of several tasks, none orders any (journal/short-steps.md).
    selected = select_parts(expensive_tasks, thief.ordered_rows, thief, kMaxLeadShare * lead);
    if (!selected.empty() || tasks_.is_step_short()) return selected;
  }
  return select_parts(expensive_tasks, rows, thief, kMaxLeadShare * (lead - ordering_time));
}

void StealHandler::handle_request(Slot thief, const wire::StealRequest& request) {
  if (!is_new_request(last_request_ids_[thief], request.request_id())) return;
  last_request_ids_[thief] = request.request_id();
  const RangeSet rows = select_rows(thief, request);
  const std::vector<CountingTask> tasks = select_tasks(thief, request, rows);
  tasks_.remove_tasks(tasks);
  wire::Message message;
  wire::StealReply& reply = *message.mutable_steal_reply();
  reply.set_request_id(request.request_id());
  for (const CountingTask& task : tasks) {
    wire::StealReply::Task& encoded = *reply.add_tasks();
    encoded.set_position(task.position);
    *encoded.mutable_rows() = encode_range_set(task.rows);
    encoded.set_moves_tile(tasks_.should_move_tile(task, thief));
    if (encoded.moves_tile()) tasks_.record_moved_tile(task.position, /*is_thief=*/false);
  }
  if (!tasks.empty()) {
    reply.set_backlog_seconds(tasks_.estimate_duration(SIZE_MAX));
    for (const RowRange shard : select_shards(tasks_.get_shards(), rows)) {
      *reply.add_shards() = encode_range(shard);
      if (schedule_.links.get_plan().get_content().job().reads_files()) thieves_by_shard_[shard] = thief;
    }
  }
  schedule_.send_message(thief, std::move(message));
}

}  // namespace exactsplit
