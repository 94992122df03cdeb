#include "protocol/reduction/tile_merger.h"

#include <algorithm>

#include "protocol/reduction/coverage.h"

namespace exactsplit {

TileMerger::TileMerger(const StepSchedule& schedule, PartialSender& sender, JobHistory& history)
    : schedule_(schedule), sender_(sender), history_(history) {
  const auto is_in_other_row = [&](Slot child) { return !schedule.grid_row.contains(child); };
  for (size_t position = 0; position < schedule.tiles.size(); ++position) {
    if (schedule.find_first_merger(position) != schedule.links.get_slot()) continue;
    const TreeLinks& links = schedule.get_links(position);
    tiles_[position].missing_child_count = std::ranges::count_if(links.children, is_in_other_row);
    if (links.parent) ++unsent_count_;
    if (!links.parent && !schedule.slice.get_saved_rows().empty()) add_saved_input(position);
    merge_if_complete(position);  // The grid row may have no rows.
  }
}

void TileMerger::add_saved_input(size_t position) {
  const TileTask& task = schedule_.tiles[position].task;
  const wire::SavedSum* sum = history_.get_saved_sums().find_sum(task);
  const RangeSet rows = sum == nullptr ? RangeSet() : decode_range_set(sum->rows());
  if (sum == nullptr || rows != schedule_.slice.get_saved_rows()) {
    throw_internal("cannot continue tile_index={}: its saved sum covers rows {}, expected {}", task.tile_index,
                   rows.to_string(), schedule_.slice.get_saved_rows().to_string());
  }
  tiles_.at(position).sums = {rows, {sum->partial()}};
}

TileMerger::Tile* TileMerger::find_incomplete_tile(std::optional<size_t> position) {
  const auto entry = position ? tiles_.find(*position) : tiles_.end();
  return entry == tiles_.end() || entry->second.is_complete ? nullptr : &entry->second;
}

void TileMerger::handle_offer(Slot sender, const wire::PartialOffer& offer) {
  Tile* tile = find_incomplete_tile(schedule_.find_position(offer.tile_index()));
  if (tile == nullptr || offered_ids_[sender].contains(offer.partial_id())) return;
  offered_ids_[sender].insert(offer.partial_id());
  tile->offers[{sender, offer.partial_id()}] = offer.size_bytes();
}

// The lowest tile that is unfinished anywhere is the lowest incomplete one of its mergers, so offers cannot deadlock.
void TileMerger::accept_offers() {
  const auto entry = std::ranges::find_if(tiles_, [](const auto& other) { return !other.second.is_complete; });
  if (entry == tiles_.end()) return;
  for (Tile& tile = entry->second; !tile.offers.empty() && !tile.is_folding;) {
    const auto [key, size_bytes] = *tile.offers.begin();
    if (accepted_bytes_ != tile.folded_bytes &&
        !fits_in_merger_budget(accepted_bytes_ + size_bytes, schedule_.get_receive_bytes())) {
      if (tile.awaited_count != 0 || accepted_bytes_ != tile.accepted_bytes) return;
      fold_inputs(entry->first);
      continue;
    }
    tile.offers.erase(key);
    ++tile.awaited_count;
    tile.accepted_bytes += size_bytes;
    accepted_bytes_ += size_bytes;
    wire::Message message;
    message.mutable_partial_acceptance()->set_partial_id(key.second);
    schedule_.send_message(key.first, std::move(message));
  }
}

void TileMerger::handle_partial(Slot sender, const wire::Partial& partial, Bytes payload) {
  const std::optional<size_t> position = schedule_.find_position(partial.tile_index());
  const uint32_t partial_id = partial.partial_id();
  Tile* tile = find_incomplete_tile(position);
  if (tile == nullptr || !is_first_partial(received_ids_[sender], partial_id)) return;
  received_ids_[sender].insert(partial_id);
  if (offered_ids_[sender].contains(partial_id)) --tile->awaited_count;
  if (!schedule_.grid_row.contains(sender)) --tile->missing_child_count;
  PartialSums sums{decode_range_set(partial.rows())};
  if (!sums.rows.empty()) sums.partials.push_back(std::move(payload));
  add_input(*position, std::move(sums), [this, sender, partial_id, needs_credit = partial.needs_credit()] {
    if (!needs_credit) return;
    wire::Message message;
    message.mutable_credit()->set_partial_id(partial_id);
    schedule_.send_message(sender, std::move(message));
  });
}

void TileMerger::add_local_input(size_t position, PartialSums sums, std::function<void()> release) {
  if (find_incomplete_tile(position) == nullptr) {
    throw_internal("cannot merge tile_index={}: it is complete without the local sum of rows {}",
                   schedule_.tiles[position].task.tile_index, sums.rows.to_string());
  }
  add_input(position, std::move(sums), std::move(release));
}

void TileMerger::add_input(size_t position, PartialSums sums, std::function<void()> release) {
  Tile& tile = tiles_.at(position);
  if (!are_rows_disjoint(tile.sums.rows, sums.rows)) {
    throw_internal("cannot merge tile_index={}: two sums cover rows {}", schedule_.tiles[position].task.tile_index,
                   sums.rows.compute_intersection(tile.sums.rows).to_string());
  }
  tile.sums.rows.insert(sums.rows);
  std::ranges::move(sums.partials, std::back_inserter(tile.sums.partials));
  tile.releases.push_back(std::move(release));
  merge_if_complete(position);
}

void TileMerger::merge_if_complete(size_t position) {
  Tile& tile = tiles_.at(position);
  if (tile.is_folding || tile.missing_child_count != 0 ||
      !covers_grid_row(tile.sums.rows, schedule_.grid_row.get_input())) {
    return;
  }
  tile.is_complete = true;
  const Plan& plan = schedule_.links.get_plan();
  const bool needs_further_slice = !schedule_.slice.is_whole_step() && !covers_all_rows(tile.sums.rows, plan);
  if (schedule_.get_links(position).parent || needs_further_slice) {
    return tile.sums.partials.size() > 1 ? start_merge(position) : forward_tile(position);
  }
  const TileTask& task = schedule_.tiles[position].task;
  if (!covers_all_rows(tile.sums.rows, plan)) {
    throw_internal("cannot finalize tile_index={}: merged rows {}, expected row_count={}", task.tile_index,
                   tile.sums.rows.to_string(), plan.get_content().job().row_count());
  }
  ++running_task_count_;
  schedule_.actions.emplace_back(FinalizeTile{schedule_.token, task, std::exchange(tile.sums.partials, {})});
}

void TileMerger::start_merge(size_t position) {
  ++running_task_count_;
  schedule_.actions.emplace_back(
      MergeTile{schedule_.token, schedule_.tiles[position].task, std::exchange(tiles_.at(position).sums.partials, {})});
}

void TileMerger::fold_inputs(size_t position) {
  Tile& tile = tiles_.at(position);
  tile.is_folding = tile.sums.partials.size() > 1;
  if (!tile.is_folding) {
    tile.folded_bytes = tile.accepted_bytes;
    return;
  }
  tile.folded_release_count = tile.releases.size();
  start_merge(position);
}

void TileMerger::handle_tile_merged(size_t position, Bytes partial) {
  --running_task_count_;
  Tile& tile = tiles_.at(position);
  const uint64_t size_bytes = partial.size();
  tile.sums.partials.push_back(std::move(partial));
  if (!std::exchange(tile.is_folding, false)) return forward_tile(position);
  release_inputs(tile, tile.folded_release_count);
  tile.accepted_bytes = tile.folded_bytes = size_bytes;
  accepted_bytes_ += size_bytes;
  merge_if_complete(position);
}

void TileMerger::handle_tile_finalized(size_t position) {
  --running_task_count_;
  erase_tile(position);
}

void TileMerger::forward_tile(size_t position) {
  return schedule_.get_links(position).parent ? send_tile(position) : save_tile(position);
}

void TileMerger::save_tile(size_t position) {
  const TileTask& task = schedule_.tiles[position].task;
  PartialSums& sums = tiles_.at(position).sums;
  wire::SavedSum sum;
  sum.set_tile_index(task.tile_index);
  sum.set_cached_parts(task.cached_parts.get_bitmap());
  *sum.mutable_rows() = encode_range_set(sums.rows);
  sum.set_partial(std::move(sums.partials.at(0)));
  history_.add_saved_sum(std::move(sum));
  erase_tile(position);
}

// The inputs' memory stands for that of the sum until it is sent.
void TileMerger::send_tile(size_t position) {
  sender_.send_partial(*schedule_.get_links(position).parent, position, std::move(tiles_.at(position).sums),
                       {.handle_sent = [this, position] {
                         --unsent_count_;
                         erase_tile(position);
                       }});
}

void TileMerger::erase_tile(size_t position) {
  Tile& tile = tiles_.at(position);
  release_inputs(tile, tile.releases.size());
  tiles_.erase(position);
}

void TileMerger::release_inputs(Tile& tile, size_t input_count) {
  accepted_bytes_ -= std::exchange(tile.accepted_bytes, 0);
  for (size_t index = 0; index < input_count; ++index) tile.releases[index]();
  tile.releases.erase(tile.releases.begin(), tile.releases.begin() + static_cast<ptrdiff_t>(input_count));
}

}  // namespace exactsplit
