#pragma once

#include <utility>

#include "protocol/core/wire.h"

namespace exactsplit {

// Replaces `rank` if `other` supersedes it. Workers that merge the same ranks of a job, in any order, get the same one.
inline void merge_rank(wire::QueueRank& rank, const wire::QueueRank& other) {
  if (std::pair(other.time_ms(), other.round()) > std::pair(rank.time_ms(), rank.round())) rank = other;
}

}  // namespace exactsplit
