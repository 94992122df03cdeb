#include "protocol/reduction/tile_reducer.h"

namespace exactsplit {

TileReducer::TileReducer(StepToken token, const StepLayout& layout, const wire::Start& start, EpochContext& context)
    : schedule_(token, layout, start, context.links, context.actions, context.resources),
      tasks_(schedule_),
      steal_handler_(schedule_, tasks_),
      stealer_(schedule_, tasks_),
      sender_(schedule_),
      merger_(schedule_, sender_, context.history) {
  advance_tiles();
}

bool TileReducer::has_sent_all_tiles() const {
  return tasks_.get_queue().empty() && !tasks_.has_running_task() && local_merges_.empty() &&
         !sender_.has_unsent_partial() &&
         !(schedule_.slice.is_whole_step() ? merger_.has_unsent_tile() : merger_.has_tile());
}

bool TileReducer::has_pending_task() const {
  return tasks_.has_running_task() || !local_merges_.empty() || merger_.has_running_task();
}

void TileReducer::advance_time(Seconds elapsed) {
  tasks_.advance_time(elapsed);
  stealer_.advance_time(elapsed);
  advance_tiles();
}

void TileReducer::advance_tiles() {
  merger_.accept_offers();
  // Another holder's earlier tiles come before this member's next one.
  stealer_.start_request();
  tasks_.start_queued_tasks();
}

void TileReducer::handle_message(Slot sender, const wire::Message& message, Bytes payload) {
  if (message.has_partial()) {
    merger_.handle_partial(sender, message.partial(), std::move(payload));
  } else if (message.has_credit()) {
    sender_.handle_credit(message.credit().partial_id());
  } else if (message.has_partial_offer()) {
    merger_.handle_offer(sender, message.partial_offer());
  } else if (message.has_partial_acceptance()) {
    sender_.handle_acceptance(message.partial_acceptance().partial_id());
  } else if (message.has_heartbeat()) {
    stealer_.record_backlog(sender, message.heartbeat().backlog_seconds());
  } else if (message.has_steal_request()) {
    steal_handler_.handle_request(sender, message.steal_request());
  } else if (message.has_steal_reply()) {
    stealer_.handle_reply(message.steal_reply());
  }
  advance_tiles();
}

void TileReducer::handle_result(TaskResult result) {
  std::visit([this](auto& alternative) { apply_result(std::move(alternative)); }, result);
  advance_tiles();
}

void TileReducer::apply_result(TileComputed result) {
  const size_t position = *schedule_.find_position(result.tile_index);
  PartialSums sums = tasks_.finish_task(std::move(result));
  const bool is_merger = schedule_.find_first_merger(position) == schedule_.links.get_slot();
  if (!is_merger && sums.partials.size() == 1) return send_result(position, std::move(sums));
  std::function<void()> release = tasks_.charge_result(sums.count_bytes());
  if (is_merger) return merger_.add_local_input(position, std::move(sums), std::move(release));
  local_merges_[position].push_back({std::move(sums), std::move(release)});
  if (local_merges_[position].size() == 1) start_local_merge(position);
}

void TileReducer::start_local_merge(size_t position) {
  schedule_.actions.emplace_back(MergeTile{schedule_.token, schedule_.tiles[position].task,
                                           std::exchange(local_merges_.at(position).front().sums.partials, {})});
}

void TileReducer::apply_result(TileMerged result) {
  const size_t position = *schedule_.find_position(result.tile_index);
  const auto entry = local_merges_.find(position);
  if (entry == local_merges_.end()) return merger_.handle_tile_merged(position, std::move(result.partial));
  LocalMerge merge = std::move(entry->second.front());
  entry->second.pop_front();
  if (entry->second.empty()) {
    local_merges_.erase(entry);
  } else {
    start_local_merge(position);
  }
  merge.release();
  merge.sums.partials.push_back(std::move(result.partial));
  send_result(position, std::move(merge.sums));
}

void TileReducer::send_result(size_t position, PartialSums sums) {
  PartialSender::Callbacks callbacks{.handle_credit = tasks_.charge_result(sums.count_bytes())};
  sender_.send_partial(schedule_.find_first_merger(position), position, std::move(sums), std::move(callbacks));
}

void TileReducer::apply_result(const TileFinalized& result) {
  merger_.handle_tile_finalized(*schedule_.find_position(result.tile_index));
}

}  // namespace exactsplit
