#include "common/io_task_runner.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <system_error>
#include <thread>
#include <vector>

#include "common/reading_scope.h"

namespace exactsplit {
namespace {

std::atomic<uint64_t> max_thread_bytes = UINT64_MAX;
std::atomic<uint64_t> reserved_thread_bytes = 0;

bool try_reserve_thread_memory(uint64_t size_bytes, bool is_remote) {
  const uint64_t max_bytes = is_remote ? max_thread_bytes.load() : max_thread_bytes / 4 * 3;
  for (uint64_t bytes = reserved_thread_bytes; size_bytes == 0 || bytes + size_bytes <= max_bytes;) {
    if (reserved_thread_bytes.compare_exchange_weak(bytes, bytes + size_bytes)) return true;
  }
  return false;
}

}  // namespace

void limit_io_thread_memory(uint64_t memory_limit) {
  // The smallest worker has room only for tasks on small files.
  constexpr uint64_t kMinBytes = uint64_t{2} << 20;
  constexpr uint64_t kProcessBytes = uint64_t{64} << 20;
  max_thread_bytes = std::max(kMinBytes, (memory_limit - std::min(memory_limit, kProcessBytes)) / 8);
}

uint64_t get_io_thread_memory_limit() { return max_thread_bytes; }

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
  const auto run_next_task = [&] {
    const size_t index = next_index++;
    if (index >= count) return false;
    try {
      function(index);
    } catch (...) {
      errors[index] = std::current_exception();
      next_index = count;
    }
    return true;
  };
  const auto run_thread = [&, caller_scope = ReadingScope::get_current()] {
    const auto scope = continue_reading_scope(caller_scope);
    while (run_next_task()) {
    }
    reserved_thread_bytes -= task_bytes_;
  };
  {
    const auto scope = continue_reading_scope(ReadingScope::get_current());
    std::vector<std::jthread> threads;
    size_t max_thread_count = std::min(count, thread_count_);
    // Other runners may free memory between two tasks.
    do {
      while (threads.size() + 1 < max_thread_count && next_index < count &&
             try_reserve_thread_memory(task_bytes_, is_remote_)) {
        if (try_start_thread(threads, run_thread)) continue;
        reserved_thread_bytes -= task_bytes_;
        max_thread_count = 0;
      }
    } while (run_next_task());
  }
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

}  // namespace exactsplit
