#include "protocol/membership/member_assessment.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "protocol/membership/speed_comparison.h"

namespace exactsplit {
namespace {

using Members = std::map<Incarnation, const wire::PollReply*>;
using FailedLink = std::pair<Incarnation, Incarnation>;

// Returns whether the members that are not in `omitted` can read all rows that `worker` can.
bool is_replaceable(Incarnation worker, const Members& members, const std::set<Incarnation>& omitted) {
  RangeSet rows = decode_range_set(members.at(worker)->readable_rows());
  for (auto member = members.begin(); member != members.end() && !rows.empty(); ++member) {
    if (member->first != worker && !omitted.contains(member->first))
      rows = rows.compute_difference(decode_range_set(member->second->readable_rows()));
  }
  return rows.empty();
}

// Returns a small set of members that includes one end of every link: a greedy vertex cover, which prefers the ends
// that the job can do without.
std::set<Incarnation> cover_links(std::set<FailedLink> links, const Members& members) {
  std::set<Incarnation> required_members;
  std::set<Incarnation> cover;
  while (!links.empty()) {
    std::map<Incarnation, size_t> degrees;
    for (const auto& [first, second] : links) {
      ++degrees[first];
      ++degrees[second];
    }
    const Incarnation worst = std::ranges::max_element(degrees, {}, [&](const auto& entry) {
                                return std::pair(!required_members.contains(entry.first), entry.second);
                              })->first;
    if (!is_replaceable(worst, members, cover) && required_members.insert(worst).second) continue;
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
    for (const wire::Failure& failure : reply->failures()) {
      const Incarnation suspect = failure.peer();
      if (suspect != 0 && !members.contains(suspect)) continue;
      assessment.failures.push_back(
          fmt::format("{}: {}", previous.get_member(*previous.find_slot(member)).api_address(), failure.description()));
      if (suspect == 0) continue;
      assessment.failed_link_ends.insert({member, suspect});
      if (failure.is_silent() || previous_link_ends.contains(member) || previous_link_ends.contains(suspect)) {
        repeated_failures.insert(std::minmax(member, suspect));
      }
    }
  }
  assessment.disconnected = cover_links(std::move(repeated_failures), members);
}

size_t count_evicted_stragglers(const Plan& plan) {
  return std::ranges::count_if(plan.get_content().evictions(), [&plan](const wire::Eviction& eviction) {
    return eviction.is_straggler() && !plan.find_slot(eviction.incarnation());
  });
}

// Adds the peers that `get_peers` returns for a quorum of the replies, unless they and the stragglers that are already
// evicted exceed `max_straggler_count`.
void add_reported_stragglers(const Plan& previous, const Members& members, const auto& get_peers,
                             size_t max_straggler_count, MemberAssessment& assessment) {
  std::map<Incarnation, size_t> report_counts;
  for (const auto& [member, reply] : members) {
    for (const Incarnation peer : get_peers(*reply)) ++report_counts[peer];
  }
  const size_t quorum = compute_slow_report_quorum(previous.get_member_count());
  std::erase_if(report_counts, [quorum](const auto& entry) { return entry.second < quorum; });
  if (count_evicted_stragglers(previous) + report_counts.size() > max_straggler_count) return;
  for (const auto& [peer, report_count] : report_counts)
    assessment.stragglers.emplace(peer, "pauses often or sends too slowly");
}

void assess_slow_reports(const Plan& previous, const Members& members, MemberAssessment& assessment) {
  // If many members are slow, at once or in turn, the network is, and evictions would not help.
  constexpr size_t kMinMembersPerSlowMember = 16;
  const auto get_slow_peers = [](const wire::PollReply& reply) { return reply.slow_peers(); };
  add_reported_stragglers(previous, members, get_slow_peers, 1 + previous.get_member_count() / kMinMembersPerSlowMember,
                          assessment);
  // These reports show that the rest of the network is idle.
  const size_t straggler_count = assessment.stragglers.size();
  const auto get_bottleneck_peers = [](const wire::PollReply& reply) { return reply.bottleneck_peers(); };
  add_reported_stragglers(previous, members, get_bottleneck_peers,
                          (previous.get_member_count() + count_evicted_stragglers(previous)) / 2, assessment);
  assessment.has_bottleneck = assessment.stragglers.size() > straggler_count;
}

void assess_paces(const Plan& previous, const Members& members, MemberAssessment& assessment) {
  for (const auto& [member, reply] : members) {
    const bool was_slow = previous.get_member(*previous.find_slot(member)).is_slow();
    if (reply->is_lagging() || (was_slow && !reply->has_recovered())) assessment.slow_members.insert(member);
    if (!reply->is_stalled()) continue;
    assessment.stalled_members.insert(member);
    assessment.stragglers.emplace(member, "completes no task");
  }
}

// A cause that most members share is no reason to evict them, until it has blocked one of them for long.
void assess_straggling_majority(const Members& members, MemberAssessment& assessment) {
  if (2 * assessment.stragglers.size() <= members.size()) return;
  assessment.has_blocked_majority =
      std::ranges::any_of(members, [](const auto& member) { return member.second->is_blocked(); });
  std::erase_if(assessment.stragglers, [&](const auto& entry) {
    return !assessment.has_blocked_majority || !assessment.stalled_members.contains(entry.first);
  });
}

// A member that has lost its rows still prepares steps and merges. If that fails too, it would end every epoch.
void assess_own_failures(const Plan& previous, const Members& members, MemberAssessment& assessment) {
  for (const auto& [member, reply] : members) {
    if (reply->is_faulty()) assessment.stragglers.emplace(member, "has internal errors");
    if (previous.count_rows(*previous.find_slot(member)) == 0 && reply->readable_rows().ranges().empty() &&
        std::ranges::count(reply->failures(), Incarnation{0}, &wire::Failure::peer) != 0) {
      assessment.stragglers.emplace(member, "cannot run the job");
    }
  }
}

void assess_previous_members(const PlanRequest& request, MemberAssessment& assessment) {
  Members members;
  for (const auto& [identity, reply] : request.candidates) {
    if (request.previous->find_slot(identity.incarnation)) members[identity.incarnation] = &reply;
  }
  assess_links(*request.previous, members, assessment);
  assess_paces(*request.previous, members, assessment);
  assess_slow_reports(*request.previous, members, assessment);
  assess_straggling_majority(members, assessment);
  assess_own_failures(*request.previous, members, assessment);
  // Earlier marks stay, or two slow members of three would be marked and cleared in turn, for ever.
  if (2 * assessment.slow_members.size() > members.size()) {
    std::erase_if(assessment.slow_members, [&previous = *request.previous](Incarnation member) {
      const std::optional<Slot> slot = previous.find_slot(member);
      return !slot || !previous.get_member(*slot).is_slow();
    });
  }
}

// Other jobs have measured the workers, so a slow one joins only if no other can read its rows.
void assess_new_workers(const PlanRequest& request, MemberAssessment& assessment) {
  std::vector<double> speeds;
  std::vector<double> disk_shares;
  speeds.reserve(request.candidates.size());
  disk_shares.reserve(request.candidates.size());
  for (const PlanCandidate& candidate : request.candidates) {
    speeds.push_back(candidate.reply.speed().latest());
    disk_shares.push_back(candidate.reply.speed().lowest_disk_share());
  }
  const double min_disk_share = compute_min_speed(std::move(disk_shares));
  const double min_speed = compute_min_speed(std::move(speeds));
  for (const auto& [identity, reply] : request.candidates) {
    if (request.previous && request.previous->find_slot(identity.incarnation)) continue;
    if (is_slow(reply.speed(), min_speed, request.timeouts) ||
        (request.job.keeps_blocks() && has_slow_disk(reply.speed(), min_disk_share))) {
      assessment.stragglers.emplace(identity.incarnation, "is slow");
      assessment.slow_members.insert(identity.incarnation);
    }
  }
}

}  // namespace

size_t compute_slow_report_quorum(size_t member_count) {
  return std::max<size_t>(2, static_cast<size_t>(std::cbrt(member_count)) - 1);
}

MemberAssessment assess_members(const PlanRequest& request) {
  MemberAssessment assessment;
  if (request.previous) assess_previous_members(request, assessment);
  assess_new_workers(request, assessment);
  return assessment;
}

}  // namespace exactsplit
