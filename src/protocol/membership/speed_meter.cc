#include "protocol/membership/speed_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace exactsplit {

void SpeedMeter::record_task(Seconds busy_seconds, Seconds cpu_seconds) {
  busy_seconds_ += busy_seconds;
  task_cpu_seconds_ += cpu_seconds;
}

// The first sample is short, because a slow peer needs a reference before this worker has had much work.
bool SpeedMeter::is_sample_due(Seconds now) const {
  const Sample& latest = samples_.back();
  return latest.speed == 0 ? busy_seconds_ > 0 : std::min(busy_seconds_, now - latest.end_time) >= kMinSampleSeconds;
}

void SpeedMeter::finish_sample(Seconds now, Seconds process_cpu_seconds, double processor_speed) {
  // Time that the worker's API, I/O and network threads take from its tasks is work too.
  const Seconds cpu_seconds = std::max(std::exchange(task_cpu_seconds_, 0),
                                       process_cpu_seconds - std::exchange(process_cpu_seconds_, process_cpu_seconds));
  std::shift_left(samples_.begin(), samples_.end(), 1);
  samples_.back() = {processor_speed * std::min(1.0, cpu_seconds / busy_seconds_), now, processor_speed};
  const double decay = std::exp(-busy_seconds_ / kAverageDecayTime);
  sampled_work_ = sampled_work_ * decay + samples_.back().speed * busy_seconds_;
  sampled_seconds_ = sampled_seconds_ * decay + std::exchange(busy_seconds_, 0);
}

wire::Speed SpeedMeter::get_speed(Seconds now) const {
  wire::Speed speed;
  speed.set_latest(samples_.back().speed);
  if (samples_.front().speed != 0) speed.set_recent_peak(std::ranges::max(samples_, {}, &Sample::speed).speed);
  speed.set_processor(std::ranges::max(samples_, {}, &Sample::processor_speed).processor_speed);
  speed.set_age_seconds(now - samples_.back().end_time);
  if (sampled_seconds_ >= kMinAverageSeconds) speed.set_average(sampled_work_ / sampled_seconds_);
  return speed;
}

}  // namespace exactsplit
