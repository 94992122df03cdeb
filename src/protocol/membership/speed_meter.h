#pragma once

#include <array>

#include "protocol/core/timeouts.h"
#include "protocol/core/wire.h"

namespace exactsplit {

// Measures how fast one worker computes, whatever its tasks are: the share of their time for which they get a
// processor, multiplied by that processor's speed. So a cold cache or uneven work is no sign of a slow worker, and the
// evidence outlasts steps, epochs and jobs. Reads no clock. Not thread-safe.
class SpeedMeter {
 public:
  // `busy_seconds` excludes the waits for input and for other jobs.
  void record_task(Seconds busy_seconds, Seconds cpu_seconds);
  [[nodiscard]] bool is_sample_due(Seconds now) const;
  // Ends the current sample. `process_cpu_seconds` is cumulative. All workers use one unit for `processor_speed`.
  void finish_sample(Seconds now, Seconds process_cpu_seconds, double processor_speed);

  [[nodiscard]] wire::Speed get_speed(Seconds now) const;

 private:
  // Three samples take about as long as an epoch costs. A single pause lowers at most two of them.
  static constexpr size_t kSampleCount = 3;
  static constexpr Seconds kMinSampleSeconds = 0.3;
  static constexpr Seconds kAverageDecayTime = 60;
  static constexpr Seconds kMinAverageSeconds = 2;

  struct Sample {
    double speed = 0;
    Seconds end_time = 0;
    double processor_speed = 0;
  };

  std::array<Sample, kSampleCount> samples_;  // The latest is last.
  // Exponentially decaying sums over the samples.
  Seconds sampled_seconds_ = 0;
  double sampled_work_ = 0;
  Seconds busy_seconds_ = 0;
  Seconds task_cpu_seconds_ = 0;
  Seconds process_cpu_seconds_ = 0;
};

}  // namespace exactsplit
