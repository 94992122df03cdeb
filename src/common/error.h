#pragma once

#include <fmt/format.h>

#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

namespace exactsplit {

enum class ErrorKind {
  kInternal,     // A violated invariant or corrupt internal data. Exit code 1.
  kRefused,      // The job, its input or a request is invalid. A retry cannot succeed. Exit code 2.
  kUnavailable,  // A worker, the store or an input file is unreachable. A retry may succeed. Exit code 3.
  kMismatch,     // `verify` found a difference. Exit code 4.
};

// The exception type of all expected failures. `what()` is shown to the user.
class Error : public std::exception {
 public:
  Error(ErrorKind kind, const std::string& message)
      : kind_(kind), message_(std::make_shared<const std::string>(message)) {}
  [[nodiscard]] const char* what() const noexcept override { return message_->c_str(); }
  [[nodiscard]] ErrorKind get_kind() const { return kind_; }

 private:
  ErrorKind kind_;
  // Copies pass between threads. ThreadSanitizer sees this reference count, unlike that of std::runtime_error.
  std::shared_ptr<const std::string> message_;
};

// Returns a copy of `exception` that shares no state with it. The kind is kInternal unless it is an Error.
inline Error convert_to_error(const std::exception& exception) {
  const auto* error = dynamic_cast<const Error*>(&exception);
  return {error != nullptr ? error->get_kind() : ErrorKind::kInternal, exception.what()};
}

template <typename... Arguments>
[[noreturn]] void throw_internal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kInternal, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
[[noreturn]] void throw_refused(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kRefused, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
[[noreturn]] void throw_unavailable(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kUnavailable, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace exactsplit
