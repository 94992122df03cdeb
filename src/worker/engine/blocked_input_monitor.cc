#include "worker/engine/blocked_input_monitor.h"

#include <algorithm>

#include "input/inventory/blocked_paths.h"
#include "input/io/file_operation.h"
#include "worker/runtime/log.h"

namespace exactsplit {

void BlockedInputMonitor::handle_tick(bool awaits_late_reply) {
  const std::vector<std::string> uris = list_blocked_uris(timeout_);
  std::unique_lock lock(mutex_);
  const std::vector<std::string> previous_uris = std::exchange(blocked_uris_, uris);
  lock.unlock();
  for (const std::string& uri : uris) {
    if (!std::ranges::binary_search(previous_uris, uri)) log_warning({}, "{}", describe_blocked_uri(uri, timeout_));
  }
  pool_.detect_blocked_threads(/*has_blocked_input=*/!uris.empty() || awaits_late_reply);
  if (!pool_.needs_replacement_thread()) return;
  if (auto memory = budget_.try_reserve_memory(compute_thread_scratch_bytes(budget_.get_shard_rows()), cache_))
    pool_.start_replacement_thread(std::move(memory));
}

std::vector<std::string> BlockedInputMonitor::get_blocked_uris() const {
  const std::lock_guard lock(mutex_);
  return blocked_uris_;
}

}  // namespace exactsplit
