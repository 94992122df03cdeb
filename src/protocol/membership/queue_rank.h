#pragma once

#include <utility>

#include "common/job_priority.h"
#include "protocol/core/wire.h"

namespace exactsplit {

// Replaces `rank` if `other` supersedes it. Workers that merge the same ranks of a job, in any order, get the same one.
inline void merge_rank(wire::QueueRank& rank, const wire::QueueRank& other) {
  if (std::pair(other.time_ms(), other.round()) > std::pair(rank.time_ms(), rank.round())) rank = other;
}

// The later time makes the new rank supersede the previous one on all workers.
inline void change_rank(wire::JobSummary& job, uint32_t priority, uint64_t round) {
  wire::QueueRank& rank = *job.mutable_rank();
  rank.set_priority(priority);
  rank.set_round(round);
  rank.set_time_ms(rank.time_ms() + 1);
}

// Returns whether `job` ranks below its priority, because it has lacked input.
inline bool is_demoted(const wire::JobSummary& job) {
  return job.rank().priority() == static_cast<uint32_t>(JobPriority::kLow) && job.priority() != job.rank().priority();
}

}  // namespace exactsplit
