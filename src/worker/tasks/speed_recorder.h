#pragma once

#include <functional>
#include <mutex>

#include "common/io_thread_pool.h"
#include "common/stopwatch.h"
#include "protocol/membership/disk_meter.h"
#include "protocol/membership/speed_meter.h"

namespace exactsplit {

// Returns the CPU time that the calling thread has used.
Seconds get_thread_cpu_seconds();

// Keeps the calling thread busy for a few scheduler time slices.
void run_speed_probe();

// The worker's SpeedMeter and DiskMeter, with their clocks and probes. Thread-safe.
class SpeedRecorder {
 public:
  // `measure_read_rate` returns the disk's bytes per second. It may block, and must not throw.
  SpeedRecorder(uint32_t thread_count, std::function<double()> measure_read_rate)
      : measure_read_rate_(std::move(measure_read_rate)), disk_meter_(thread_count) {}

  // Call it on the thread that ran the task. See SpeedMeter::record_task.
  void record_task(const DiskMeter::Task& task, Seconds cpu_seconds);
  // See DiskMeter::record_demotion.
  void record_demotion();
  // Also starts a probe of the disk in the background, if one is due.
  [[nodiscard]] wire::Speed get_speed();

 private:
  void probe_disk();

  const std::function<double()> measure_read_rate_;
  std::mutex mutex_;
  Stopwatch stopwatch_;
  SpeedMeter meter_;
  DiskMeter disk_meter_;
  IoThreadPool probe_thread_{1};
};

}  // namespace exactsplit
