#pragma once

#include <map>
#include <set>
#include <string_view>

#include "protocol/membership/plan_builder.h"

namespace exactsplit {

// What the replies to a poll show about the candidates.
struct MemberAssessment {
  std::set<Incarnation> failed_link_ends;  // Both ends of each failed link between two candidates.
  // One end of each such link that is silent, or has an end that was on a failed link before.
  std::set<Incarnation> disconnected;
  // With the evidence. Stalled and slow ones are more than half of the members only if has_blocked_majority.
  std::map<Incarnation, std::string_view> stragglers;
  std::set<Incarnation> stalled_members;
  bool has_blocked_majority = false;
  bool has_bottleneck = false;  // Only reports of PeerLinks::list_bottleneck_peers have found one of the stragglers.
  std::set<Incarnation> slow_members;  // Never grows beyond half of the members.
  std::vector<std::string> failures;   // What the members report, except about workers that are no candidates.
};

// Returns how many members must name a peer as slow for its eviction. One row of a grid of three dimensions suffices.
size_t compute_slow_report_quorum(size_t member_count);

MemberAssessment assess_members(const PlanRequest& request);

}  // namespace exactsplit
