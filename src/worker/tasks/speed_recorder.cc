#include "worker/tasks/speed_recorder.h"

#include <sched.h>

#include <algorithm>
#include <ctime>
#include <fstream>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr Seconds kProbeCpuSeconds = 0.05;

Seconds read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// Returns the runs per second of a chain of dependent operations that takes about 10 microseconds.
double measure_processor_speed() {
  const Stopwatch stopwatch;
  volatile uint64_t value = 1;
  for (int index = 0; index < 2048; ++index) value = mix_bits(value + 1);
  return 1 / std::max(1e-9, stopwatch.get_seconds());
}

wire::Speed describe_cores() {
  wire::Speed speed;
  cpu_set_t mask;
  if (sched_getaffinity(0, sizeof(mask), &mask) != 0) return speed;
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  speed.set_core_count(CPU_COUNT(&mask));
  speed.set_core_set_id(compute_checksum(boot_id.append(reinterpret_cast<const char*>(&mask), sizeof(mask))));
  return speed;
}

}  // namespace

Seconds get_thread_cpu_seconds() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

void run_speed_probe() {
  for (const Seconds end_time = get_thread_cpu_seconds() + kProbeCpuSeconds; get_thread_cpu_seconds() < end_time;) {
    measure_processor_speed();
  }
}

void SpeedRecorder::record_task(const DiskMeter::Task& task, Seconds cpu_seconds) {
  const std::lock_guard lock(mutex_);
  const Seconds now = stopwatch_.get_seconds();
  disk_meter_.record_task(task, now);
  meter_.record_task(task.busy_seconds, cpu_seconds);
  if (meter_.is_sample_due(now)) {
    meter_.finish_sample(now, read_clock(CLOCK_PROCESS_CPUTIME_ID), measure_processor_speed());
  }
}

void SpeedRecorder::record_demotion() {
  const std::lock_guard lock(mutex_);
  disk_meter_.record_demotion(stopwatch_.get_seconds());
}

void SpeedRecorder::probe_disk() {
  const double bytes_per_second = measure_read_rate_();
  const std::lock_guard lock(mutex_);
  disk_meter_.finish_probe(bytes_per_second, stopwatch_.get_seconds());
}

wire::Speed SpeedRecorder::get_speed() {
  static const wire::Speed cores = describe_cores();
  const std::lock_guard lock(mutex_);
  const Seconds now = stopwatch_.get_seconds();
  if (disk_meter_.try_start_probe(now) && !probe_thread_.try_submit_task([this] { probe_disk(); }))
    disk_meter_.finish_probe(/*bytes_per_second=*/0, now);
  wire::Speed speed = meter_.get_speed(now);
  disk_meter_.write_disk_shares(now, speed);
  speed.MergeFrom(cores);
  return speed;
}

}  // namespace exactsplit
