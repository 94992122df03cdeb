#pragma once

#include <cmath>
#include <cstdint>

#include "protocol/core/step_layout.h"
#include "protocol/core/timeouts.h"

namespace exactsplit {

// Estimates what a voluntary epoch would cost and save, from one member's view of the running step. Not thread-safe.
class ReplanCostModel {
 public:
  // Call it when a step starts, or restarts in a new epoch, with the fraction of its tiles that are finished.
  void begin_step(const StepLayout& layout, double step_fraction, Seconds now);
  void record_progress(double step_fraction, Seconds now);

  // Returns the job time that a new plan costs if no member has stalled.
  [[nodiscard]] Seconds get_epoch_cost(const Timeouts& timeouts, size_t member_count) const;
  // Returns the age at which an epoch has repaid its cost. A draining member works on until then, so that a rolling
  // restart cannot fill the job with epochs.
  [[nodiscard]] Seconds get_min_epoch_duration(const Timeouts& timeouts, size_t member_count) const;
  // Returns the time for which a member must be slow until that has cost as much as an epoch.
  [[nodiscard]] Seconds get_min_lag_duration(const Timeouts& timeouts, size_t member_count) const;

  // A change of the members that has been possible for `waiting_time`.
  struct Change {
    double saved_fraction = 0;  // Of the job's time.
    Seconds waiting_time = 0;
    uint32_t backoff_exponent = 0;  // Each doubles the required waiting_time.
  };

  // True if the time that `change` would have saved so far, and the time that it can still save, both exceed the cost
  // of its epoch. The first loses at most twice as much as the best choice, however wrong the second estimate is.
  [[nodiscard]] bool is_worthwhile(Change change, const Timeouts& timeouts, size_t member_count) const;

 private:
  Seconds holder_setup_seconds_ = 0;
  double progress_begin_ = 0;
  double progress_end_ = 0;
  double initial_step_fraction_ = 0;
  Seconds start_time_ = 0;
  double step_fraction_ = 0;
  Seconds progress_time_ = 0;                // When step_fraction_ last changed.
  Seconds seconds_per_progress_ = INFINITY;  // In the latest step that has made any.
  Seconds remaining_seconds_ = INFINITY;
};

}  // namespace exactsplit
