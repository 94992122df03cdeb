#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "jobs/reuse/result_cache.h"

namespace exactsplit {

// The histograms that one step of a running job will cache: each of `columns` in each of `nodes`.
struct ClaimedHistograms {
  std::set<ResultDigest> columns;
  std::set<ResultDigest> nodes;
};

using ClaimList = std::vector<std::shared_ptr<const ClaimedHistograms>>;

// Tells the other jobs on this worker what a step counts, so that they can wait for its histograms. A job waits only
// for one of at least its priority that precedes it in this order:
//   1. the steps that count or are in their first lookup round, and so wait for nobody;
//   2. the steps that repeat their lookup, by priority and then by job id.
// A job's root decides whether a lookup is repeated. So all members agree on the order, whichever other jobs each of
// them runs, and waits form no cycle. Thread-safe.
class CountingClaim {
 public:
  using Clock = std::chrono::steady_clock;
  // A claim is ignored before its first round, and once its step has begun no round or task on this worker for this
  // long.
  static constexpr std::chrono::seconds kTimeout{5};

  // The claim lasts until it is destroyed. `context` must outlive it.
  CountingClaim(const JobContext& context, ClaimedHistograms histograms);
  CountingClaim(const CountingClaim&) = delete;
  CountingClaim& operator=(const CountingClaim&) = delete;
  ~CountingClaim();

  // Call it with each task of the step.
  void record_task(Clock::time_point now = Clock::now());

  // Call it in each lookup round. The step waits if `is_worth_waiting` accepts the preceding claims that do not have
  // far more columns. Of two steps in their first rounds, the later one sees the earlier one.
  OtherJobWait begin_lookup_round(const std::function<bool(const ClaimList&)>& is_worth_waiting,
                                  Clock::time_point now = Clock::now());

 private:
  struct Registry;

  [[nodiscard]] bool is_preceded_by(const CountingClaim& other, Clock::time_point now) const;

  const JobContext& context_;
  std::shared_ptr<const ClaimedHistograms> histograms_;
  std::shared_ptr<Registry> registry_;
  // Guarded by the registry's mutex.
  bool repeats_lookup_ = false;
  uint64_t task_time_ = 0;           // The logical time of the latest task of this step, or of one that precedes it.
  uint64_t reported_task_time_ = 0;  // Its value in the previous round.
  Clock::time_point expiry_time_ = Clock::time_point::min();
};

}  // namespace exactsplit
