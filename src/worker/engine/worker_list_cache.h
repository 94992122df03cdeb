#pragma once

#include <chrono>
#include <vector>

#include "common/worker_identity.h"

namespace exactsplit {

class EventLoop;
class WorkerDirectory;

// Gives the event loop the leased workers without a store request or a thread for each call.
class WorkerListCache {
 public:
  // The referenced objects must outlive the cache.
  WorkerListCache(WorkerDirectory& directory, EventLoop& event_loop, std::chrono::milliseconds refresh_interval)
      : directory_(directory), event_loop_(event_loop), refresh_interval_(refresh_interval) {}

  // Returns the directory's latest listing, which must exist, and renews it in the background if that is due.
  // Call it on the event loop.
  std::vector<WorkerIdentity> list_workers();

 private:
  using Clock = std::chrono::steady_clock;

  WorkerDirectory& directory_;
  EventLoop& event_loop_;
  std::chrono::milliseconds refresh_interval_;
  Clock::time_point refresh_time_;  // Of the next refresh. The maximum while one runs.
};

}  // namespace exactsplit
