#include "protocol/reduction/tile_tasks.h"

#include <algorithm>
#include <cmath>

#include "protocol/reduction/coverage.h"

namespace exactsplit {
namespace {

// Enough to keep the threads busy until the protocol's thread starts further tasks.
constexpr size_t kRunningTasksPerThread = 4;
constexpr size_t kMinRunningTileCount = 2;
constexpr Seconds kSpeedDecayTime = 1;
constexpr Seconds kMinMeasuredTime = 0.1;

bool is_stealable(const TileLayout& tile) { return tile.is_stealable && !tile.reads_shard_state; }

}  // namespace

TileTasks::TileTasks(StepToken token, const std::vector<ScheduledTile>& tiles, const MemberResources& resources,
                     bool has_peers, ActionQueue& actions)
    : token_(token),
      resources_(resources),
      actions_(actions),
      max_running_task_count_(has_peers ? kRunningTasksPerThread * resources.thread_count : SIZE_MAX) {
  AnnounceTiles announcement{.shards = resources.shards};
  uint64_t row_count = 0;
  for (const RowRange& shard : resources.shards) row_count += shard.size();
  for (const ScheduledTile& tile : tiles) {
    tiles_.push_back({.schedule = tile, .own_row_count = row_count});
    uses_shard_state_ |= tile.layout.reads_shard_state;
    if (is_stealable(tile.layout)) stealable_end_ = tiles_.size();
    announcement.tile_indices.push_back(tile.task.tile_index);
  }
  actions_.emplace_back(std::move(announcement));
}

std::optional<size_t> TileTasks::find_position(uint32_t tile_index) const {
  const auto get_index = [](const Tile& tile) { return tile.schedule.task.tile_index; };
  const auto tile = std::ranges::lower_bound(tiles_, tile_index, {}, get_index);
  if (tile == tiles_.end() || get_index(*tile) != tile_index) return std::nullopt;
  return tile - tiles_.begin();
}

size_t TileTasks::count_own_tasks(const Tile& tile) const {
  return resources_.shards.size() - tile.given_shards.size();
}

void TileTasks::start_tasks(bool has_shard_state) {
  for (; next_position_ < window_end_; ++next_position_) {
    const Tile& tile = tiles_[next_position_];
    if (running_tile_count_ >= kMinRunningTileCount && running_task_count_ >= max_running_task_count_) return;
    if (tile.schedule.layout.reads_shard_state && !has_shard_state) return;
    ++running_tile_count_;
    running_task_count_ += count_own_tasks(tile);
    ComputeTile action{token_, tile.schedule.task};
    for (size_t index = 0; index < resources_.shards.size(); ++index) {
      if (!tile.given_shards.contains(index)) action.shards.push_back(resources_.shards[index]);
    }
    actions_.emplace_back(std::move(action));
  }
}

void TileTasks::add_own_result(size_t position, std::vector<Bytes> partials) {
  Tile& tile = tiles_[position];
  --running_tile_count_;
  running_task_count_ -= count_own_tasks(tile);
  recent_row_count_ += static_cast<double>(tile.own_row_count);
  for (size_t index = 0; index < resources_.shards.size(); ++index) {
    if (!tile.given_shards.contains(index)) tile.sums.rows.insert(resources_.shards[index]);
  }
  std::ranges::move(partials, std::back_inserter(tile.sums.partials));
  computed_positions_.insert(position);
}

void TileTasks::advance_time(Seconds elapsed) {
  // The first tile also builds the state of each shard, so it says little about the others.
  if (!has_running_task() || recent_row_count_ == 0) return;
  const double decay = std::exp(-elapsed / kSpeedDecayTime);
  recent_row_count_ = std::max(1.0, recent_row_count_ * decay);
  recent_seconds_ = recent_seconds_ * decay + elapsed;
}

Seconds TileTasks::estimate_row_duration() const {
  return recent_seconds_ < kMinMeasuredTime ? 0 : recent_seconds_ / recent_row_count_;
}

Seconds TileTasks::estimate_duration(Range positions) const {
  uint64_t row_count = 0;
  for (size_t position = positions.begin; position < positions.end; ++position) {
    row_count += tiles_[position].own_row_count;
  }
  return static_cast<double>(row_count) * estimate_row_duration();
}

bool TileTasks::can_give_task(size_t position, size_t shard_index) const {
  const Tile& tile = tiles_.at(position);
  return position >= next_position_ && is_stealable(tile.schedule.layout) && !tile.given_shards.contains(shard_index);
}

void TileTasks::give_task(size_t position, size_t shard_index, bool is_returned) {
  Tile& tile = tiles_[position];
  tile.given_shards.insert(shard_index);
  tile.own_row_count -= resources_.shards[shard_index].size();
  if (is_returned) tile.pending_rows.insert(resources_.shards[shard_index]);
}

void TileTasks::add_stolen_task(size_t position, RowRange shard) { tiles_.at(position).pending_rows.insert(shard); }

void TileTasks::add_stolen_result(size_t position, RowRange shard, Bytes partial) {
  Tile& tile = tiles_.at(position);
  if (!is_task_pending(tile.pending_rows, shard)) return;
  tile.pending_rows = tile.pending_rows.compute_difference(RangeSet(shard));
  tile.sums.rows.insert(shard);
  tile.sums.partials.push_back(std::move(partial));
}

std::optional<std::pair<size_t, PartialSums>> TileTasks::take_finished_tile() {
  const auto finished = std::ranges::find_if(computed_positions_, [this](size_t position) {
    const bool is_held = held_positions_.begin <= position && position < held_positions_.end;
    return !is_held && tiles_[position].pending_rows.empty();
  });
  if (finished == computed_positions_.end()) return std::nullopt;
  const size_t position = computed_positions_.extract(finished).value();
  return std::pair(position, std::exchange(tiles_[position].sums, {}));
}

}  // namespace exactsplit
