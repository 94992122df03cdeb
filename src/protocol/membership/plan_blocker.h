#pragma once

#include <optional>

#include "common/range_set.h"

namespace exactsplit {

// The least favorable wire::QueueStatus among the busy workers.
struct QueueSummary {
  uint32_t position = 0;  // From 1, or 0 without a busy worker.
  bool is_entitled = true;
  std::optional<double> seconds_left;
};

// Why the last attempt to write a required plan failed.
struct PlanBlocker {
  enum class Kind { kNone, kStoreUnavailable, kWorkersBusy, kNoMajority, kRowsUnreachable, kWorkersTooSmall };
  Kind kind = Kind::kNone;
  RangeSet unreachable_rows;
  RangeSet changed_rows;          // Those of unreachable_rows that cannot return: see Admission.
  bool is_final = false;          // With kWorkersTooSmall: the pool has no larger worker, so the job is refused.
  bool was_admitted = false;      // With kRowsUnreachable: a worker had reserved memory for the attempt.
  bool is_proposer_busy = false;  // With kWorkersBusy: this worker has no room for the file list, and sent no poll.
  QueueSummary queue;
};

}  // namespace exactsplit
