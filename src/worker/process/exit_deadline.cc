#include "worker/process/exit_deadline.h"

#include <condition_variable>
#include <cstdlib>
#include <mutex>

#include "worker/process/log.h"

namespace exactsplit {
namespace {

void exit_unless_stopped(const std::stop_token& stop_token, std::chrono::seconds timeout) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  if (std::condition_variable_any().wait_for(lock, stop_token, timeout, [&] { return stop_token.stop_requested(); }))
    return;
  log_warning({}, "exiting after timeout={} s, although a store call or a task has not returned", timeout.count());
  std::_Exit(0);
}

}  // namespace

ExitDeadline::ExitDeadline(std::chrono::seconds timeout) : thread_(exit_unless_stopped, timeout) {}

}  // namespace exactsplit
