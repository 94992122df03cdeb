#include "protocol/reduction/tile_reducer.h"

#include <algorithm>

#include "protocol/reduction/coverage.h"

namespace exactsplit {

TileReducer::TileReducer(StepToken token, const StepLayout& layout, const wire::Start& start, PeerLinks& links,
                         LoadMeter& load_meter, ActionQueue& actions)
    : token_(token),
      links_(links),
      actions_(actions),
      tiles_(list_tiles(layout, start)),
      load_meter_(load_meter),
      unsent_count_(std::ranges::count_if(tiles_, [](const Tile& tile) { return tile.links->parent.has_value(); })) {
  load_meter_.begin_step(tiles_.size());
  start_tiles();
}

std::vector<TileReducer::Tile> TileReducer::list_tiles(const StepLayout& layout, const wire::Start& start) const {
  const RangeSet finished_tiles = decode_range_set(start.finished_tiles());
  const auto retained = start.retained_groups().find(token_.step_index - layout.state_step_distance);
  const RangeSet retained_groups =
      retained == start.retained_groups().end() ? RangeSet() : decode_range_set(retained->second);
  std::vector<Tile> tiles;
  for (uint32_t tile_index = 0; tile_index < layout.tiles.size(); ++tile_index) {
    if (finished_tiles.contains(tile_index)) continue;
    const auto& [group_index, partial_bytes] = layout.tiles[tile_index];
    const TreeLinks& links = links_.get_reduction_links(group_index);
    tiles.push_back({.task = {tile_index, retained_groups.contains(group_index)},
                     .credit_bytes = partial_bytes,
                     .links = &links,
                     .missing_input_count = links.children.size() + 1});
  }
  return tiles;
}

TileReducer::Tile* TileReducer::find_tile(uint32_t tile_index) {
  const auto tile =
      std::ranges::lower_bound(tiles_, tile_index, {}, [](const Tile& element) { return element.task.tile_index; });
  return tile != tiles_.end() && tile->task.tile_index == tile_index ? &*tile : nullptr;
}

void TileReducer::start_tiles() {
  for (; window_begin_ < window_end_ && tiles_[window_begin_].is_acknowledged; ++window_begin_) {
    window_bytes_ -= tiles_[window_begin_].credit_bytes;
  }
  const uint64_t credit_bytes = links_.get_plan().get_content().initial_capacity().credit_bytes();
  for (; window_end_ < tiles_.size(); ++window_end_) {
    const Tile& tile = tiles_[window_end_];
    if (window_end_ > window_begin_ && window_bytes_ + tile.credit_bytes > credit_bytes) break;
    window_bytes_ += tile.credit_bytes;
    ++pending_task_count_;
    actions_.emplace_back(ComputeTile{token_, tile.task});
  }
}

void TileReducer::handle_partial(const wire::Partial& partial, Bytes payload) {
  Tile* tile = find_tile(partial.tile_index());
  if (tile == nullptr) return;
  std::vector<Bytes> partials;
  if (partial.has_rows()) partials.push_back(std::move(payload));
  add_input(*tile, decode_range_set(partial.slots()), std::move(partials));
}

void TileReducer::handle_computed(uint32_t tile_index, std::vector<Bytes> partials, Seconds seconds) {
  --pending_task_count_;
  Tile* tile = find_tile(tile_index);
  load_meter_.record_tile(tile - tiles_.data(), seconds);
  add_input(*tile, RangeSet({links_.get_slot(), links_.get_slot() + 1}), std::move(partials));
}

void TileReducer::add_input(Tile& tile, const RangeSet& slots, std::vector<Bytes> partials) {
  if (tile.missing_input_count == 0 || !are_rows_disjoint(tile.slots, slots)) return;
  tile.slots.insert(slots);
  std::ranges::move(partials, std::back_inserter(tile.partials));
  if (--tile.missing_input_count != 0) return;

  partials = std::exchange(tile.partials, {});
  if (!tile.links->parent) {
    if (!covers_all_rows(tile.slots, links_.get_plan())) {
      throw_internal("cannot finalize tile_index={}: merged slots={}, expected {}", tile.task.tile_index,
                     tile.slots.to_string(), links_.get_plan().get_topology().get_member_set().to_string());
    }
    ++pending_task_count_;
    actions_.emplace_back(FinalizeTile{token_, tile.task, std::move(partials)});
  } else if (partials.size() > 1) {
    ++pending_task_count_;
    actions_.emplace_back(MergeTile{token_, tile.task, std::move(partials)});
  } else {
    send_partial(tile, partials.empty() ? std::nullopt : std::optional(std::move(partials.front())));
  }
}

void TileReducer::handle_merged(uint32_t tile_index, Bytes partial) {
  --pending_task_count_;
  send_partial(*find_tile(tile_index), std::move(partial));
}

void TileReducer::handle_finalized(uint32_t tile_index) {
  --pending_task_count_;
  send_credits(*find_tile(tile_index));
  handle_credit(tile_index);
}

void TileReducer::handle_credit(uint32_t tile_index) {
  if (Tile* tile = find_tile(tile_index)) tile->is_acknowledged = true;
  start_tiles();
}

void TileReducer::send_partial(Tile& tile, std::optional<Bytes> partial) {
  wire::Message message;
  message.mutable_partial()->set_tile_index(tile.task.tile_index);
  message.mutable_partial()->set_has_rows(partial.has_value());
  *message.mutable_partial()->mutable_slots() = encode_range_set(std::exchange(tile.slots, {}));
  links_.send_message(*tile.links->parent, token_.step_index, std::move(message), std::move(partial).value_or(""));
  --unsent_count_;
  send_credits(tile);
}

void TileReducer::send_credits(const Tile& tile) {
  wire::Message message;
  message.mutable_credit()->set_tile_index(tile.task.tile_index);
  for (const Slot child : tile.links->children) links_.send_message(child, token_.step_index, message);
}

}  // namespace exactsplit
