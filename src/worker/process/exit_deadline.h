#pragma once

#include <chrono>
#include <thread>

namespace exactsplit {

// Ends the process with exit code 0 unless it is destroyed within `timeout`. A blocked system call cannot be cancelled,
// so this bounds the time for which a stopping worker joins its threads. A worker may be killed at any point.
class ExitDeadline {
 public:
  explicit ExitDeadline(std::chrono::seconds timeout);

 private:
  std::jthread thread_;
};

}  // namespace exactsplit
