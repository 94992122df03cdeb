#pragma once

#include "protocol/membership/plan_builder.h"

namespace exactsplit {

// The differences between the members of two consecutive plans.
struct MemberChanges {
  size_t joined_count = 0;
  size_t departed_count = 0;
  uint32_t silent_loss_count = 0;
};

// Returns what the plan that follows request.previous records about the recent epochs. Plans carry that, because under
// steady churn no member has seen them all.
wire::ChurnRecord update_churn_record(const PlanRequest& request, MemberChanges changes);

// Returns whether members have left in several plans, the last of them shortly before `plan` was `age` old.
bool expects_departure(const Plan& plan, Seconds age);

// Returns the time from the start of `plan` for which members should count directly from the input, because they are
// lost before building blocks has paid. It is 0 until two plans have lost members, and ends soon after the losses do
// (journal/churn.md).
Seconds estimate_streaming_duration(const Plan& plan);

// Returns whether several members have vanished silently, the last of them shortly before `plan` was `age` old.
bool expects_silent_loss(const Plan& plan, Seconds age, const Timeouts& timeouts);

}  // namespace exactsplit
