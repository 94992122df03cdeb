#include "protocol/core/job_history.h"

namespace exactsplit {

void JobHistory::decide_step(const PreparedStep& step) {
  DecisionLog decisions = decisions_;
  decisions.append_entries(step.layout, entries_);
  set_decisions(std::move(decisions));
}

void JobHistory::set_decisions(DecisionLog decisions) {
  if (decisions.get_checksums() == decisions_.get_checksums()) return;
  decisions_ = std::move(decisions);
  finished_tiles_ = {};
  entries_.clear();
  saved_sums_ = {};
  collected_tile_count_ = 0;
}

void JobHistory::set_root_epoch(uint64_t epoch) {
  root_epoch_ = epoch;
  collected_tile_count_ = finished_tiles_.size();
}

void JobHistory::adopt_longer_history(DecisionLog decisions) {
  if (decisions.size() > decisions_.size()) set_decisions(std::move(decisions));
}

wire::Entries JobHistory::encode_selected_entries(const std::set<uint64_t>& keys) const {
  wire::Entries encoded;
  for (const uint64_t key : keys) {
    wire::Entries::Entry& entry = *encoded.add_entries();
    entry.set_key(key);
    entry.set_value(entries_.at(key));
  }
  return encoded;
}

void JobHistory::add_own_result(const PreparedStep& step, uint32_t tile_index, const TileResult& result) {
  for (const auto& [key, value] : result.entries) add_entry(step, key, value);
  finished_tiles_.insert(tile_index);
  saved_sums_.remove_tiles(finished_tiles_);
}

void JobHistory::add_results(const PreparedStep& step, const wire::RangeSet& finished_tiles,
                             const wire::Entries& entries) {
  for (const auto& entry : entries.entries()) add_entry(step, entry.key(), entry.value());
  finished_tiles_.insert(decode_range_set(finished_tiles));
  saved_sums_.remove_tiles(finished_tiles_);
}

void JobHistory::add_saved_sum(wire::SavedSum sum) {
  if (!finished_tiles_.contains(sum.tile_index())) saved_sums_.add_sum(std::move(sum));
}

void JobHistory::add_entry(const PreparedStep& step, uint64_t key, const Bytes& value) {
  Bytes& merged = entries_.try_emplace(key, value).first->second;
  if (merged != value) step.merge_entry(key, value, merged);
}

}  // namespace exactsplit
