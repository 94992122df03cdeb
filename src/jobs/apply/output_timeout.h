#pragma once

#include <chrono>
#include <functional>
#include <string>

namespace exactsplit {

// Calls `operation` on another thread and rethrows its error, so that an output that hangs, such as an NFS mount
// without its server, does not keep compute threads from other jobs. After `timeout`, throws kUnavailable and lets the
// operation continue, which must therefore own its data. While such an operation runs, calls for the same `output_uri`
// throw at once. If it succeeds or throws kRefused, the output is slow, and its later timeouts double. Thread-safe.
void run_output_operation(const std::string& output_uri, std::chrono::milliseconds timeout,
                          std::function<void()> operation);

}  // namespace exactsplit
