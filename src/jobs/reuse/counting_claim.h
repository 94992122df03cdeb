#pragma once

#include <chrono>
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

// Tells the other jobs on this worker what a step counts, so that they can wait for its histograms. A job may wait for
// one of at least its priority that is ready to count, or that comes first by priority and id. A job that waits is not
// ready, so no cycle of waits lasts. Thread-safe.
class CountingClaim {
 public:
  using Clock = std::chrono::steady_clock;
  // A claim is ignored once its step has started no task on this worker for this long.
  static constexpr std::chrono::seconds kTimeout{5};

  // The claim lasts until it is destroyed. `context` must outlive it.
  CountingClaim(const JobContext& context, ClaimedHistograms histograms);
  CountingClaim(const CountingClaim&) = delete;
  CountingClaim& operator=(const CountingClaim&) = delete;
  ~CountingClaim();

  // Call it with each task of the step. Other jobs ignore the claim until then.
  void renew_claim(bool is_ready, Clock::time_point now = Clock::now());
  // Begins the claim as ready, unless it has begun. Of two steps that then list claims, at least one sees the other.
  void begin_claim();

  // Returns the claims that this job may wait for.
  [[nodiscard]] std::vector<std::shared_ptr<const ClaimedHistograms>> list_preceding_claims(
      Clock::time_point now = Clock::now()) const;

 private:
  struct Registry;

  const JobContext& context_;
  std::shared_ptr<const ClaimedHistograms> histograms_;
  std::shared_ptr<Registry> registry_;
  // Guarded by the registry's mutex.
  bool is_ready_ = false;
  Clock::time_point expiry_time_ = Clock::time_point::min();
};

}  // namespace exactsplit
