#include "protocol/membership/pace_monitor.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace exactsplit {
namespace {

// Of a member's time to its peers'. Healthy machines differ by 2x, which stealing evens out once thieves are idle.
constexpr double kToleratedRatioPerShare = 3;
// The same for a member that others have relieved of much of its counting.
constexpr double kMinToleratedRatio = 1.5;
// One long task is no evidence of a member's rate.
constexpr double kMaxRelativeLagPerSample = 0.7;
// The part of a tile's time that does not shrink with a member's rows.
constexpr double kFixedCostFraction = 0.1;

double compute_median(std::vector<double> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

PaceMonitor::PaceMonitor(const Plan& plan, Slot slot, uint32_t thread_count, Timeouts timeouts)
    : plan_(plan), slot_(slot), thread_count_(thread_count), timeouts_(timeouts) {}

void PaceMonitor::begin_step(const StepLayout& layout, size_t peer_count) {
  step_tiles_ = {step_tiles_.end, step_tiles_.end + layout.tiles.size()};
  stateless_begin_ =
      layout.stateless_tiles.empty() ? step_tiles_.end : step_tiles_.begin + layout.stateless_tiles.begin;
  std::set<Slot> owners;
  for (const TileLayout& tile : layout.tiles) owners.insert(plan_.get_topology().find_owner(tile.group_index));
  // One of a few owners has more work than its median peer.
  is_comparable_step_ = !owners.contains(slot_) || 2 * owners.size() > peer_count + 1;
}

void PaceMonitor::record_progress(uint64_t tile_count, uint64_t row_count) {
  latest_sample_.tile_count = std::max(latest_sample_.tile_count, step_tiles_.begin + tile_count);
  latest_sample_.counted_rows += static_cast<double>(row_count) / thread_count_;
  latest_sample_.is_comparable &= is_comparable_step_;
  latest_sample_.has_stateless_tiles |= latest_sample_.tile_count > stateless_begin_;
}

void PaceMonitor::record_peer_pace(Slot peer, const wire::Pace& pace) {
  if (plan_.get_member(peer).is_slow()) return;
  std::deque<Sample>& samples = peer_samples_.try_emplace(peer, 1).first->second;
  if (pace.tile_count() > samples.back().tile_count)
    samples.push_back({pace.tile_count(), pace.busy_seconds(), pace.counted_rows()});
}

std::optional<PaceMonitor::Sample> PaceMonitor::compute_peer_difference(const Sample& begin, const Sample& end) {
  std::vector<double> seconds;
  std::vector<double> rows;
  size_t reported_count = 0;
  for (auto& [peer, samples] : peer_samples_) {
    while (samples.size() > 1 && samples[1].tile_count <= begin.tile_count) samples.pop_front();
    if (samples.back().tile_count < end.tile_count) continue;
    const auto interpolate = [&samples](double Sample::* value, uint64_t tile_count) {
      const auto next =
          std::ranges::lower_bound(samples.begin() + 1, samples.end(), tile_count, {}, &Sample::tile_count);
      const Sample& previous = *std::prev(next);
      return std::lerp(previous.*value, (*next).*value,
                       static_cast<double>(tile_count - previous.tile_count) /
                           static_cast<double>(next->tile_count - previous.tile_count));
    };
    ++reported_count;
    const auto subtract = [&](double Sample::* value) {
      return interpolate(value, end.tile_count) - interpolate(value, begin.tile_count);
    };
    if (subtract(&Sample::counted_rows) <= 0) continue;
    seconds.push_back(subtract(&Sample::busy_seconds));
    rows.push_back(subtract(&Sample::counted_rows));
  }
  if (2 * reported_count <= peer_samples_.size()) return std::nullopt;
  if (rows.empty()) return Sample{};
  return Sample{.busy_seconds = compute_median(std::move(seconds)), .counted_rows = compute_median(std::move(rows))};
}

wire::Pace PaceMonitor::compare_paces(Seconds task_seconds) {
  latest_sample_.busy_seconds = task_seconds + added_seconds_;
  if (latest_sample_.tile_count > own_samples_.back().tile_count) {
    own_samples_.push_back(latest_sample_);
    latest_sample_.is_comparable = true;
    latest_sample_.has_competing_jobs = false;
    latest_sample_.has_stateless_tiles = false;
  }
  const Seconds max_increment = timeouts_.get_tolerated_lag(plan_.get_member_count()) * kMaxRelativeLagPerSample;
  const bool has_full_share =
      2 * plan_.count_rows(slot_) * plan_.get_member_count() > plan_.get_content().job().row_count();
  for (; own_samples_.size() > 1; own_samples_.pop_front()) {
    const Sample& begin = own_samples_[0];
    const Sample& end = own_samples_[1];
    const std::optional<Sample> peer = compute_peer_difference(begin, end);
    if (!peer) break;
    if (!end.is_comparable || peer->counted_rows <= 0) continue;
    const Seconds own_seconds = end.busy_seconds - begin.busy_seconds;
    const double share = (end.counted_rows - begin.counted_rows) / peer->counted_rows;
    const Seconds excess = own_seconds - kToleratedRatioPerShare * share * peer->busy_seconds;
    // A member that others have relieved has not shown that it is fast. If even the rest keeps it busy, it would delay
    // the end of the step, where it exchanges shard state. Beside stateless tiles, that work keeps every member busy.
    const double tolerated_ratio =
        has_full_share && !end.has_stateless_tiles
            ? std::min(kMinToleratedRatio, kToleratedRatioPerShare * (share + kFixedCostFraction))
            : kMinToleratedRatio;
    const Seconds delay = std::max(0.0, own_seconds - tolerated_ratio * peer->busy_seconds);
    lag_ = std::max(0.0, lag_ + std::min({excess, delay, end.has_competing_jobs ? 0 : max_increment}));
    const double recovered_ratio = kMinToleratedRatio * (share + kFixedCostFraction);
    surplus_ = std::max(0.0, surplus_ + peer->busy_seconds - own_seconds / recovered_ratio);
  }
  wire::Pace pace;
  pace.set_tile_count(latest_sample_.tile_count);
  pace.set_busy_seconds(latest_sample_.busy_seconds);
  pace.set_counted_rows(latest_sample_.counted_rows);
  return pace;
}

bool PaceMonitor::has_recovered() const {
  const size_t member_count = plan_.get_member_count();
  const Seconds min_surplus = std::max(timeouts_.get_tolerated_lag(member_count),
                                       timeouts_.get_epoch_cost(member_count) * static_cast<double>(member_count));
  const wire::Member& member = plan_.get_member(slot_);
  return member.is_slow() && surplus_ >= std::ldexp(min_surplus, static_cast<int>(member.demotion_count()) - 1);
}

}  // namespace exactsplit
