#include "protocol/reduction/tile_reducer.h"

#include <algorithm>

#include "protocol/reduction/coverage.h"

namespace exactsplit {
namespace {

std::vector<ScheduledTile> list_unfinished_tiles(StepToken token, const StepLayout& layout, const wire::Start& start) {
  const RangeSet finished_tiles = decode_range_set(start.finished_tiles());
  const auto retained = start.retained_groups().find(token.step_index - 1);
  const RangeSet retained_groups =
      retained == start.retained_groups().end() ? RangeSet() : decode_range_set(retained->second);
  std::vector<ScheduledTile> tiles;
  for (uint32_t tile_index = 0; tile_index < layout.tiles.size(); ++tile_index) {
    if (finished_tiles.contains(tile_index)) continue;
    const TileLayout& tile = layout.tiles[tile_index];
    tiles.push_back({{tile_index, retained_groups.contains(tile.group_index)}, tile});
  }
  return tiles;
}

}  // namespace

TileReducer::TileReducer(StepToken token, const StepLayout& layout, const wire::Start& start, EpochContext& context)
    : token_(token),
      links_(context.links),
      actions_(context.actions),
      history_(context.history),
      tasks_(token, list_unfinished_tiles(token, layout, start), context.resources, links_.get_peer_count() != 0,
             actions_),
      granter_(tasks_, links_, actions_),
      stealer_(tasks_, links_, context.history.get_stolen_shards(), actions_) {
  for (size_t position = 0; position < tasks_.get_tile_count(); ++position) {
    const ScheduledTile& tile = tasks_.get_tile(position);
    const TreeLinks& links = links_.get_reduction_links(tile.layout.group_index);
    tiles_.push_back({.task = tile.task,
                      .credit_bytes = tile.layout.partial_bytes,
                      .links = &links,
                      .missing_input_count = links.children.size() + 1});
    if (links.parent) ++unsent_count_;
  }
  advance_tiles();
}

bool TileReducer::has_pending_task() const {
  return pending_merge_count_ != 0 || tasks_.has_running_task() || granter_.has_running_task() ||
         stealer_.has_running_task();
}

TileReducer::Tile* TileReducer::find_tile(uint32_t tile_index) {
  const std::optional<size_t> position = tasks_.find_position(tile_index);
  return position ? &tiles_[*position] : nullptr;
}

void TileReducer::advance_time(Seconds elapsed) {
  tasks_.advance_time(elapsed);
  granter_.advance_time(elapsed);
  stealer_.advance_time(elapsed);
  advance_tiles();
}

void TileReducer::advance_tiles() {
  advance_window();
  tasks_.start_tasks(granter_.has_shard_state() && !history_.is_awaiting_shard_state());
  granter_.close_if_nearly_finished();
  while (auto finished = tasks_.take_finished_tile()) {
    add_input(tiles_[finished->first], links_.get_slot(), std::move(finished->second));
  }
  stealer_.start_requests();
}

void TileReducer::advance_window() {
  for (; window_begin_ < window_end_ && tiles_[window_begin_].is_acknowledged; ++window_begin_) {
    window_bytes_ -= tiles_[window_begin_].credit_bytes;
  }
  const uint64_t credit_bytes = links_.get_plan().get_content().initial_capacity().credit_bytes();
  for (; window_end_ < tiles_.size(); ++window_end_) {
    const Tile& tile = tiles_[window_end_];
    if (window_end_ > window_begin_ && window_bytes_ + tile.credit_bytes > credit_bytes) break;
    window_bytes_ += tile.credit_bytes;
  }
  tasks_.set_window_end(window_end_);
}

void TileReducer::handle_message(Slot sender, const wire::Message& message, Bytes payload) {
  if (message.has_partial()) {
    handle_partial(sender, message.partial(), std::move(payload));
  } else if (message.has_credit()) {
    if (Tile* tile = find_tile(message.credit().tile_index())) tile->is_acknowledged = true;
  } else if (message.has_heartbeat()) {
    stealer_.record_backlog(sender, message.heartbeat().backlog_seconds());
  } else if (message.has_steal_request()) {
    granter_.handle_request(sender, message.steal_request());
  } else if (message.has_steal_reply()) {
    stealer_.handle_reply(message.steal_reply());
  } else if (message.has_stolen_partial()) {
    const wire::StolenPartial& partial = message.stolen_partial();
    tasks_.add_stolen_result(partial.position(), decode_range(partial.shard()), std::move(payload));
  } else if (message.has_shard_state_request()) {
    stealer_.handle_state_request(sender);
  } else if (message.has_shard_state()) {
    granter_.handle_shard_state(sender, message.shard_state(), std::move(payload));
  }
  advance_tiles();
}

void TileReducer::handle_partial(Slot sender, const wire::Partial& partial, Bytes payload) {
  Tile* tile = find_tile(partial.tile_index());
  if (tile == nullptr) return;
  PartialSums sums{decode_range_set(partial.rows())};
  if (!sums.rows.empty()) sums.partials.push_back(std::move(payload));
  add_input(*tile, sender, std::move(sums));
}

void TileReducer::handle_result(TaskResult result) {
  std::visit([this](auto& alternative) { apply_result(std::move(alternative)); }, result);
  advance_tiles();
}

void TileReducer::apply_result(TileComputed result) {
  const size_t position = *tasks_.find_position(result.tile_index);
  if (!result.shards.empty() && std::ranges::count(tasks_.get_resources().shards, result.shards.front()) == 0) {
    return stealer_.handle_task_computed(position, std::move(result.partials.front()), result.seconds);
  }
  tasks_.add_own_result(position, std::move(result.partials));
}

void TileReducer::apply_result(TileMerged result) {
  --pending_merge_count_;
  send_partial(*find_tile(result.tile_index), std::move(result.partial));
}

void TileReducer::apply_result(const TileFinalized& result) {
  --pending_merge_count_;
  Tile& tile = *find_tile(result.tile_index);
  send_credits(tile);
  tile.is_acknowledged = true;
}

void TileReducer::apply_result(ShardStateExported result) {
  stealer_.handle_state_exported(result.shard, std::move(result.state));
}

void TileReducer::apply_result(ShardStateImported /*result*/) { granter_.handle_state_imported(); }

void TileReducer::add_input(Tile& tile, Slot sender, PartialSums sums) {
  if (tile.missing_input_count == 0 || !is_first_partial(tile.senders, sender)) return;
  if (!are_rows_disjoint(tile.sums.rows, sums.rows)) {
    throw_internal("cannot merge tile_index={}: the sum from slot={} repeats rows {}", tile.task.tile_index, sender,
                   sums.rows.compute_intersection(tile.sums.rows).to_string());
  }
  tile.senders.insert(sender);
  tile.sums.rows.insert(sums.rows);
  std::ranges::move(sums.partials, std::back_inserter(tile.sums.partials));
  if (--tile.missing_input_count != 0) return;

  std::vector<Bytes> partials = std::exchange(tile.sums.partials, {});
  if (!tile.links->parent) {
    if (!covers_all_rows(tile.sums.rows, links_.get_plan())) {
      throw_internal("cannot finalize tile_index={}: merged rows {}, expected row_count={}", tile.task.tile_index,
                     tile.sums.rows.to_string(), links_.get_plan().get_content().job().row_count());
    }
    ++pending_merge_count_;
    actions_.emplace_back(FinalizeTile{token_, tile.task, std::move(partials)});
  } else if (partials.size() > 1) {
    ++pending_merge_count_;
    actions_.emplace_back(MergeTile{token_, tile.task, std::move(partials)});
  } else {
    send_partial(tile, partials.empty() ? Bytes() : std::move(partials.front()));
  }
}

void TileReducer::send_partial(Tile& tile, Bytes partial) {
  wire::Message message;
  message.mutable_partial()->set_tile_index(tile.task.tile_index);
  *message.mutable_partial()->mutable_rows() = encode_range_set(std::exchange(tile.sums.rows, {}));
  links_.send_message(*tile.links->parent, token_.step_index, std::move(message), std::move(partial));
  --unsent_count_;
  send_credits(tile);
}

void TileReducer::send_credits(const Tile& tile) {
  wire::Message message;
  message.mutable_credit()->set_tile_index(tile.task.tile_index);
  for (const Slot child : tile.links->children) links_.send_message(child, token_.step_index, message);
}

}  // namespace exactsplit
