#pragma once

#include <functional>
#include <map>
#include <vector>

#include "protocol/core/job_history.h"
#include "protocol/reduction/partial_sender.h"

namespace exactsplit {

// Sums the tiles of which a member is a merger or the owner, and passes them on. A tile is complete when its inputs
// cover the rows of the member's grid row, whoever counted them, and each child in another grid row has sent its sum.
// In a slice, the owner begins with the tile's saved sum, and saves the result unless it has all rows.
//
// Inputs are usually decoded once, in one merge. Offered inputs are accepted only for the lowest incomplete tile, and
// if that tile alone exceeds their memory, its inputs so far are folded into one. Not thread-safe.
class TileMerger {
 public:
  // The arguments must outlive the merger.
  TileMerger(const StepSchedule& schedule, PartialSender& sender, JobHistory& history);

  // Adds the result of a local task. Calls `release` when its memory is free.
  void add_local_input(size_t position, PartialSums sums, std::function<void()> release);
  // Duplicates, and tiles that this epoch skips, are ignored.
  void handle_offer(Slot sender, const wire::PartialOffer& offer);
  void handle_partial(Slot sender, const wire::Partial& partial, Bytes payload);
  void handle_tile_merged(size_t position, Bytes partial);
  void handle_tile_finalized(size_t position);

  // Accepts the offers for which there is memory.
  void accept_offers();

  [[nodiscard]] bool has_running_task() const { return running_task_count_ != 0; }
  [[nodiscard]] bool has_unsent_tile() const { return unsent_count_ != 0; }
  // True until every tile is sent, saved or finalized.
  [[nodiscard]] bool has_tile() const { return !tiles_.empty(); }

 private:
  using PartialKey = std::pair<Slot, uint32_t>;  // The sender and its partial_id.

  struct Tile {
    PartialSums sums;
    size_t missing_child_count = 0;  // In other grid rows.
    std::vector<std::function<void()>> releases;
    std::map<PartialKey, uint64_t> offers;  // The sizes of those that are not accepted yet.
    size_t awaited_count = 0;               // Of accepted offers.
    uint64_t accepted_bytes = 0;            // Includes folded_bytes.
    uint64_t folded_bytes = 0;
    size_t folded_release_count = 0;  // The number of inputs in the running fold.
    bool is_folding = false;
    bool is_complete = false;
  };

  // Returns null unless the tile is incomplete here.
  Tile* find_incomplete_tile(std::optional<size_t> position);
  void add_saved_input(size_t position);
  void add_input(size_t position, PartialSums sums, std::function<void()> release);
  void merge_if_complete(size_t position);
  void start_merge(size_t position);
  void fold_inputs(size_t position);
  // Sends a complete tile with at most one partial to the parent. The owner saves it instead.
  void forward_tile(size_t position);
  void save_tile(size_t position);
  void send_tile(size_t position);
  void erase_tile(size_t position);
  // Releases the first `input_count` inputs, which include all accepted ones.
  void release_inputs(Tile& tile, size_t input_count);

  const StepSchedule& schedule_;
  PartialSender& sender_;
  JobHistory& history_;
  std::map<size_t, Tile> tiles_;          // By position, until they are sent, saved or finalized.
  std::map<Slot, RangeSet> offered_ids_;  // By sender.
  std::map<Slot, RangeSet> received_ids_;
  uint64_t accepted_bytes_ = 0;
  size_t unsent_count_ = 0;
  size_t running_task_count_ = 0;
};

}  // namespace exactsplit
