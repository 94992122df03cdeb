#include "protocol/membership/replan_cost_model.h"

#include <algorithm>
#include <utility>

namespace exactsplit {
namespace {

// Longer tasks and more shards to prepare make an epoch cost about this part of a holder's setup.
constexpr double kRepeatedSetupShare = 1.0 / 4;
// While a member is slow its peers steal its tasks, so the job loses at most about this part of that time.
constexpr double kLostShareOfLag = 0.5;
constexpr double kMinDurationPerCost = 4;
// Leaves a draining member time to hand over before its process exits.
constexpr Seconds kMaxDrainDelay = 8;

}  // namespace

void ReplanCostModel::begin_step(const StepLayout& layout, double step_fraction, Seconds now) {
  holder_setup_seconds_ = layout.holder_setup_seconds;
  progress_begin_ = layout.progress_begin;
  progress_end_ = layout.progress_end;
  initial_step_fraction_ = step_fraction;
  start_time_ = now;
  step_fraction_ = step_fraction;
  progress_time_ = now;
}

void ReplanCostModel::record_progress(double step_fraction, Seconds now) {
  const double gain = (step_fraction - initial_step_fraction_) * (progress_end_ - progress_begin_);
  const double remainder = 1 - std::lerp(progress_begin_, progress_end_, step_fraction);
  if (gain > 0) seconds_per_progress_ = (now - start_time_) / gain;
  if (std::exchange(step_fraction_, step_fraction) != step_fraction) progress_time_ = now;
  // A step that shows no progress is expected to take as long again, also once this member has sent all of its tiles.
  remaining_seconds_ = (remainder > 0 ? remainder * seconds_per_progress_ : 0) + now - progress_time_;
}

Seconds ReplanCostModel::get_epoch_cost(const Timeouts& timeouts, size_t member_count) const {
  return timeouts.get_replanning_time(member_count) + kRepeatedSetupShare * holder_setup_seconds_;
}

Seconds ReplanCostModel::get_min_epoch_duration(const Timeouts& timeouts, size_t member_count) const {
  return std::min(kMinDurationPerCost * get_epoch_cost(timeouts, member_count), kMaxDrainDelay);
}

Seconds ReplanCostModel::get_min_lag_duration(const Timeouts& timeouts, size_t member_count) const {
  return get_epoch_cost(timeouts, member_count) / kLostShareOfLag;
}

bool ReplanCostModel::is_worthwhile(Change change, const Timeouts& timeouts, size_t member_count) const {
  const Seconds waiting_time = std::ldexp(change.waiting_time, -static_cast<int>(change.backoff_exponent));
  return std::min(waiting_time, remaining_seconds_) * change.saved_fraction >= get_epoch_cost(timeouts, member_count);
}

}  // namespace exactsplit
