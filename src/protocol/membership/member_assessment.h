#pragma once

#include <map>
#include <set>
#include <string_view>

#include "protocol/membership/plan_builder.h"

namespace exactsplit {

// What the replies to a poll show about the candidates that are members of the previous plan.
struct MemberAssessment {
  std::set<Incarnation> failed_link_ends;  // Both ends of each failed link between two candidates.
  std::set<Incarnation> disconnected;      // One end of each such link with an end that was on a failed link before.
  std::map<Incarnation, std::string_view> stragglers;  // With the evidence. Never more than half of the members.
};

// Returns how many members must name a peer as slow for its eviction. One row of a grid of three dimensions suffices.
size_t compute_slow_report_quorum(size_t member_count);

MemberAssessment assess_members(const PlanRequest& request);

}  // namespace exactsplit
