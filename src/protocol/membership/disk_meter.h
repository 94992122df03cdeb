#pragma once

#include <deque>
#include <optional>

#include "protocol/core/timeouts.h"
#include "protocol/core/wire.h"

namespace exactsplit {

// Measures for how long one worker's tasks wait for blocks on its disk (journal/slow-disks.md). A member
// that a plan marks slow reads few blocks, and would appear fast again. So its disk_share stays low, also in later
// jobs, until a probe finds the disk faster. Reads no clock. Not thread-safe.
class DiskMeter {
 public:
  // The times of a task on one thread.
  struct Task {
    Seconds busy_seconds = 0;  // As for SpeedMeter::record_task.
    Seconds wait_seconds = 0;  // For reads that a later pass or job would repeat.
    double read_bytes = 0;
  };

  explicit DiskMeter(uint32_t thread_count) : thread_count_(thread_count) {}

  void record_task(const Task& task, Seconds now);
  // A plan has marked the worker slow. Has no effect unless the disk is the cause.
  void record_demotion(Seconds now);

  // Returns whether the caller must measure the disk's read rate, and pass it to finish_probe.
  [[nodiscard]] bool try_start_probe(Seconds now);
  void finish_probe(double bytes_per_second, Seconds now);

  void write_disk_shares(Seconds now, wire::Speed& speed) const;

 private:
  struct Sample {
    double busy_share = 1;
    double bytes_per_second = 0;
    Seconds end_time = 0;
  };

  // Returns the greatest busy_share and the lowest rate of the last few samples, or nothing if there are too few.
  [[nodiscard]] std::optional<Sample> summarize_latest_samples() const;
  [[nodiscard]] bool is_demoted(Seconds now) const;

  uint32_t thread_count_;
  Task totals_;                     // Of the current sample.
  std::deque<Sample> samples_;      // The latest is last.
  std::optional<Sample> demotion_;  // Its end_time is that of the demotion.
  Seconds next_probe_time_ = 0;     // Infinite while a probe runs.
};

}  // namespace exactsplit
