#pragma once

#include <map>

#include "protocol/core/actions.h"

namespace exactsplit {

// What one member holds of a job that stays valid in every epoch: the decisions, the finished tiles of the next step,
// and the groups whose merged counts it has retained. Not thread-safe.
class JobHistory {
 public:
  [[nodiscard]] const DecisionLog& get_decisions() const { return decisions_; }
  // Returns the index of the first undecided step.
  [[nodiscard]] uint32_t get_step_index() const { return static_cast<uint32_t>(decisions_.size()); }
  [[nodiscard]] const RangeSet& get_finished_tiles() const { return finished_tiles_; }
  [[nodiscard]] const ResultEntries& get_entries() const { return entries_; }
  // By step index, for the current step and the one before it.
  [[nodiscard]] const std::map<uint32_t, RangeSet>& get_retained_groups() const { return retained_groups_; }
  // The last epoch in which this member has collected all results as the root, or 0.
  [[nodiscard]] uint64_t get_root_epoch() const { return root_epoch_; }
  void set_root_epoch(uint64_t epoch) { root_epoch_ = epoch; }

  // Appends the decision if `step_index` is the first undecided step, and ignores it otherwise.
  void add_decision(uint32_t step_index, Bytes decision);
  void add_decisions(const wire::Decisions& decisions);
  [[nodiscard]] wire::Decisions encode_decisions(uint32_t first_step_index) const;

  // Add results of the current step. Adding a tile twice changes nothing, because each key keeps its best entry.
  void add_own_result(const PreparedStep& step, uint32_t tile_index, const TileResult& result);
  void add_results(const PreparedStep& step, const wire::RangeSet& finished_tiles, const wire::Entries& entries);

 private:
  void add_entry(const PreparedStep& step, uint64_t key, const Bytes& value);

  DecisionLog decisions_;
  RangeSet finished_tiles_;
  ResultEntries entries_;
  std::map<uint64_t, RangeSet> unretained_tiles_;  // By group index. Filled with the step's first retained tile.
  std::map<uint32_t, RangeSet> retained_groups_;
  uint64_t root_epoch_ = 0;
};

}  // namespace exactsplit
