#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/placement/plan_request.h"

namespace exactsplit {

// The cores of the hosts of a plan's workers. Each member adds messages, connections and a table for each tile, but
// only a core adds speed. A host whose cores are unknown has no limit.
class HostCapacity {
 public:
  using Candidates = std::vector<const PlanCandidate*>;

  explicit HostCapacity(const Plan& plan);
  // Of the plan that follows request.previous. Cores stay known while their host has a member.
  explicit HostCapacity(const PlanRequest& request);

  // Returns 0 if the count is unknown.
  [[nodiscard]] uint32_t get_core_count(std::string_view address) const;
  // Returns the members that the host of `address` should have at most, or SIZE_MAX.
  [[nodiscard]] size_t get_member_limit(std::string_view address) const;
  // Returns 0 if the job has requested its worker count. Exceeds the minimum if the job needs more memory or disk.
  [[nodiscard]] uint32_t get_max_members_per_core() const { return max_members_per_core_; }

  // Removes the new workers that exceed their host's limit, unless they report blocks or further readable rows.
  void remove_surplus_workers(const PlanRequest& request, Candidates& candidates) const;
  // Returns the greatest radix up to `max_radix` that bounds the connections of each host.
  [[nodiscard]] uint32_t choose_radix(const Candidates& members, uint32_t max_radix) const;

 private:
  std::map<std::string, uint32_t, std::less<>> core_counts_;  // By host.
  uint32_t max_members_per_core_ = 0;
};

// Returns a number that orders the workers of a job. It is equal for jobs on the same input (rendezvous hashing).
uint64_t compute_worker_order(const wire::JobSummary& job, const WorkerIdentity& worker);

}  // namespace exactsplit
