#include "protocol/reduction/row_slice.h"

#include <algorithm>
#include <map>

#include "protocol/reduction/step_lookup.h"
#include "protocol/reduction/step_schedule.h"

namespace exactsplit {
namespace {

// The tiles of a step with at most this many may each read other rows, so a slice has all of them if they fit.
constexpr size_t kSmallStepTileCount = 32;
constexpr uint32_t kMinSmallStepStalledEpochCount = 2;
// A larger step first tries streaming, and its members may be loading blocks, which they keep.
constexpr uint32_t kMinLargeStepStalledEpochCount = 8;
constexpr uint64_t kFirstSlicesPerShard = 32;
// In the history, in the tile's merge, and in the messages and the checkpoint that are being encoded and sent.
constexpr uint64_t kSavedSumCopyCount = 6;

// Both limit the tiles that have saved sums at once. The first tile may exceed the size.
uint64_t get_max_slice_bytes(const Plan& plan) { return get_window_bytes(plan) / 2; }

size_t get_max_slice_tile_count(const Plan& plan) {
  const size_t row_group_thread_count =
      size_t{plan.get_row_groups().get_width()} * plan.get_content().initial_capacity().thread_count();
  return std::max(kSmallStepTileCount, row_group_thread_count);
}

// Returns how many of the first `tasks` are within those limits.
size_t count_sliced_tasks(const Plan& plan, const StepLayout& layout, const std::vector<TileTask>& tasks) {
  const size_t max_count = std::min(tasks.size(), get_max_slice_tile_count(plan));
  uint64_t size_bytes = 0;
  for (size_t index = 0; index < max_count; ++index) {
    size_bytes += layout.tiles[tasks[index].tile_index].partial_bytes;
    if (index != 0 && size_bytes > get_max_slice_bytes(plan)) return index;
  }
  return max_count;
}

}  // namespace

RowSlice::RowSlice(const Plan& plan, const StepLayout& layout, const wire::Start& start)
    : max_member_row_count_(start.slice_row_count()),
      tasks_(list_unfinished_tasks(layout, start)),
      unfinished_tile_count_(tasks_.size()) {
  if (is_whole_step() || tasks_.empty()) return;
  tasks_.resize(count_sliced_tasks(plan, layout, tasks_));
  std::map<uint32_t, RangeSet> saved_rows;  // By tile_index.
  for (const wire::SavedSum& sum : start.saved_sums()) saved_rows[sum.tile_index()] = decode_range_set(sum.rows());
  std::vector<const RangeSet*> row_sets;
  row_sets.reserve(tasks_.size());
  for (const TileTask& task : tasks_) row_sets.push_back(&saved_rows[task.tile_index]);
  std::ranges::stable_sort(row_sets, {}, &RangeSet::size);
  // A member has one list of shards for all tasks of a round, so their saved rows must be equal. Tiles that lag first
  // count the rows of the next ones, unless the leading tile finishes sooner. Then all holders have tasks again.
  const uint64_t row_count = plan.get_content().job().row_count();
  const uint64_t max_saved_count = row_sets.back()->size();
  const auto lagging = std::ranges::find_if(
      row_sets, [&](const RangeSet* rows) { return max_saved_count - rows->size() <= row_count - max_saved_count; });
  saved_rows_ = **lagging;
  const auto next = std::find_if(lagging, row_sets.end(), [&](const RangeSet* rows) { return *rows != saved_rows_; });
  candidate_rows_ = (next == row_sets.end() ? RangeSet({0, row_count}) : **next).compute_difference(saved_rows_);
  std::erase_if(tasks_, [&](const TileTask& task) { return saved_rows[task.tile_index] != saved_rows_; });
}

// Blocks and cached state serve only whole shards, so a slice cuts a shard only if it is smaller.
RangeSet RowSlice::select_rows(const Plan& plan, Slot slot) const {
  RangeSet rows;
  if (is_whole_step()) {
    for (const RowRange range : plan.list_rows(slot)) rows.insert(range);
    return rows;
  }
  uint64_t remaining_count = max_member_row_count_;
  const std::vector<RowRange> shards = plan.list_shards(slot, plan.get_content().initial_capacity().shard_rows());
  for (const RowRange part : intersect_shards(shards, candidate_rows_)) {
    if (part.size() > remaining_count) {
      if (part.size() > max_member_row_count_) rows.insert(RowRange{part.begin, part.begin + remaining_count});
      break;
    }
    rows.insert(part);
    remaining_count -= part.size();
  }
  return rows;
}

std::vector<RowRange> intersect_shards(std::span<const RowRange> shards, const RangeSet& rows) {
  std::vector<RowRange> parts;
  for (const RowRange shard : shards) {
    const RangeSet intersection = rows.compute_intersection(RangeSet(shard));
    std::ranges::copy(intersection.get_ranges(), std::back_inserter(parts));
  }
  return parts;
}

// A suspension takes an epoch of its own.
bool may_count_slices(const Plan& plan) { return plan.get_epoch() > kMinSmallStepStalledEpochCount; }

bool is_step_stalled(const Plan& plan, const StepLayout& layout) {
  return plan.get_content().churn().stalled_epoch_count() >=
         (layout.tiles.size() <= kSmallStepTileCount ? kMinSmallStepStalledEpochCount : kMinLargeStepStalledEpochCount);
}

uint64_t compute_first_slice_row_count(const Plan& plan) {
  const wire::Plan& content = plan.get_content();
  const uint64_t member_row_count = content.job().row_count() / plan.get_member_count();
  return 1 + std::min(member_row_count, content.initial_capacity().shard_rows()) / kFirstSlicesPerShard;
}

// The running slice is then about a third of the epoch's work at most, and the number of rounds is logarithmic.
uint64_t compute_next_slice_row_count(uint64_t row_count) { return row_count + row_count / 2 + 1; }

uint64_t estimate_slice_memory(const Plan& plan, const StepLayout& layout) {
  uint64_t tile_bytes = 0;
  for (const TileLayout& tile : layout.tiles) tile_bytes = std::max(tile_bytes, tile.partial_bytes);
  const uint64_t tile_count = std::min(layout.tiles.size(), get_max_slice_tile_count(plan));
  const uint64_t slice_bytes = std::min(tile_count * tile_bytes, std::max(tile_bytes, get_max_slice_bytes(plan)));
  // A small slice leaves enough of its member's own window unused.
  return (kSavedSumCopyCount + 2) * slice_bytes <= get_window_bytes(plan) ? 0 : kSavedSumCopyCount * slice_bytes;
}

}  // namespace exactsplit
