#include "net/http/http_handler_pool.h"

#include <asio/co_spawn.hpp>
#include <asio/use_awaitable.hpp>
#include <optional>

#include "common/error.h"
#include "common/io_task_runner.h"

namespace exactsplit {
namespace {

asio::awaitable<void> call_function(const std::function<void()>& function, std::optional<Error>& error) {
  try {
    function();
  } catch (const std::exception& exception) {
    error = convert_to_error(exception);
  }
  co_return;
}

}  // namespace

asio::awaitable<void> HttpHandlerPool::run_function(const std::function<void()>& function) {
  // At the process's thread limit, the function waits for a running one.
  if (running_count_ >= threads_.size() && !try_start_thread(threads_, [this] { context_.run(); }) && threads_.empty())
    throw_unavailable("cannot handle the request: the process is at its limit on threads");
  std::optional<Error> error;
  ++running_count_;
  co_await asio::co_spawn(context_, call_function(function, error), asio::use_awaitable);
  --running_count_;
  if (error) throw Error(*error);
}

}  // namespace exactsplit
