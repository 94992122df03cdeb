#include "protocol/reduction/step_lookup.h"

#include <algorithm>

namespace exactsplit {
namespace {

void encode_parts(uint32_t tile_index, const PartSet& parts, wire::CachedParts& encoded) {
  encoded.set_tile_index(tile_index);
  encoded.set_bitmap(parts.get_bitmap());
}

}  // namespace

std::vector<TileTask> list_unfinished_tasks(const StepLayout& layout, const wire::Start& start) {
  std::vector<TileTask> tasks(layout.tiles.size());
  for (uint32_t index = 0; index < tasks.size(); ++index)
    tasks[index] = {.tile_index = index, .scan_position = layout.tiles[index].scan_position};
  for (const wire::CachedParts& parts : start.cached_parts())
    tasks.at(parts.tile_index()).cached_parts = PartSet(parts.bitmap());
  const RangeSet finished_tiles = decode_range_set(start.finished_tiles());
  std::erase_if(tasks, [&](const TileTask& task) { return finished_tiles.contains(task.tile_index); });
  return tasks;
}

bool StepLookup::is_lookup_round(const StepLayout& layout, const wire::Start& start) {
  const auto has_parts = [&](const TileTask& task) { return layout.tiles[task.tile_index].part_count > 0; };
  return !start.ends_lookup() && std::ranges::any_of(list_unfinished_tasks(layout, start), has_parts);
}

LookUpTiles StepLookup::begin_round(StepToken token, const wire::Start& start, const PeerLinks& links) {
  if (links.get_decision_links().parent) parts_.clear();
  keys_.clear();
  has_own_result_ = false;
  awaits_other_job_ = false;
  const std::vector<TileLayout>& tiles = step_.layout.tiles;
  LookUpTiles action{token, list_unfinished_tasks(step_.layout, start)};
  std::erase_if(action.tasks, [&](const TileTask& task) { return tiles[task.tile_index].part_count == 0; });
  for (const TileTask& task : action.tasks) {
    if (links.get_plan().get_row_groups().find_owner(tiles[task.tile_index]) == links.get_slot())
      action.owned_tiles.insert(task.tile_index);
  }
  return action;
}

void StepLookup::add_own_result(const TilesLookedUp& result) {
  has_own_result_ = true;
  awaits_other_job_ |= result.awaits_other_job;
  for (const TileLookup& tile : result.tiles) {
    parts_[tile.tile_index].insert(tile.parts);
    for (const auto& [key, value] : tile.entries) {
      history_.add_entry(step_, key, value);
      keys_.insert(key);
    }
  }
}

void StepLookup::add_child_report(const wire::Report& report) {
  awaits_other_job_ |= report.awaits_other_job();
  for (const wire::CachedParts& parts : report.cached_parts())
    parts_[parts.tile_index()].insert(PartSet(parts.bitmap()));
  history_.add_results(step_, {}, report.entries());
  for (const auto& entry : report.entries().entries()) keys_.insert(entry.key());
}

void StepLookup::write_report(wire::Report& report) const {
  report.set_awaits_other_job(awaits_other_job_);
  for (const auto& [tile_index, parts] : parts_) encode_parts(tile_index, parts, *report.add_cached_parts());
  *report.mutable_entries() = history_.encode_selected_entries(keys_);
}

void StepLookup::finish_tiles() {
  for (const auto& [tile_index, parts] : parts_) {
    const uint32_t part_count = step_.layout.tiles.at(tile_index).part_count;
    if (parts.count_below(part_count) == part_count) history_.add_own_result(step_, tile_index, {});
  }
}

void StepLookup::write_start(wire::Start& start) const {
  start.set_ends_lookup(!awaits_other_job_);
  bool has_cached_result = false;
  for (const auto& [tile_index, parts] : parts_) {
    if (history_.get_finished_tiles().contains(tile_index)) continue;
    encode_parts(tile_index, parts, *start.add_cached_parts());
    has_cached_result |= parts.count_below(step_.layout.tiles[tile_index].part_count) > 0;
  }
  // An owner finishes a tile without its cached parts. It must hold their entries too, because it may outlive the root.
  if (has_cached_result && start.ends_lookup()) *start.mutable_entries() = encode_entries(history_.get_entries());
}

void StepLookup::write_summary(wire::StepSummary& summary) const {
  for (const TileLayout& tile : step_.layout.tiles) summary.set_part_count(summary.part_count() + tile.part_count);
  for (const auto& [tile_index, parts] : parts_) {
    summary.set_cached_part_count(summary.cached_part_count() +
                                  parts.count_below(step_.layout.tiles[tile_index].part_count));
  }
}

}  // namespace exactsplit
