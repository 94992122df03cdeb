#pragma once

#include "protocol/core/plan.h"
#include "worker/exchange/job_exchange.h"

namespace exactsplit {

// Returns the finder of the member in `own_slot`. A shard's member is that of its first row.
MemberFinder create_member_finder(const PlanPointer& plan, Slot own_slot);

}  // namespace exactsplit
