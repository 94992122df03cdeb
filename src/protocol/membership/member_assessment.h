#pragma once

#include <map>
#include <set>

#include "protocol/membership/plan_builder.h"

namespace exactsplit {

// What the replies to a poll show about the candidates that are members of the previous plan.
struct MemberAssessment {
  std::set<Incarnation> failed_link_ends;  // Both ends of each failed link between two candidates.
  std::set<Incarnation> disconnected;      // One end of each such link with an end that was on a failed link before.
  std::set<Incarnation> stragglers;        // Stalled or very slow. Never more than half of the members.
  std::map<Incarnation, double> measured_weights;  // Empty unless rows should be rebalanced.
};

MemberAssessment assess_members(const PlanRequest& request);

}  // namespace exactsplit
