#pragma once

#include <asio/awaitable.hpp>
#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <functional>
#include <thread>
#include <vector>

namespace exactsplit {

// Runs blocking functions for the coroutines of one thread. It adds a thread whenever all are busy, so a long poll
// delays no other request. Not thread-safe.
class HttpHandlerPool {
 public:
  // Completes when `function` has returned, and throws its exception as an Error. `function` must exist until then.
  asio::awaitable<void> run_function(const std::function<void()>& function);

  [[nodiscard]] size_t get_running_count() const { return running_count_; }

 private:
  asio::io_context context_;
  std::vector<std::jthread> threads_;
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{context_.get_executor()};
  size_t running_count_ = 0;
};

}  // namespace exactsplit
