#pragma once

#include <set>

#include "protocol/core/actions.h"
#include "protocol/core/saved_sums.h"

namespace exactsplit {

// What one member holds of a job that outlasts an epoch: the decisions, and the finished tiles and saved sums of the
// next step. Its entries include those of every finished tile, and may include parts of others. Not thread-safe.
class JobHistory {
 public:
  [[nodiscard]] const DecisionLog& get_decisions() const { return decisions_; }
  // Returns the index of the first undecided step.
  [[nodiscard]] uint32_t get_step_index() const { return static_cast<uint32_t>(decisions_.size()); }
  [[nodiscard]] StepToken get_token(uint64_t epoch) const {
    return {epoch, get_step_index(), decisions_.get_checksum()};
  }
  [[nodiscard]] const RangeSet& get_finished_tiles() const { return finished_tiles_; }
  [[nodiscard]] const ResultEntries& get_entries() const { return entries_; }
  [[nodiscard]] const SavedSums& get_saved_sums() const { return saved_sums_; }
  // Returns the entries of `keys`, which it must have.
  [[nodiscard]] wire::Entries encode_selected_entries(const std::set<uint64_t>& keys) const;
  // The last epoch in which this member has collected all results as the root, or 0.
  [[nodiscard]] uint64_t get_root_epoch() const { return root_epoch_; }
  void set_root_epoch(uint64_t epoch);
  // Returns whether a tile of the next step has been finished since that collection.
  [[nodiscard]] bool has_new_tiles() const { return finished_tiles_.size() > collected_tile_count_; }

  // Appends the entries as the decision of `step`, whose tiles are all finished.
  void decide_step(const PreparedStep& step);
  // Replaces the decisions. Discards the results of the next step, unless the decisions are the same.
  void set_decisions(DecisionLog decisions);
  // Does that only if `decisions` is longer, so that the step index never decreases.
  void adopt_longer_history(DecisionLog decisions);

  // Add results of the current step. Adding a tile twice changes nothing, because each key keeps its best entry.
  void add_own_result(const PreparedStep& step, uint32_t tile_index, const TileResult& result);
  void add_results(const PreparedStep& step, const wire::RangeSet& finished_tiles, const wire::Entries& entries);
  void add_entry(const PreparedStep& step, uint64_t key, const Bytes& value);
  // Ignores the sum of a finished tile.
  void add_saved_sum(wire::SavedSum sum);
  SavedSums take_saved_sums() { return std::exchange(saved_sums_, {}); }

 private:
  DecisionLog decisions_;
  RangeSet finished_tiles_;
  ResultEntries entries_;
  SavedSums saved_sums_;
  uint64_t root_epoch_ = 0;
  uint64_t collected_tile_count_ = 0;
};

}  // namespace exactsplit
