#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "common/range_set.h"
#include "common/task_runner.h"

namespace exactsplit {

// Divides work among threads that all need the same items, such as the footers of a shard's files. Without it they
// would visit the items in the same order, and wait while one of them loads each item. Thread-safe.
class WorkClaims {
 public:
  explicit WorkClaims(size_t item_count) : claims_(item_count) {}

  // Calls `process` for each of `items` that no call has claimed. Does not wait for the items of concurrent calls.
  void process_unclaimed(Range items, TaskRunner& task_runner, const std::function<void(size_t)>& process) {
    while (!items.empty() && claims_[items.begin].test()) ++items.begin;
    if (items.empty()) return;
    task_runner.run_parallel(items.size(), [&](size_t offset) {
      if (!claims_[items.begin + offset].test_and_set()) process(items.begin + offset);
    });
  }

 private:
  std::vector<std::atomic_flag> claims_;
};

}  // namespace exactsplit
