#include "protocol/placement/holder_selection.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "protocol/placement/column_assignment.h"
#include "protocol/placement/grid_shape.h"

namespace exactsplit {
namespace {

constexpr double kBlockBytesPerCell = 1.4;
// Second copies leave this part of a worker's room to new files and other inputs.
constexpr double kSpareRoomFraction = 0.05;
// Speeds within this factor of the median count as equal, because they change as much within a job.
constexpr double kSpeedNoise = 1.25;
constexpr double kMaxSpeedRatio = 3;

double compute_median(std::vector<double> values) {
  std::erase(values, 0);
  if (values.empty()) return 0;
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

// Returns the speed of a thread in each slot, relative to the median. It is 1 if it is unknown.
std::vector<double> list_relative_speeds(const Grid& grid) {
  std::vector<double> speeds;
  speeds.reserve(grid.slots.size());
  for (const PlanCandidate* member : grid.slots)
    speeds.push_back(member != nullptr ? member->reply.speed().average() : 0);
  const double median = compute_median(speeds);
  for (double& speed : speeds) {
    speed = speed == 0 ? 1 : std::clamp(speed / median, 1 / kMaxSpeedRatio, kMaxSpeedRatio);
    if (speed > 1 / kSpeedNoise && speed < kSpeedNoise) speed = 1;
  }
  return speeds;
}

RangeSet list_rows(const wire::Plan& plan, Range slots) {
  RangeSet rows;
  for (uint64_t slot = slots.begin; slot < slots.end; ++slot) {
    for (const wire::Range& range : plan.slots(static_cast<int>(slot)).rows()) rows.insert(decode_range(range));
  }
  return rows;
}

// Holders get the blocks of local files from their members. If that has failed although no member is lost, it may fail
// again, and so all members read only what they can for the rest of the job. A member's failure on its own rows, or its
// delay, is no such failure.
bool can_move_blocks(const PlanRequest& request, const Grid& grid) {
  if (!request.job.has_local_input()) return false;
  const Plan* previous = request.previous.get();
  if (previous == nullptr) return true;
  if (previous->get_content().has_failed_transfer()) return false;
  size_t survivor_count = 0;
  bool has_failed_task = false;
  const auto is_transfer_failure = [](const wire::Failure& failure) {
    return failure.description().starts_with(kTransferFailurePrefix);
  };
  for (const PlanCandidate* member : grid.slots) {
    if (member == nullptr || !previous->find_slot(member->identity.incarnation)) continue;
    ++survivor_count;
    has_failed_task |= std::ranges::any_of(member->reply.failures(), is_transfer_failure);
  }
  return !has_failed_task || survivor_count < previous->get_member_count();
}

// A holder fetches the blocks of new rows once if it has room for them, and otherwise in each step.
bool can_complete_blocks(const wire::JobSummary& job, const PlanCandidate& member, const RangeSet& rows,
                         double room_columns) {
  constexpr uint64_t kRowsPerMissingRow = 20;
  const wire::BlockSummary& blocks = member.reply.blocks();
  if (kRowsPerMissingRow * rows.compute_difference(decode_range_set(blocks.rows())).size() <= rows.size()) return true;
  const ColumnGroupSet groups = decode_column_groups(blocks.column_groups());
  for (size_t group = 0; group < job.column_groups().size(); ++group)
    room_columns -= groups[group] ? static_cast<uint8_t>(job.column_groups()[group]) : 0;
  return room_columns >= 0;
}

ColumnGroupSet find_previous_groups(const PlanRequest& request, const Grid& grid, const PlanCandidate& member) {
  ColumnGroupSet groups;
  const std::optional<Slot> slot =
      grid.keeps_slots ? request.previous->find_slot(member.identity.incarnation) : std::nullopt;
  for (uint32_t group = 0; slot && group < request.job.column_groups().size(); ++group) {
    groups[group] = request.previous->get_row_groups().find_holder(*slot, group) == slot;
  }
  return groups;
}

}  // namespace

void write_row_groups(const PlanRequest& request, const Grid& grid, wire::Plan& plan) {
  const bool moves_blocks = can_move_blocks(request, grid);
  plan.set_has_failed_transfer(request.job.has_local_input() && !moves_blocks);
  const std::vector<double> speeds = list_relative_speeds(grid);
  for (Slot first_slot = 0; first_slot < grid.slots.size(); first_slot += grid.width) {
    const RangeSet rows = list_rows(plan, {first_slot, first_slot + grid.width});
    std::vector<ColumnHolder> holders(grid.width);
    int64_t holder_majority = 0;
    for (Slot slot = first_slot; slot < first_slot + grid.width; ++slot) {
      const PlanCandidate* candidate = grid.slots[slot];
      const wire::Member& member = plan.slots(static_cast<int>(slot));
      if (candidate == nullptr) continue;
      // In a preparation, a slow member that keeps its rows needs as long for those as for its column groups. A search
      // leaves them to their second holders, or else counts them by rows.
      const bool keeps_rows = 2 * grid.width * list_rows(plan, {slot, slot + 1}).size() >= rows.size();
      if (member.is_slow() && !(moves_blocks && request.job.moves_blocks() && keeps_rows)) continue;
      const bool reads_rows = rows.compute_difference(decode_range_set(candidate->reply.readable_rows())).empty();
      const bool is_holder = moves_blocks || reads_rows;
      holder_majority += is_holder ? 1 : -1;
      if (!is_holder) continue;
      const double room_bytes =
          request.job.keeps_blocks() ? static_cast<double>(candidate->reply.blocks().capacity_bytes()) : 0;
      const double room_columns = room_bytes / kBlockBytesPerCell / static_cast<double>(1 + rows.size());
      const bool takes_cold_groups = reads_rows || may_fetch_blocks(request.job);
      const bool uses_blocks = takes_cold_groups || can_complete_blocks(request.job, *candidate, rows, room_columns);
      holders[slot - first_slot] = {
          .speed = member.weight() * speeds[slot],
          .previous_groups = find_previous_groups(request, grid, *candidate),
          .stored_groups = uses_blocks ? find_reported_column_groups(*candidate, rows) : ColumnGroupSet(),
          .max_column_count = (1 - kSpareRoomFraction) * room_columns,
          .max_stored_column_count = reads_rows ? HUGE_VAL : room_columns,
          .takes_cold_groups = !member.is_slow() && takes_cold_groups,
          .keeps_warm_groups =
              reads_rows ? is_bound_by_requests(request.job) : request.previous != nullptr || member.is_slow()};
    }
    wire::RowGroup& row_group = *plan.add_row_groups();
    if (holder_majority > 0 && !request.has_crashed_reader) {
      row_group = assign_column_groups(request.job.column_groups(), holders, plan.row_groups(0).holders(),
                                       /*deals_runs=*/request.job.request_seconds() > 0);
    }
  }
}

// A later plan keeps the choice, because a new owner lacks the histograms that the last one has retained.
void select_merging_members(const PlanRequest& request, const Grid& grid, wire::Plan& plan) {
  const std::vector<double> speeds = list_relative_speeds(grid);
  std::vector<double> durations(grid.slots.size());
  size_t member_count = 0;
  for (Slot slot = 0; slot < grid.slots.size(); ++slot) {
    const wire::Member& member = plan.slots(static_cast<int>(slot));
    if (grid.slots[slot] == nullptr || member.is_slow()) continue;
    ++member_count;
    durations[slot] = static_cast<double>(list_rows(plan, {slot, slot + 1}).size()) / member.weight() / speeds[slot];
  }
  const double max_duration = kSpeedNoise * compute_median(durations);
  std::vector<Slot> slots;
  for (Slot slot = 0; slot < grid.slots.size(); ++slot) {
    if (durations[slot] == 0) continue;
    const auto previous_slot =
        request.previous ? request.previous->find_slot(grid.slots[slot]->identity.incarnation) : std::nullopt;
    if (previous_slot ? request.previous->get_member(*previous_slot).skips_merging()
                      : speeds[slot] < 1 && durations[slot] > max_duration) {
      slots.push_back(slot);
    }
  }
  std::ranges::stable_sort(slots, std::greater(), [&](Slot slot) { return durations[slot]; });
  for (const Slot slot : slots | std::views::take(member_count / 4)) {
    plan.mutable_slots(static_cast<int>(slot))->set_skips_merging(true);
  }
}

}  // namespace exactsplit
