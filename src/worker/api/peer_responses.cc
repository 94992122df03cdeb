#include "worker/api/peer_responses.h"

#include <algorithm>
#include <mutex>
#include <numeric>

#include "common/io_task_runner.h"
#include "worker/runtime/log.h"

namespace exactsplit {

std::vector<size_t> collect_responses(size_t count, uint64_t memory_limit, const std::function<Bytes(size_t)>& fetch,
                                      const std::function<void(const Bytes&)>& consume) {
  // A first connection can take seconds, so many requests wait at once, each with its own thread and TLS buffers.
  constexpr uint64_t kMaxConcurrentRequestCount = 128;
  constexpr uint64_t kMemoryLimitPerRequest = uint64_t{4} << 20;
  IoTaskRunner runner(std::min(kMaxConcurrentRequestCount, memory_limit / kMemoryLimitPerRequest));
  std::vector<size_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  std::mutex mutex;
  for (size_t previous_count = SIZE_MAX, round = 0; round < 2 || indices.size() < previous_count; ++round) {
    const std::vector<size_t> pending_indices = std::exchange(indices, {});
    previous_count = pending_indices.size();
    runner.run_parallel(pending_indices.size(), [&](size_t position) {
      try {
        const Bytes response = fetch(pending_indices[position]);
        const std::lock_guard lock(mutex);
        consume(response);
      } catch (const Error& error) {
        log_debug({}, "cannot get a worker's response: {}", error.what());
        const std::lock_guard lock(mutex);
        indices.push_back(pending_indices[position]);
      }
    });
  }
  return indices;
}

}  // namespace exactsplit
