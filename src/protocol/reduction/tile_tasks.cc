#include "protocol/reduction/tile_tasks.h"

#include <algorithm>
#include <cmath>

namespace exactsplit {
namespace {

// Both keep the threads busy until the protocol's thread starts further tasks.
constexpr size_t kRunningTasksPerThread = 2;
constexpr size_t kRunningShardsPerThread = 4;
// Each running task lists its shards. A task with this many keeps all threads busy.
constexpr size_t kMaxRunningShardCount = size_t{1} << 15;
constexpr Seconds kSpeedDecayTime = 1;
// The time to count stored blocks, relative to reading the input and building them.
constexpr double kStoredBlockCost = 0.25;

}  // namespace

std::vector<RowRange> select_shards(std::span<const RowRange> shards, const RangeSet& rows) {
  std::vector<RowRange> selected;
  std::ranges::copy_if(shards, std::back_inserter(selected),
                       [&](RowRange shard) { return rows.contains(shard.begin); });
  return selected;
}

TileTasks::TileTasks(const StepSchedule& schedule) : schedule_(schedule) {
  const Slot slot = schedule.links.get_slot();
  const Plan& plan = schedule.links.get_plan();
  // Holders begin with different members, so that they do not all ask the same one for the state of its rows.
  if (std::vector<Slot> members = schedule.grid_row.get_row_group(); members.size() > 1) {
    std::ranges::rotate(members, std::ranges::find(members, slot));
    shared_shards_.emplace();
    for (const Slot member : members) {
      std::ranges::copy(plan.list_shards(member, schedule.resources.max_shard_rows),
                        std::back_inserter(*shared_shards_));
    }
  }
  AnnounceTiles announcement{.shards = get_shards()};
  for (size_t position = 0; position < schedule.tiles.size(); ++position) {
    max_result_bytes_ = std::max(max_result_bytes_, estimate_result_size(position));
    const TileLayout& tile = schedule.tiles[position].layout;
    ++tile_counts_[tile.get_group_key()];
    const std::optional<bool> is_holder = is_held(tile);
    if (is_holder == false) continue;
    if (is_holder && schedule.resources.moved_tiles.contains(tile.get_group_key())) moved_positions_.insert(position);
    CountingTask task{position,
                      is_holder ? schedule.grid_row.get_row_group_input() : schedule.grid_row.get_member_rows(slot),
                      is_holder.has_value()};
    if (task.rows.empty()) continue;
    announcement.tile_indices.push_back(schedule.tiles[position].task.tile_index);
    if (task.is_shared) announcement.shared_tiles.insert(announcement.tile_indices.back());
    queue_.push_back(std::move(task));
  }
  schedule.actions.emplace_back(std::move(announcement));
}

std::optional<bool> TileTasks::is_held(const TileLayout& tile) const {
  const Slot slot = schedule_.links.get_slot();
  const std::optional<Slot> holder = schedule_.links.get_plan().get_row_groups().find_counting_member(slot, tile);
  if (!holder) return std::nullopt;
  const auto moved = schedule_.resources.moved_tiles.find(tile.get_group_key());
  return moved != schedule_.resources.moved_tiles.end() && tile.is_stealable ? moved->second : *holder == slot;
}

// Several tiles with one key could go to different thieves.
bool TileTasks::should_move_tile(const CountingTask& task, Slot thief) const {
  const TileLayout& tile = schedule_.tiles.at(task.position).layout;
  return schedule_.links.get_plan().get_content().job().keeps_blocks() && is_held(tile).has_value() &&
         schedule_.grid_row.is_in_row_group(thief) && task.rows == schedule_.grid_row.get_row_group_input() &&
         !tile.stores_blocks && tile_counts_.at(tile.get_group_key()) == 1 && lacks_blocks(task);
}

void TileTasks::record_moved_tile(size_t position, bool is_thief) {
  schedule_.resources.moved_tiles[schedule_.tiles.at(position).layout.get_group_key()] = is_thief;
}

size_t TileTasks::get_next_position() const { return queue_.empty() ? schedule_.tiles.size() : queue_[0].position; }

size_t TileTasks::get_lowest_position() const {
  return has_running_task() ? std::min(*running_positions_.begin(), get_next_position()) : get_next_position();
}

bool TileTasks::is_stealable(const CountingTask& task) const {
  const TileLayout& tile = schedule_.tiles[task.position].layout;
  return tile.is_stealable && (task.is_shared || !tile.stores_blocks);
}

bool TileTasks::has_free_capacity(Seconds lookahead) const {
  if (running_shard_count_ >= kMaxRunningShardCount) return false;
  const size_t thread_count = schedule_.resources.thread_count;
  if (schedule_.links.get_peer_count() == 0 || running_positions_.size() < thread_count) return true;
  if (shared_shards_ && estimate_running_time() > lookahead) return false;
  return running_positions_.size() < kRunningTasksPerThread * thread_count ||
         running_shard_count_ < kRunningShardsPerThread * thread_count;
}

uint64_t TileTasks::estimate_result_size(size_t position) const {
  return schedule_.tiles.at(position).layout.partial_bytes;
}

// All charged tasks precede the queued ones, so the lowest unfinished tile can always start.
bool TileTasks::is_window_full() const {
  return !queue_.empty() && has_charge() &&
         charged_bytes_ + estimate_result_size(queue_[0].position) > schedule_.get_window_bytes();
}

size_t TileTasks::count_stealing_credits() const {
  const uint64_t limit = schedule_.get_stealing_window_bytes();
  const uint64_t credit_count = (limit - std::min(limit, charged_bytes_)) / max_result_bytes_;
  return has_charge() ? credit_count : std::max<uint64_t>(1, credit_count);
}

void TileTasks::start_queued_tasks() {
  const Seconds lookahead = schedule_.links.get_timeouts().get_min_stealable_backlog();
  for (; !queue_.empty() && has_free_capacity(lookahead) && !is_window_full(); queue_.pop_front()) {
    start_task(queue_[0], get_shards(), /*is_stolen=*/false);
  }
}

void TileTasks::start_stolen_task(const CountingTask& task, std::span<const RowRange> shards) {
  start_task(task, shards, /*is_stolen=*/true);
}

void TileTasks::start_task(const CountingTask& task, std::span<const RowRange> shards, bool is_stolen) {
  ComputeTile action{schedule_.token, schedule_.tiles.at(task.position).task, select_shards(shards, task.rows),
                     is_stolen};
  // The tiles in between start on the other threads.
  if (const size_t distance = schedule_.resources.thread_count; !is_stolen && distance < queue_.size()) {
    action.task.next_tile_index = schedule_.tiles[queue_[distance].position].task.tile_index;
  }
  running_cost_ += estimate_own_cost(task);
  running_shard_count_ += action.shards.size();
  charged_bytes_ += estimate_result_size(task.position);
  running_positions_.insert(task.position);
  schedule_.actions.emplace_back(std::move(action));
}

void TileTasks::remove_tasks(std::span<const CountingTask> tasks) {
  for (const CountingTask& task : tasks) {
    const auto queued = std::ranges::lower_bound(queue_, task.position, {}, &CountingTask::position);
    queued->rows = queued->rows.compute_difference(task.rows);
    if (queued->rows.empty()) queue_.erase(queued);
  }
}

PartialSums TileTasks::finish_task(TileComputed result) {
  PartialSums sums{.partials = std::move(result.partials)};
  const size_t position = *schedule_.find_position(result.tile_index);
  for (const RowRange shard : result.shards) sums.rows.insert(shard);
  const double cost = estimate_own_cost({position, sums.rows});
  has_built_blocks_ |= lacks_blocks({position, sums.rows});
  running_cost_ -= cost;
  running_shard_count_ -= result.shards.size();
  charged_bytes_ -= estimate_result_size(position);
  running_positions_.extract(position);
  const double decay = std::exp(-seconds_since_completion_ / kSpeedDecayTime);
  recent_cost_ = recent_cost_ * decay + cost;
  recent_seconds_ = recent_seconds_ * decay + std::exchange(seconds_since_completion_, 0);
  return sums;
}

std::function<void()> TileTasks::charge_result(uint64_t size_bytes) {
  charged_bytes_ += size_bytes;
  ++charged_result_count_;
  return [this, size_bytes] {
    charged_bytes_ -= size_bytes;
    --charged_result_count_;
  };
}

void TileTasks::advance_time(Seconds elapsed) {
  if (has_running_task()) seconds_since_completion_ += elapsed;
}

double TileTasks::estimate_cost(const CountingTask& task, const ColumnGroupSet& stored_groups) const {
  const std::optional<uint32_t> group = schedule_.tiles[task.position].layout.column_group;
  const bool is_stored = group && stored_groups[*group % kMaxColumnGroupCount];
  return static_cast<double>(task.rows.size()) * (is_stored ? kStoredBlockCost : 1);
}

double TileTasks::estimate_own_cost(const CountingTask& task) const {
  if (moved_positions_.contains(task.position)) return estimate_cost(task, ~ColumnGroupSet());
  const bool is_in_row_group = schedule_.grid_row.get_row_group_input().contains(task.rows.get_ranges().front().begin);
  return estimate_cost(task, is_in_row_group ? schedule_.resources.stored_groups : ColumnGroupSet());
}

Seconds TileTasks::estimate_duration(size_t end_position) const {
  double cost = 0;
  for (const CountingTask& task : queue_) {
    if (task.position >= end_position) break;
    if (is_stealable(task)) cost += estimate_own_cost(task);
  }
  return cost * estimate_row_duration();
}

Seconds TileTasks::estimate_running_time() const {
  if (!has_running_task()) return 0;
  return std::max(running_cost_ * estimate_row_duration() - seconds_since_completion_, seconds_since_completion_ / 2);
}

// The running tasks give a lower bound, so a member that completes none still attracts thieves.
Seconds TileTasks::estimate_row_duration() const {
  return std::max(recent_seconds_ / std::max(1.0, recent_cost_),
                  seconds_since_completion_ / std::max(1.0, running_cost_));
}

}  // namespace exactsplit
