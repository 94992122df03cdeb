#pragma once

#include <vector>

#include "protocol/membership/load.h"
#include "protocol/membership/peer_links.h"

namespace exactsplit {

// Moves one member's partial sums up the reduction trees of one step's unfinished tiles, in one epoch.
//
// Flow control: tiles start in their global order, while the tiles from the lowest unacknowledged one onward fit in the
// plan's credit_bytes. A parent acknowledges a tile when it has merged it. The lowest tile always starts, so credits
// cannot deadlock, and a merger receives only tiles within one window of its lowest unmerged tile. Not thread-safe.
class TileReducer {
 public:
  // The last three arguments must outlive the reducer. `start` lists the tiles to skip and the retained groups.
  TileReducer(StepToken token, const StepLayout& layout, const wire::Start& start, PeerLinks& links,
              LoadMeter& load_meter, ActionQueue& actions);

  // Duplicates, and tiles that this epoch skips, are ignored.
  void handle_partial(const wire::Partial& partial, Bytes payload);
  void handle_credit(uint32_t tile_index);

  void handle_computed(uint32_t tile_index, std::vector<Bytes> partials, Seconds seconds);
  void handle_merged(uint32_t tile_index, Bytes partial);
  void handle_finalized(uint32_t tile_index);

  // True when every tile that another member owns has been sent toward it.
  [[nodiscard]] bool has_sent_all_tiles() const { return unsent_count_ == 0; }
  [[nodiscard]] size_t get_unacknowledged_count() const { return tiles_.size() - window_begin_; }
  [[nodiscard]] bool has_pending_task() const { return pending_task_count_ != 0; }

 private:
  struct Tile {
    TileTask task;
    uint64_t credit_bytes = 0;
    const TreeLinks* links = nullptr;
    size_t missing_input_count = 0;
    bool is_acknowledged = false;
    RangeSet slots;
    std::vector<Bytes> partials;
  };

  [[nodiscard]] std::vector<Tile> list_tiles(const StepLayout& layout, const wire::Start& start) const;
  Tile* find_tile(uint32_t tile_index);
  void start_tiles();
  void add_input(Tile& tile, const RangeSet& slots, std::vector<Bytes> partials);
  void send_partial(Tile& tile, std::optional<Bytes> partial);
  void send_credits(const Tile& tile);

  StepToken token_;
  PeerLinks& links_;
  ActionQueue& actions_;
  std::vector<Tile> tiles_;  // In tile order.
  LoadMeter& load_meter_;
  size_t window_begin_ = 0;
  size_t window_end_ = 0;
  uint64_t window_bytes_ = 0;
  size_t unsent_count_;
  size_t pending_task_count_ = 0;
};

}  // namespace exactsplit
