#include "protocol/reduction/step_schedule.h"

#include <algorithm>

namespace exactsplit {

uint64_t PartialSums::count_bytes() const {
  uint64_t size_bytes = 0;
  for (const Bytes& partial : partials) size_bytes += partial.size();
  return size_bytes;
}

StepSchedule::StepSchedule(StepToken step_token, const StepLayout& layout, const wire::Start& start,
                           PeerLinks& peer_links, ActionQueue& action_queue, MemberResources& member_resources)
    : token(step_token),
      round(start.round()),
      links(peer_links),
      actions(action_queue),
      resources(member_resources),
      slice(links.get_plan(), layout, start),
      grid_row(links.get_plan(), links.get_slot(), layout, slice),
      shard_setup_cost(layout.shard_setup_cost),
      ordering_seconds_per_row(layout.ordering_seconds_per_row) {
  for (const TileTask& task : slice.get_tasks()) tiles.push_back({task, layout.tiles[task.tile_index]});
}

std::optional<size_t> StepSchedule::find_position(uint32_t tile_index) const {
  const auto get_index = [](const ScheduledTile& tile) { return tile.task.tile_index; };
  const auto tile = std::ranges::lower_bound(tiles, tile_index, {}, get_index);
  if (tile == tiles.end() || get_index(*tile) != tile_index) return std::nullopt;
  return tile - tiles.begin();
}

const TreeLinks& StepSchedule::get_links(size_t position) const {
  return links.get_reduction_links(tiles.at(position).layout);
}

Slot StepSchedule::find_first_merger(size_t position) const {
  const TreeLinks& tree = get_links(position);
  return tree.children.empty() && tree.parent && grid_row.contains(*tree.parent) ? *tree.parent : links.get_slot();
}

void StepSchedule::send_message(Slot peer, wire::Message message, Bytes payload) const {
  message.set_round(round);
  links.send_message(peer, token, std::move(message), std::move(payload));
}

uint64_t get_window_bytes(const Plan& plan) {
  const wire::Plan& content = plan.get_content();
  return content.window_bytes() != 0 ? content.window_bytes() : content.initial_capacity().credit_bytes();
}

}  // namespace exactsplit
