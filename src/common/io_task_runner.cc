#include "common/io_task_runner.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <system_error>
#include <thread>
#include <vector>

#include "common/reading_scope.h"

namespace exactsplit {

bool try_start_thread(std::vector<std::jthread>& threads, const std::function<void()>& function) {
  try {
    threads.emplace_back(function);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void IoTaskRunner::run_parallel(size_t count, const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::exception_ptr> errors(count);
  const auto run_tasks = [&, caller_scope = ReadingScope::get_current()] {
    const auto scope = continue_reading_scope(caller_scope);
    for (size_t index = next_index++; index < count; index = next_index++) {
      try {
        function(index);
      } catch (...) {
        errors[index] = std::current_exception();
        next_index = count;
      }
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(count, thread_count_) && try_start_thread(threads, run_tasks)) {
    }
    run_tasks();
  }
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

}  // namespace exactsplit
