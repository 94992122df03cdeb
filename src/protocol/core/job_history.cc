#include "protocol/core/job_history.h"

namespace exactsplit {

void JobHistory::add_decision(uint32_t step_index, Bytes decision) {
  if (step_index != get_step_index()) return;
  decisions_.push_back(std::make_shared<const Bytes>(std::move(decision)));
  finished_tiles_ = {};
  entries_.clear();
  unretained_tiles_.clear();
  std::erase_if(retained_groups_, [this](const auto& entry) { return entry.first + 1 < get_step_index(); });
}

void JobHistory::add_decisions(const wire::Decisions& decisions) {
  uint32_t step_index = decisions.first_step_index();
  for (const Bytes& decision : decisions.values()) add_decision(step_index++, decision);
}

wire::Decisions JobHistory::encode_decisions(uint32_t first_step_index) const {
  wire::Decisions encoded;
  encoded.set_first_step_index(first_step_index);
  for (size_t index = first_step_index; index < decisions_.size(); ++index) encoded.add_values(*decisions_[index]);
  return encoded;
}

void JobHistory::add_own_result(const PreparedStep& step, uint32_t tile_index, const TileResult& result) {
  for (const auto& [key, value] : result.entries) add_entry(step, key, value);
  finished_tiles_.insert(tile_index);
  if (!result.retained_state) return;

  const std::vector<TileLayout>& tiles = step.layout.tiles;
  if (unretained_tiles_.empty()) {
    for (size_t index = 0; index < tiles.size(); ++index) unretained_tiles_[tiles[index].get_group_key()].insert(index);
  }
  RangeSet& unretained = unretained_tiles_[tiles[tile_index].get_group_key()];
  unretained = unretained.compute_difference(RangeSet({tile_index, tile_index + 1}));
  if (unretained.empty()) retained_groups_[get_step_index()].insert(tiles[tile_index].get_group_key());
}

void JobHistory::add_results(const PreparedStep& step, const wire::RangeSet& finished_tiles,
                             const wire::Entries& entries) {
  for (const auto& entry : entries.entries()) add_entry(step, entry.key(), entry.value());
  finished_tiles_.insert(decode_range_set(finished_tiles));
}

void JobHistory::add_entry(const PreparedStep& step, uint64_t key, const Bytes& value) {
  Bytes& merged = entries_.try_emplace(key, value).first->second;
  if (merged != value) step.merge_entry(key, value, merged);
}

}  // namespace exactsplit
