#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/membership/plan.h"
#include "protocol/timeouts.h"

namespace exactsplit {

// Compares the time for which one member is busy with its median peer's, over the same tiles of one epoch. Busy time
// includes merging and excludes the tasks that others have stolen, so it shows the delay that stealing leaves.
// Not thread-safe.
class PaceMonitor {
 public:
  // `plan` must outlive the monitor.
  PaceMonitor(const Plan& plan, Slot slot, uint32_t thread_count, Timeouts timeouts);

  // Call it when the reduction of a step starts.
  void begin_step(const StepLayout& layout, size_t peer_count);
  // Counts time in which this member runs no task and yet cannot keep up.
  void add_busy_time(Seconds seconds) { added_seconds_ += seconds; }
  // Notes that other jobs of this process, rather than a fault, may have slowed the current tasks.
  void record_competing_jobs() { latest_sample_.has_competing_jobs = true; }
  // Notes that this member has computed its part of the step's first `tile_count` tiles, and just counted `row_count`
  // rows for one of them.
  void record_progress(uint64_t tile_count, uint64_t row_count = 0);
  void record_peer_pace(Slot peer, const wire::Pace& pace);
  // Compares the tiles that most peers have reported, and returns the pace for a heartbeat. `task_seconds` is the sum
  // over the epoch.
  wire::Pace compare_paces(Seconds task_seconds);

  // Returns the lag, as a fraction of the one that justifies a new plan.
  [[nodiscard]] double get_relative_lag() const { return lag_ / timeouts_.get_tolerated_lag(plan_.get_member_count()); }
  // True if the plan marks this member as slow, and it has kept up for long enough to pay for an epoch.
  [[nodiscard]] bool has_recovered() const;

 private:
  struct Sample {
    uint64_t tile_count = 0;
    Seconds busy_seconds = 0;
    double counted_rows = 0;
    bool is_comparable = true;         // For the tiles since the previous sample.
    bool has_competing_jobs = false;   // The same.
    bool has_stateless_tiles = false;  // The same.
  };

  // Returns the median time and rows of the peers that counted any of the tiles between two samples, or nothing if too
  // few peers have reported them.
  std::optional<Sample> compute_peer_difference(const Sample& begin, const Sample& end);

  const Plan& plan_;
  Slot slot_;
  uint32_t thread_count_;
  Timeouts timeouts_;
  bool is_comparable_step_ = true;
  Range step_tiles_;              // In one numbering of the tiles of all steps of the epoch.
  uint64_t stateless_begin_ = 0;  // The step's first stateless tile in that numbering, or else its end.
  Seconds added_seconds_ = 0;
  Sample latest_sample_;
  std::deque<Sample> own_samples_{{}};  // The first one has been compared.
  std::map<Slot, std::deque<Sample>> peer_samples_;
  Seconds lag_ = 0;      // A cumulative sum of the time beyond the tolerated ratio, which never falls below 0.
  Seconds surplus_ = 0;  // The same for the time by which a slow member is faster than a healthy one needs to be.
};

}  // namespace exactsplit
