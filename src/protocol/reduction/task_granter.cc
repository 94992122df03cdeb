#include "protocol/reduction/task_granter.h"

#include <algorithm>
#include <ranges>

namespace exactsplit {
namespace {

// Each thief first builds a shard's classes and row routing.
constexpr ptrdiff_t kMaxActiveThiefCount = 12;
// The part of its backlog that a member may spend on receiving shard states.
constexpr double kMaxImportShare = 0.2;
// The CPU time of receiving a partial sum through TLS on a virtual network.
constexpr Seconds kReceiveTimePerByte = 8e-9;

}  // namespace

Seconds TaskGranter::estimate_backlog() const {
  if (is_closed_ || !tasks_.has_stealable_tile()) return 0;
  const Seconds backlog = tasks_.estimate_duration(tasks_.get_runnable_positions());
  return backlog < links_.get_timeouts().get_min_stealable_backlog() ? 0 : backlog;
}

// A thief that has a shard's classes and row routing can help with a shorter backlog.
bool TaskGranter::has_tasks_for_known_thief() const {
  return !is_closed_ && tasks_.estimate_duration(tasks_.get_runnable_positions()) >=
                            links_.get_timeouts().get_min_stealable_backlog() / 6;
}

Seconds TaskGranter::estimate_import_time(size_t added_state_count) const {
  size_t state_count = added_state_count;
  for (const auto& [slot, thief] : thieves_) state_count += thief.awaited_states.size();
  return static_cast<double>(state_count) * links_.get_timeouts().get_min_stealable_backlog() / 4;
}

bool TaskGranter::may_add_shard_state() const {
  return estimate_import_time(1) <= kMaxImportShare * estimate_backlog();
}

bool TaskGranter::is_active(const Thief& thief) const {
  return !thief.shard_indices.empty() && now_ - thief.grant_time < 2 * links_.get_timeouts().get_heartbeat_interval();
}

std::vector<size_t> TaskGranter::rank_shards(const Thief& thief, const wire::StealRequest& request) const {
  const std::vector<RowRange>& shards = tasks_.get_resources().shards;
  const RangeSet readable_rows = decode_range_set(request.readable_rows());
  std::vector<size_t> indices;
  std::vector<uint64_t> rows_per_thief(shards.size());
  for (size_t index = 0; index < shards.size(); ++index) {
    const RowRange shard = shards[index];
    if (shard.size() > request.max_shard_rows() || !RangeSet(shard).compute_difference(readable_rows).empty()) continue;
    const auto has_shard = [&](const Thief& other) { return is_active(other) && other.shard_indices.contains(index); };
    rows_per_thief[index] = shard.size() / (1 + std::ranges::count_if(thieves_ | std::views::values, has_shard));
    indices.push_back(index);
  }
  std::ranges::stable_sort(indices, std::greater(), [&](size_t index) {
    return std::pair(thief.shard_indices.contains(index), rows_per_thief[index]);
  });
  return indices;
}

bool TaskGranter::is_worth_returning(size_t position, size_t shard_index) const {
  const MemberResources& resources = tasks_.get_resources();
  const Seconds task_time = tasks_.estimate_row_duration() *
                            static_cast<double>(resources.shards[shard_index].size() * resources.thread_count);
  return task_time > kReceiveTimePerByte * static_cast<double>(tasks_.get_tile(position).layout.partial_bytes);
}

// Returned tasks are taken from the end, so that their results arrive before this member needs them.
RangeSet TaskGranter::give_tasks(const wire::StealRequest& request, size_t shard_index, bool is_returned) {
  const Range candidates = is_returned ? tasks_.get_runnable_positions() : decode_range(request.held_positions());
  RangeSet positions;
  for (size_t offset = 0, task_count = 0; offset < candidates.size() && task_count < request.max_task_count();
       ++offset) {
    const size_t position = is_returned ? candidates.end - 1 - offset : candidates.begin + offset;
    if (!tasks_.can_give_task(position, shard_index)) continue;
    if (is_returned && !is_worth_returning(position, shard_index)) continue;
    if (is_returned && 2 * task_count >= position + 1 - candidates.begin) break;
    tasks_.give_task(position, shard_index, is_returned);
    positions.insert(position);
    ++task_count;
  }
  return positions;
}

wire::StealReply TaskGranter::grant_tasks(Thief& thief, const wire::StealRequest& request) {
  const auto active_count =
      std::ranges::count_if(thieves_ | std::views::values, [this](const Thief& other) { return is_active(other); });
  const bool has_tasks = thief.shard_indices.empty() ? estimate_backlog() > 0 : has_tasks_for_known_thief();
  if (!has_tasks || (!is_active(thief) && active_count >= kMaxActiveThiefCount)) return {};
  const std::vector<size_t> shard_indices = rank_shards(thief, request);
  for (const bool is_returned : {false, true}) {
    for (const size_t shard_index : shard_indices) {
      const RowRange shard = tasks_.get_resources().shards[shard_index];
      const bool adds_state = tasks_.uses_shard_state() && !thief.awaited_states.contains(shard);
      if (adds_state && !may_add_shard_state()) continue;
      const RangeSet positions = give_tasks(request, shard_index, is_returned);
      if (positions.empty()) continue;
      thief.grant_time = now_;
      thief.shard_indices.insert(shard_index);
      if (tasks_.uses_shard_state()) thief.awaited_states[shard] = request.request_id();
      wire::StealReply reply;
      *reply.mutable_shard() = encode_range(shard);
      *reply.mutable_positions() = encode_range_set(positions);
      reply.set_is_returned(is_returned);
      return reply;
    }
  }
  return {};
}

void TaskGranter::handle_request(Slot thief_slot, const wire::StealRequest& request) {
  Thief& thief = thieves_[thief_slot];
  if (request.request_id() <= thief.last_request_id) return;
  thief.last_request_id = request.request_id();
  wire::Message message;
  *message.mutable_steal_reply() = grant_tasks(thief, request);
  message.mutable_steal_reply()->set_request_id(request.request_id());
  links_.send_message(thief_slot, tasks_.get_token().step_index, std::move(message));
}

void TaskGranter::close_if_nearly_finished() {
  const Range runnable = tasks_.get_runnable_positions();
  if (is_closed_ || runnable.end < tasks_.get_tile_count() || has_shard_state()) return;
  if (runnable.size() > 1 && tasks_.estimate_duration(runnable) > estimate_import_time(0)) return;
  is_closed_ = true;
  wire::Message message;
  message.mutable_shard_state_request();
  for (const auto& [slot, thief] : thieves_) {
    if (!thief.awaited_states.empty()) links_.send_message(slot, tasks_.get_token().step_index, message);
  }
}

void TaskGranter::handle_shard_state(Slot thief_slot, const wire::ShardState& state, Bytes payload) {
  const RowRange shard = decode_range(state.shard());
  std::map<RowRange, uint32_t>& awaited_states = thieves_[thief_slot].awaited_states;
  const auto awaited = awaited_states.find(shard);
  if (awaited != awaited_states.end() && awaited->second == state.request_id()) awaited_states.erase(awaited);
  if (payload.empty()) return;
  ++pending_import_count_;
  actions_.emplace_back(ImportShardState{tasks_.get_token(), shard, std::move(payload)});
}

bool TaskGranter::has_shard_state() const {
  return pending_import_count_ == 0 &&
         std::ranges::all_of(thieves_, [](const auto& entry) { return entry.second.awaited_states.empty(); });
}

}  // namespace exactsplit
