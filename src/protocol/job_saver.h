#pragma once

#include <optional>
#include <utility>

#include "protocol/membership/participant_state.h"

namespace exactsplit {

// Returns the bytes that must be reserved while `checkpoint` is stored. That is 0 unless its entries are large.
uint64_t estimate_checkpoint_memory(const Plan& plan, const wire::TileCheckpoint& checkpoint);

// Decides when one worker writes a job's checkpoints and its outcome. Not thread-safe.
class JobSaver {
 public:
  // `state` must outlive the saver.
  explicit JobSaver(ParticipantState& state) : state_(state) {}

  // Stores the first such `error` as the outcome, after a delay that grows with this worker's rank.
  void schedule_error(const Error& error);
  // Stores the error if it is due, and on the root the new decisions, finished tiles and saved sums. A short job writes
  // no checkpoint. There is one write at a time, and its rate does not depend on the number of members.
  void advance_time();
  // Returns what the job needs to continue after a suspension.
  [[nodiscard]] StoreCheckpoints create_suspension_checkpoints() const;
  void handle_checkpoints_stored() { is_storing_checkpoints_ = false; }
  // Call it repeatedly once this member holds the last decision. Every member does, so each takes its turn to store the
  // output if those before it cannot.
  void store_output_when_due();
  // Repeats `action` after a delay that grows with each failure.
  void handle_save_failure(StoreOutcome action, const Error& error);
  [[nodiscard]] const std::optional<Error>& get_save_error() const { return save_error_; }
  [[nodiscard]] bool has_scheduled_error() const { return error_store_time_.has_value(); }
  [[nodiscard]] bool is_storing_output() const { return is_storing_output_; }

 private:
  struct Retry {
    StoreOutcome action;
    Seconds time = 0;
  };

  [[nodiscard]] double get_rank() const;
  // Returns the finished tiles and the saved sums.
  [[nodiscard]] std::shared_ptr<wire::TileCheckpoint> create_tile_checkpoint() const;
  void store_checkpoints_when_due();

  ParticipantState& state_;
  std::optional<Error> pending_error_;
  std::optional<Seconds> error_store_time_;
  std::optional<Seconds> completion_time_;
  bool is_storing_output_ = false;
  std::optional<Error> save_error_;
  std::optional<Retry> retry_;
  Seconds retry_delay_ = 0;
  bool is_storing_checkpoints_ = false;
  std::pair<uint32_t, uint64_t> stored_counts_;  // Of the decisions, and of the next step's finished tiles.
  uint64_t stored_row_count_ = 0;                // Of the saved sums.
  uint32_t step_index_ = 0;
  Seconds step_start_time_ = 0;
  Seconds checkpoint_time_ = 0;
  Seconds next_tile_checkpoint_time_ = 0;
};

}  // namespace exactsplit
