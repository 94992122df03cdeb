#include "protocol/membership/disk_meter.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "protocol/membership/speed_comparison.h"

namespace exactsplit {
namespace {

// Of each thread's task time. One task fills at most its thread's part of a sample, so one stall lowers at most two.
constexpr Seconds kSampleSeconds = 1;
// These samples take about as long as the other members need to build a demoted member's blocks.
constexpr size_t kSampleCount = 4;
// A worker is evidently slow only for this long after a sample.
constexpr Seconds kMaxEvidenceAge = 3;
constexpr Seconds kMaxPlanningTime = 30;
// Peers compare themselves with a worker's lowest sample of this period. Where all disks are slow, the members begin
// and end their waits at different times, and some wait only once they have a demoted member's blocks.
constexpr Seconds kSampleLifetime = 300;
// Of the time of a task that reads nothing from the disk. So a disk that is slow while it is read makes its worker slow
// once the waits lengthen all tasks by 3/8, which is about what a demotion costs.
constexpr double kMemoryTaskWeight = 1.0 / 8;
// A demotion ends although the disk is as slow as before, because the blocks may now fit in memory.
constexpr Seconds kDemotionLifetime = 600;
// Keeps noise in the peers' samples from ending a demotion.
constexpr double kDemotionHysteresis = 2;
constexpr Seconds kProbeInterval = 5;
// Of a probe's rate over that of the slow samples, which includes the tasks' own time.
constexpr double kMinRecoveryFactor = 3;

}  // namespace

void DiskMeter::record_task(const Task& task, Seconds now) {
  const double weight = task.read_bytes == 0 ? kMemoryTaskWeight : 1;
  const double scale = weight * kSampleSeconds / std::max(kSampleSeconds, task.busy_seconds + task.wait_seconds);
  totals_.busy_seconds += scale * task.busy_seconds;
  totals_.wait_seconds += scale * task.wait_seconds;
  totals_.read_bytes += scale * task.read_bytes;
  const Seconds seconds = totals_.busy_seconds + totals_.wait_seconds;
  if (seconds < kSampleSeconds * thread_count_) return;
  // A share of 0 would mean that it is unknown.
  constexpr double kMinBusyShare = 1e-3;
  samples_.push_back(
      {std::max(kMinBusyShare, totals_.busy_seconds / seconds), totals_.read_bytes * thread_count_ / seconds, now});
  totals_ = {};
  while (samples_.size() > kSampleCount && samples_.front().end_time + kSampleLifetime < now) samples_.pop_front();
}

std::optional<DiskMeter::Sample> DiskMeter::summarize_latest_samples() const {
  if (samples_.size() < kSampleCount) return std::nullopt;
  const auto latest = samples_ | std::views::drop(samples_.size() - kSampleCount);
  return Sample{std::ranges::max(latest, {}, &Sample::busy_share).busy_share,
                std::ranges::min(latest, {}, &Sample::bytes_per_second).bytes_per_second, samples_.back().end_time};
}

bool DiskMeter::is_demoted(Seconds now) const { return demotion_ && now < demotion_->end_time + kDemotionLifetime; }

void DiskMeter::record_demotion(Seconds now) {
  const std::optional<Sample> latest = summarize_latest_samples();
  if (!latest || latest->busy_share >= compute_min_speed({1}) || latest->end_time + kMaxPlanningTime < now) return;
  demotion_ = {latest->busy_share, latest->bytes_per_second, now};
}

bool DiskMeter::try_start_probe(Seconds now) {
  if (!is_demoted(now) || now < next_probe_time_) return false;
  next_probe_time_ = HUGE_VAL;
  return true;
}

void DiskMeter::finish_probe(double bytes_per_second, Seconds now) {
  next_probe_time_ = now + kProbeInterval;
  if (!demotion_ || bytes_per_second <= kMinRecoveryFactor * demotion_->bytes_per_second) return;
  demotion_.reset();
  samples_.clear();
  totals_ = {};
}

void DiskMeter::write_disk_shares(Seconds now, wire::Speed& speed) const {
  if (is_demoted(now)) {
    speed.set_disk_share(demotion_->busy_share / kDemotionHysteresis);
    speed.set_lowest_disk_share(demotion_->busy_share);
    return;
  }
  double lowest_share = 1;
  for (const Sample& sample : samples_) {
    if (now <= sample.end_time + kSampleLifetime) lowest_share = std::min(lowest_share, sample.busy_share);
  }
  speed.set_lowest_disk_share(lowest_share);
  if (const auto latest = summarize_latest_samples(); latest && now <= latest->end_time + kMaxEvidenceAge)
    speed.set_disk_share(latest->busy_share);
}

}  // namespace exactsplit
