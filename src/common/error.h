#pragma once

#include <fmt/format.h>

#include <memory>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>

namespace exactsplit {

enum class ErrorKind {
  kInternal,     // A violated invariant or corrupt internal data. Exit code 1.
  kRefused,      // The job, its input or a request is invalid. A retry cannot succeed. Exit code 2.
  kUnavailable,  // A worker, the store or an input file is unreachable. A retry may succeed. Exit code 3.
  kMismatch,     // `verify` found a difference, or `diff` no required improvement. Exit code 4.
};

// Why an error occurred, where a caller acts on more than its kind.
enum class ErrorCause {
  kUnspecified,
  kInputContent,  // kRefused: the input's files, columns or rows are invalid for the job.
  kAccessDenied,  // kUnavailable: a server rejected the credentials or their permissions.
  kNewerFormat,   // kRefused: a stored object needs a later release.
  kMemoryLimit,   // kRefused: the work does not fit in this worker's --memory-limit. A larger worker may do it.
  kForbidden,     // kRefused: the submitter's token does not allow it.
};

// The exception type of all expected failures. `what()` is shown to the user.
class Error : public std::exception {
 public:
  Error(ErrorKind kind, const std::string& message, ErrorCause cause = ErrorCause::kUnspecified)
      : kind_(kind), cause_(cause), message_(std::make_shared<const std::string>(message)) {}
  [[nodiscard]] const char* what() const noexcept override { return message_->c_str(); }
  [[nodiscard]] ErrorKind get_kind() const { return kind_; }
  [[nodiscard]] ErrorCause get_cause() const { return cause_; }

 private:
  ErrorKind kind_;
  ErrorCause cause_;
  // Copies pass between threads. ThreadSanitizer sees this reference count, unlike that of std::runtime_error.
  std::shared_ptr<const std::string> message_;
};

// Returns whether `exception` reports a limit on threads or open files.
inline bool is_resource_limit(const std::exception& exception) {
  const auto* error = dynamic_cast<const std::system_error*>(&exception);
  return error != nullptr &&
         (error->code() == std::errc::resource_unavailable_try_again ||
          error->code() == std::errc::too_many_files_open || error->code() == std::errc::too_many_files_open_in_system);
}

// Returns a copy of `exception` that shares no state with it. The kind is kInternal unless it is an Error or a resource
// limit.
inline Error convert_to_error(const std::exception& exception) {
  if (is_resource_limit(exception)) {
    return {ErrorKind::kUnavailable,
            fmt::format("the process is at its limit on threads or open files: {}", exception.what())};
  }
  const auto* error = dynamic_cast<const Error*>(&exception);
  if (error == nullptr) return {ErrorKind::kInternal, exception.what()};
  return {error->get_kind(), error->what(), error->get_cause()};
}

template <typename... Arguments>
[[noreturn]] void throw_internal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kInternal, fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
[[noreturn]] void throw_refused(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kRefused, fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Refuses a job for the content of its input. `verify` reports such a refusal of a rerun as a difference in the data.
template <typename... Arguments>
[[noreturn]] void throw_invalid_input(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kRefused, fmt::format(format, std::forward<Arguments>(arguments)...),
              ErrorCause::kInputContent);
}

template <typename... Arguments>
[[noreturn]] void throw_memory_refusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kRefused, fmt::format(format, std::forward<Arguments>(arguments)...),
              ErrorCause::kMemoryLimit);
}

template <typename... Arguments>
[[noreturn]] void throw_unavailable(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorKind::kUnavailable, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace exactsplit
