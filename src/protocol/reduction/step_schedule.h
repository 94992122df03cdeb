#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/membership/peer_links.h"
#include "protocol/reduction/grid_row.h"

namespace exactsplit {

// What a member can compute in one epoch.
struct MemberResources {
  std::vector<RowRange> shards;  // Of its own rows.
  RangeSet readable_rows;
  uint64_t max_shard_rows = 0;
  uint32_t thread_count = 1;
  ColumnGroupSet stored_groups;  // As in the current PreparedStep.
  // By TileLayout::get_group_key: whether this member counts such tiles over its row group, whoever their holder is. A
  // thief has built their blocks, so it keeps them for the rest of the epoch.
  std::map<uint64_t, bool> moved_tiles;
  // Its own rows, and those that it has counted without blocks. It has their order, which building further blocks
  // needs.
  RangeSet ordered_rows;
  // Returns whether tasks of other jobs on the same rows wait for this worker's threads.
  std::function<bool()> is_scan_busy = [] { return false; };
};

// An unfinished tile. Its position among the tiles of a round is the same on all members.
struct ScheduledTile {
  TileTask task;
  TileLayout layout;
};

// Encoded sums of one tile that together cover each of `rows` once.
struct PartialSums {
  RangeSet rows;
  std::vector<Bytes> partials;

  [[nodiscard]] uint64_t count_bytes() const;
};

// Returns the credit window of each member.
uint64_t get_window_bytes(const Plan& plan);

// What the parts of a TileReducer share. Constant for one round, except for `resources`.
struct StepSchedule {
  // `start` has the tiles to skip, the cached parts and the slice. The other references must outlive the schedule.
  StepSchedule(StepToken step_token, const StepLayout& layout, const wire::Start& start, PeerLinks& peer_links,
               ActionQueue& action_queue, MemberResources& member_resources);

  [[nodiscard]] std::optional<size_t> find_position(uint32_t tile_index) const;
  [[nodiscard]] const TreeLinks& get_links(size_t position) const;
  // Returns the member that sums the tile over the rows of this member's grid row.
  [[nodiscard]] Slot find_first_merger(size_t position) const;
  void send_message(Slot peer, wire::Message message, Bytes payload = {}) const;

  // Admission reserves three credit windows for partial sums, which these limits divide.
  // A member's own results, until their merger has passed them on.
  [[nodiscard]] uint64_t get_window_bytes() const { return exactsplit::get_window_bytes(links.get_plan()); }
  // The same, with the results of stolen tasks.
  [[nodiscard]] uint64_t get_stealing_window_bytes() const { return get_window_bytes() * 3 / 2; }
  // What a merger receives after offers, and again what all its peers together may send without one.
  [[nodiscard]] uint64_t get_receive_bytes() const { return get_window_bytes() * 3 / 4; }

  StepToken token;
  uint32_t round = 0;
  PeerLinks& links;
  ActionQueue& actions;
  MemberResources& resources;
  std::vector<ScheduledTile> tiles;  // By position.
  RowSlice slice;
  GridRow grid_row;
  double shard_setup_cost = 0;
  Seconds ordering_seconds_per_row = 0;
};

}  // namespace exactsplit
