#include "protocol/membership/churn_record.h"

#include <algorithm>

namespace exactsplit {
namespace {

Seconds get_typical_interval(const wire::ChurnRecord& record) {
  return std::max(record.departure_interval(), record.previous_departure_interval());
}

// Returns the time for which the departures count as continuing without another one.
Seconds get_remaining_churn_time(const wire::ChurnRecord& record) {
  constexpr double kAwaitedIntervalCount = 3;
  return std::max(0.0, kAwaitedIntervalCount * get_typical_interval(record) - record.seconds_since_departure());
}

}  // namespace

wire::ChurnRecord update_churn_record(const PlanRequest& request, MemberChanges changes) {
  if (!request.previous || request.previous->is_suspended()) return {};
  wire::ChurnRecord record = request.previous->get_content().churn();
  record.set_stalled_seconds(record.stalled_seconds() + request.previous_age);
  record.set_stalled_epoch_count(record.stalled_epoch_count() + 1);
  for (const PlanCandidate& candidate : request.candidates) {
    if (!candidate.reply.has_seconds_since_progress()) continue;
    record.set_stalled_seconds(std::min(record.stalled_seconds(), candidate.reply.seconds_since_progress()));
    record.set_stalled_epoch_count(0);
  }

  const Seconds previous_interval = record.departure_interval();
  if (record.has_seconds_since_departure()) {
    record.set_seconds_since_departure(record.seconds_since_departure() + request.previous_age);
    if (get_remaining_churn_time(record) == 0) record.clear_has_stalled();
    if (changes.departed_count != 0) {
      record.set_previous_departure_interval(previous_interval);
      record.set_departure_interval(record.seconds_since_departure());
    }
  }
  if (changes.departed_count != 0) record.set_seconds_since_departure(0);

  constexpr size_t kMinStalledEpochCount = 4;
  if (record.stalled_epoch_count() >= std::max(kMinStalledEpochCount, request.previous->get_member_count() / 2))
    record.set_has_stalled(true);

  // A join counts as slow only against the present rate of departures.
  if (record.has_new_members()) {
    record.set_is_join_slow(record.stalled_epoch_count() != 0 &&
                            2 * request.previous_age >= record.departure_interval());
  } else if (record.departure_interval() > 2 * previous_interval) {
    record.clear_is_join_slow();
  }
  record.set_has_new_members(changes.joined_count != 0);

  const Seconds interval = record.seconds_since_silent_loss() + request.previous_age;
  const uint32_t recent_count = interval < request.timeouts.get_silent_loss_window() ? record.silent_loss_count() : 0;
  record.set_silent_loss_count(request.has_false_suspicion ? 0 : recent_count + changes.silent_loss_count);
  record.set_seconds_since_silent_loss(changes.silent_loss_count != 0 ? 0 : interval);
  return record;
}

bool expects_departure(const Plan& plan, Seconds age) {
  const wire::ChurnRecord& record = plan.get_content().churn();
  return record.seconds_since_departure() + age < 2 * record.departure_interval();
}

Seconds estimate_streaming_duration(const Plan& plan) {
  // For each cell of a thread: the time of about six passes over the input. Building a block costs about as much as
  // two of its reads save, and a member builds its blocks in the first half of its life.
  constexpr Seconds kMinLifetimePerCell = 18e-9;
  const wire::Plan& content = plan.get_content();
  const wire::ChurnRecord& record = content.churn();
  const wire::JobSummary& job = content.job();
  const double member_count = static_cast<double>(plan.get_member_count() + content.unreplaced_member_count());
  const double thread_cell_count = static_cast<double>(job.row_count()) * job.column_count() / member_count /
                                   std::max(1U, content.initial_capacity().thread_count());
  const bool is_lifetime_short = member_count * get_typical_interval(record) < kMinLifetimePerCell * thread_cell_count;
  return is_lifetime_short || record.has_stalled() ? get_remaining_churn_time(record) : 0;
}

bool expects_silent_loss(const Plan& plan, Seconds age, const Timeouts& timeouts) {
  const wire::ChurnRecord& record = plan.get_content().churn();
  return record.silent_loss_count() >= 2 &&
         record.seconds_since_silent_loss() + age < timeouts.get_silent_loss_window();
}

}  // namespace exactsplit
