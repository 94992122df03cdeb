#include "protocol/reduction/tile_tasks.h"

#include <algorithm>
#include <cmath>
#include <ranges>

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
// A step with at most this many tiles for each holder is short. Its long tasks start in parts, because thieves can
// take only what has not started (journal/short-steps.md).
constexpr size_t kMaxShortStepTaskCount = 32;
// A part has at most this share of a row group's rows until the step's speed is known.
constexpr double kFirstPartShare = 1.0 / 6;

// Later steps split their tasks at the bounds of the ordered rows, so those must be whole shards. A slice may cut one.
void record_ordered_rows(const StepSchedule& schedule, const RangeSet& rows) {
  if (schedule.slice.is_whole_step()) schedule.resources.ordered_rows.insert(rows);
}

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
  if (!schedule.slice.is_whole_step())
    sliced_shards_ = intersect_shards(get_shards(), schedule.grid_row.get_row_group_input());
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
  record_ordered_rows(schedule, schedule.grid_row.get_member_rows(slot));
  splits_tasks_ = should_split_tasks();
  // Later tiles then stay charged while an earlier one is queued, so the window must have room for the whole step.
  const size_t cold_task_count = std::ranges::count_if(queue_, std::bind_front(&TileTasks::lacks_blocks, this));
  const size_t max_part_count = queue_.size() + cold_task_count * schedule.grid_row.get_row_group().size();
  defers_ordering_ =
      splits_tasks_ && cold_task_count > 0 && max_part_count * max_result_bytes_ <= schedule.get_window_bytes();
}

bool TileTasks::is_step_short() const {
  // The last tile finishes late, so its index also tells the step's size in a later epoch.
  return shared_shards_ && !schedule_.tiles.empty() && schedule_.slice.is_whole_step() &&
         schedule_.tiles.back().task.tile_index < kMaxShortStepTaskCount * schedule_.grid_row.get_row_group().size();
}

// A holder that builds most of its blocks reads ahead by whole tasks. The results of a task's parts stay charged until
// the last one is merged, so the window must have room for them.
bool TileTasks::should_split_tasks() const {
  const size_t own_shard_count = schedule_.resources.shards.size();
  const auto has_blocks = [this](const CountingTask& task) { return task.is_shared && !lacks_blocks(task); };
  const auto stores_blocks = [](const ScheduledTile& tile) { return tile.layout.stores_blocks; };
  return is_step_short() && std::ranges::none_of(schedule_.tiles, stores_blocks) &&
         2 * static_cast<size_t>(std::ranges::count_if(queue_, has_blocks)) >= queue_.size() &&
         2 * get_shards().size() * max_result_bytes_ <= own_shard_count * schedule_.get_window_bytes();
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
  if ((splits_tasks_ && recent_cost_ == 0) || (shared_shards_ && estimate_running_time() > lookahead)) return false;
  return running_positions_.size() < kRunningTasksPerThread * thread_count ||
         running_shard_count_ < kRunningShardsPerThread * thread_count;
}

uint64_t TileTasks::estimate_result_size(size_t position) const {
  return schedule_.tiles.at(position).layout.partial_bytes;
}

// All charged tasks precede the queued ones, so the lowest unfinished tile can always start. A task's later parts
// must not wait for the credit of its first.
bool TileTasks::is_window_full() const {
  return !queue_.empty() && has_charge() && !defers_ordering_ && queue_[0].position != split_position_ &&
         charged_bytes_ + estimate_result_size(queue_[0].position) > schedule_.get_window_bytes();
}

size_t TileTasks::count_stealing_credits() const {
  const uint64_t limit = schedule_.get_stealing_window_bytes();
  const uint64_t credit_count = (limit - std::min(limit, charged_bytes_)) / max_result_bytes_;
  return has_charge() ? credit_count : std::max<uint64_t>(1, credit_count);
}

bool TileTasks::needs_ordering(const CountingTask& task) const {
  return defers_ordering_ && is_stealable(task) && lacks_blocks(task) &&
         !task.rows.compute_difference(schedule_.resources.ordered_rows).empty();
}

bool TileTasks::is_deferred(const CountingTask& task) const {
  return needs_ordering(task) && task.rows.compute_intersection(schedule_.resources.ordered_rows).empty();
}

void TileTasks::start_queued_tasks() {
  const Seconds lookahead = schedule_.links.get_timeouts().get_min_stealable_backlog();
  while (!queue_.empty() && has_free_capacity(lookahead) && !is_window_full()) {
    auto task = std::ranges::find_if_not(queue_, std::bind_front(&TileTasks::is_deferred, this));
    // Ordering is slow, so it does not start ahead of the threads.
    if (task == queue_.end() && running_positions_.size() >= schedule_.resources.thread_count) return;
    if (task == queue_.end()) task = queue_.begin();
    // The planned reads follow the order of the tiles and shards, so the member runs other parts as a thief does.
    const bool is_out_of_order = is_deferred(*task) || task->position < first_planned_position_;
    const CountingTask part = select_first_part(*task);
    first_planned_position_ = std::max(first_planned_position_, part.position + (needs_ordering(*task) ? 1 : 0));
    if (part.rows != task->rows) split_position_ = part.position;
    start_task(part, get_shards(), is_out_of_order);
    remove_tasks({&part, 1});
  }
}

// A part has at least as many shards as the member's own, which come first. So a step's first task has those.
CountingTask TileTasks::select_first_part(const CountingTask& task) const {
  if (!splits_tasks_ || !task.is_shared || !is_stealable(task)) return task;
  if (needs_ordering(task) && !is_deferred(task))
    return {task.position, task.rows.compute_intersection(schedule_.resources.ordered_rows), task.is_shared};
  const double part_count = is_deferred(task) ? HUGE_VAL : std::ceil(estimate_part_count(task));
  if (part_count <= 1) return task;
  const std::vector<RowRange> shards = select_shards(get_shards(), task.rows);
  const auto shard_count = static_cast<size_t>(std::ceil(static_cast<double>(shards.size()) / part_count));
  CountingTask part{task.position, {}, task.is_shared};
  for (const RowRange shard : shards | std::views::take(std::max(shard_count, schedule_.resources.shards.size())))
    part.rows.insert(shard);
  return part;
}

double TileTasks::estimate_part_count(const CountingTask& task) const {
  if (recent_cost_ == 0) {
    return static_cast<double>(task.rows.size()) /
           (kFirstPartShare * static_cast<double>(schedule_.grid_row.get_row_group_input().size()));
  }
  return estimate_own_cost(task) * estimate_row_duration() / schedule_.links.get_timeouts().get_min_stealable_backlog();
}

void TileTasks::start_stolen_task(const CountingTask& task, std::span<const RowRange> shards) {
  start_task(task, shards, /*is_stolen=*/true);
}

void TileTasks::start_task(const CountingTask& task, std::span<const RowRange> shards, bool is_stolen) {
  ComputeTile action{schedule_.token, schedule_.tiles.at(task.position).task, select_shards(shards, task.rows),
                     is_stolen};
  // The tiles in between start on the other threads.
  if (!is_stolen && task.position != split_position_) {
    const auto queued = std::ranges::lower_bound(queue_, task.position, {}, &CountingTask::position);
    if (const ptrdiff_t distance = schedule_.resources.thread_count; distance < queue_.end() - queued)
      action.task.next_tile_index = schedule_.tiles[queued[distance].position].task.tile_index;
  }
  if (lacks_blocks(task)) record_ordered_rows(schedule_, task.rows);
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
