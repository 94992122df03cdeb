#include "protocol/membership/member_assessment.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "protocol/membership/load.h"

namespace exactsplit {
namespace {

// Part of a measured difference is noise, and the rows that move cost more than the cached ones that stay.
// By the number of earlier corrections, after which more of it is noise (journal/load-balancing.md).
constexpr std::array kCorrectionExponents = {0.8, 0.4, 0.3};

using Members = std::map<Incarnation, const wire::PollReply*>;
using FailedLink = std::pair<Incarnation, Incarnation>;

// Returns a small set of workers that includes one end of every link: a greedy vertex cover.
std::set<Incarnation> cover_links(std::set<FailedLink> links) {
  std::set<Incarnation> cover;
  while (!links.empty()) {
    std::map<Incarnation, size_t> degrees;
    for (const auto& [first, second] : links) {
      ++degrees[first];
      ++degrees[second];
    }
    const Incarnation worst =
        std::ranges::max_element(degrees, {}, [](const auto& entry) { return entry.second; })->first;
    cover.insert(worst);
    std::erase_if(links, [worst](const FailedLink& link) { return link.first == worst || link.second == worst; });
  }
  return cover;
}

void assess_links(const Plan& previous, const Members& members, MemberAssessment& assessment) {
  const auto& failed_link_ends = previous.get_content().failed_link_ends();
  const std::set<Incarnation> previous_link_ends(failed_link_ends.begin(), failed_link_ends.end());
  std::set<FailedLink> repeated_failures;
  for (const auto& [member, reply] : members) {
    for (const Incarnation suspect : reply->suspects()) {
      if (!members.contains(suspect)) continue;
      assessment.failed_link_ends.insert({member, suspect});
      if (previous_link_ends.contains(member) || previous_link_ends.contains(suspect)) {
        repeated_failures.insert(std::minmax(member, suspect));
      }
    }
  }
  assessment.disconnected = cover_links(std::move(repeated_failures));
}

// Moves weights toward rows per second, with the same sum as before.
void measure_weights(const Plan& previous, const std::map<Incarnation, double>& relative_loads,
                     MemberAssessment& assessment) {
  const double exponent =
      kCorrectionExponents[std::min<size_t>(previous.get_content().rebalance_count(), kCorrectionExponents.size() - 1)];
  double total_weight = 0;
  double total_rate = 0;
  for (const auto& [member, relative_load] : relative_loads) {
    const Slot slot = *previous.find_slot(member);
    const double rate = static_cast<double>(previous.count_rows(slot)) / std::pow(relative_load, exponent);
    if (rate == 0) continue;
    assessment.measured_weights[member] = rate;
    total_rate += rate;
    total_weight += previous.get_member(slot).weight();
  }
  for (auto& [member, weight] : assessment.measured_weights) weight *= total_weight / total_rate;
}

void assess_loads(const PlanRequest& request, const Members& members, MemberAssessment& assessment) {
  std::vector<const wire::Load*> loads;
  for (const auto& [member, reply] : members) {
    loads.push_back(&reply->load());
    if (reply->is_stalled()) assessment.stragglers.insert(member);
  }
  std::map<Incarnation, double> relative_loads;
  bool is_uneven = false;
  auto member = members.begin();
  const std::vector<double> member_loads = compute_relative_loads(loads, request.tolerated_lag);
  const double rebalance_load = compute_rebalance_load(*request.previous, member_loads);
  for (const double relative_load : member_loads) {
    if (relative_load >= kEvictionLoad) {
      assessment.stragglers.insert(member->first);
    } else if (relative_load > 0) {
      relative_loads[member->first] = relative_load;
      is_uneven |= relative_load >= rebalance_load;
    }
    ++member;
  }
  if (2 * assessment.stragglers.size() > members.size()) assessment.stragglers.clear();
  // A straggler is found from a few buckets, which are too few to measure the others.
  if (is_uneven && assessment.stragglers.empty()) measure_weights(*request.previous, relative_loads, assessment);
}

}  // namespace

MemberAssessment assess_members(const PlanRequest& request) {
  MemberAssessment assessment;
  if (!request.previous) return assessment;
  Members members;
  for (const auto& [identity, reply] : request.candidates) {
    if (request.previous->find_slot(identity.incarnation)) members[identity.incarnation] = &reply;
  }
  assess_links(*request.previous, members, assessment);
  assess_loads(request, members, assessment);
  return assessment;
}

}  // namespace exactsplit
