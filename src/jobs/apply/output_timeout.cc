#include "jobs/apply/output_timeout.h"

#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "common/error.h"

namespace exactsplit {
namespace {

// An operation's exception, or null. It is the future's value, which `get` moves out, so that the operation's thread
// keeps no reference. ThreadSanitizer does not see the reference count of an exception that two threads share.
using OperationResult = std::future<std::exception_ptr>;

void rethrow_failure(OperationResult& result) {
  if (const std::exception_ptr exception = result.get()) std::rethrow_exception(exception);
}

// The operations that have exceeded their timeout in this process. Thread-safe.
class OverdueOperations {
 public:
  void add_operation(const std::string& output_uri, OperationResult result) {
    const std::lock_guard lock(mutex_);
    outputs_[output_uri].results.push_back(std::move(result));
  }

  // Returns the factor of the output's timeouts. Throws kUnavailable if one of its operations still runs.
  int64_t check_output(const std::string& output_uri) {
    const std::lock_guard lock(mutex_);
    const auto entry = outputs_.find(output_uri);
    if (entry == outputs_.end()) return 1;
    Output& output = entry->second;
    for (const OperationResult& result : output.results) {
      if (result.wait_for(std::chrono::seconds(0)) == std::future_status::ready) continue;
      if (!output.last_error) throw_unavailable("an operation has exceeded its timeout, and still runs");
      throw Error(ErrorKind::kUnavailable, output.last_error->what(), output.last_error->get_cause());
    }
    bool has_responded = false;
    for (OperationResult& result : std::exchange(output.results, {})) {
      try {
        rethrow_failure(result);
        has_responded = true;
      } catch (const std::exception& exception) {
        output.last_error = convert_to_error(exception);
        has_responded |= output.last_error->get_kind() == ErrorKind::kRefused;
      }
    }
    if (has_responded) output = {.timeout_factor = std::min(2 * output.timeout_factor, kMaxTimeoutFactor)};
    return output.timeout_factor;
  }

 private:
  static constexpr int64_t kMaxTimeoutFactor = 1 << 16;

  struct Output {
    std::vector<OperationResult> results;
    std::optional<Error> last_error;
    int64_t timeout_factor = 1;
  };

  std::mutex mutex_;
  std::map<std::string, Output> outputs_;
};

}  // namespace

void run_output_operation(const std::string& output_uri, std::chrono::milliseconds timeout,
                          std::function<void()> operation) {
  static OverdueOperations overdue_operations;
  timeout *= overdue_operations.check_output(output_uri);
  const auto task = std::make_shared<std::packaged_task<std::exception_ptr()>>([operation = std::move(operation)] {
    try {
      operation();
      return std::exception_ptr();
    } catch (...) {
      return std::current_exception();
    }
  });
  OperationResult result = task->get_future();
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error&) {
    (*task)();  // The process is at its thread limit.
  }
  if (result.wait_for(timeout) == std::future_status::ready) return rethrow_failure(result);
  overdue_operations.add_operation(output_uri, std::move(result));
  throw_unavailable("an operation has not ended within timeout={} ms", timeout.count());
}

}  // namespace exactsplit
