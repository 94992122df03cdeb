#include "protocol/core/job_history.h"

namespace exactsplit {

void JobHistory::add_decision(uint32_t step_index, Bytes decision) {
  if (step_index != get_step_index()) return;
  decisions_.push_back(std::make_shared<const Bytes>(std::move(decision)));
  finished_tiles_ = {};
  entries_.clear();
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
