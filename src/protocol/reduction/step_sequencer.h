#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/core/job_history.h"
#include "protocol/reduction/step_lookup.h"
#include "protocol/reduction/tile_reducer.h"

namespace exactsplit {

// Runs a job's steps on one member for one epoch, in rounds over the decision tree:
//   1. Sync goes down, and Reports bring the longest history of any member to the root, with every finished tile that
//      follows it. A new root adds the tiles of the last checkpoint.
//   2. Start goes down with the decisions that each child lacks, which replace those of another history. If tiles have
//      parts, StepLookup's rounds follow, each with Reports and another Start. Then the members reduce the other tiles.
//   3. Reports bring the winners up. The root decides when they cover every tile, and continues at 2.
// If earlier epochs have been too short for the tiles of this epoch's first step, that step has further rounds, each of
// which reduces a growing RowSlice. Their Reports and Starts carry the saved sums, as do those of 1.
// Not thread-safe.
class StepSequencer {
 public:
  // The referenced objects must outlive the sequencer.
  StepSequencer(PeerLinks& links, JobHistory& history, ActionQueue& actions, MemberResources resources,
                const std::function<wire::MemberStatistics()>& collect_statistics);

  // Takes the messages of this epoch, in any order and any number of times.
  void handle_message(ReceivedMessage received);
  void handle_step_prepared(StepToken token, PreparedStep step);
  void handle_tile_checkpoint(StepToken token, wire::TileCheckpoint checkpoint);
  void handle_lookup_result(StepToken token, const TilesLookedUp& result);
  void handle_task_result(StepToken token, TaskResult result);
  void advance_time(Seconds elapsed);
  // Copies the subtree's results since the last call to the parent, so that the root holds every finished tile, and can
  // store it. The root copies its own to a child.
  void send_result_backup();

  // Returns null between steps.
  [[nodiscard]] const TileReducer* get_reducer() const { return reducer_ ? &*reducer_ : nullptr; }
  [[nodiscard]] bool has_pending_task() const;
  // Returns whether the root has had the step's lookup repeated.
  [[nodiscard]] bool awaits_other_job() const { return start_.round() > 0 && !start_.ends_lookup(); }
  [[nodiscard]] bool is_complete() const { return state_ == State::kComplete; }
  // Requires get_reducer().
  [[nodiscard]] const StepLayout& get_layout() const { return step_->layout; }

 private:
  enum class State { kSynchronizing, kAwaitingStart, kStarting, kLookingUp, kRunning, kComplete };

  [[nodiscard]] StepToken get_token() const { return history_.get_token(links_.get_plan().get_epoch()); }
  void handle_start(wire::Message message);
  void handle_report(Slot child, wire::Message message);
  void handle_result_backup(Slot sender, const wire::Report& backup);
  void handle_tile_message(ReceivedMessage received);
  void advance_state();
  // Returns whether step_ is the first undecided step, and requests that step otherwise.
  bool prepare_step();
  // Returns whether the tile checkpoint of the first undecided step has arrived, has timed out or is not needed, and
  // requests it otherwise.
  bool load_checkpoint();
  void start_step(wire::Start start);
  // Only for the root. Adds the next slice to `start`, whose other fields are complete, if the step needs one.
  void choose_slice(wire::Start& start);
  // Replaces the history's saved sums with those of start_, which keeps only their rows.
  void adopt_saved_sums();
  void send_start(Slot child);
  void begin_round();
  void finish_lookup_round();
  void start_reduction();
  void add_to_backup(const RangeSet& tiles, const ResultEntries& entries);
  void finish_round();
  // Only for the root.
  void finish_synchronization();
  void start_next_slice();
  void write_saved_sums(wire::Report& report) const;
  void send_report(wire::Report report);
  // Only for the root. `report` has the statistics of all members.
  void decide_step(const wire::Report& report);
  void merge_child_results();
  wire::Report merge_child_reports();

  PeerLinks& links_;
  JobHistory& history_;
  ActionQueue& actions_;
  EpochContext context_;
  const std::function<wire::MemberStatistics()>& collect_statistics_;
  // This member has joined amid repeated losses, and has no results. The others need not wait while it loads the job,
  // so it answers the synchronization and the first lookup round at once.
  bool reports_early_;
  State state_ = State::kSynchronizing;
  const DecisionLog initial_decisions_;                      // As in the Sync, to which the children's replies refer.
  std::map<Slot, std::vector<uint64_t>> history_checksums_;  // Of the decisions that each neighbor is known to hold.
  std::map<Slot, wire::Message> child_reports_;
  std::optional<StepToken> requested_step_;
  std::optional<PreparedStep> step_;
  wire::Start start_;
  std::optional<uint32_t> started_step_index_;  // Of start_.
  std::optional<StepLookup> lookup_;            // Of step_, from its first lookup round.
  Seconds lookup_seconds_ = 0;                  // Since that round.
  std::optional<wire::Start> delayed_start_;    // Of the root's next lookup round, which waits for another job.
  Seconds delayed_start_time_ = 0;              // As a value of lookup_seconds_.
  bool may_count_slices_;                       // False after the epoch's first step.
  uint64_t slice_row_count_ = 0;                // Of the root's next Start that ends the lookup.
  RangeSet required_tiles_;
  RangeSet backup_tiles_;
  std::set<uint64_t> backup_keys_;  // Of all entries of backup_tiles_.
  std::optional<StepToken> requested_checkpoint_;
  Seconds remaining_checkpoint_wait_ = 0;
  wire::TileCheckpoint checkpoint_;  // Of requested_checkpoint_, until the synchronization ends.
  std::optional<TileReducer> reducer_;
  std::vector<ReceivedMessage> early_messages_;
};

}  // namespace exactsplit
