#pragma once

#include <functional>
#include <thread>

#include "common/reading_scope.h"

namespace exactsplit {

// If a thread crashes inside a ReadingScope, calls `report_crash` on another thread and gives it a few seconds before
// the process ends. A signal from another process is not reported. At most one reporter may exist at a time.
class CrashReporter {
 public:
  explicit CrashReporter(std::function<void(const ReadingScope&)> report_crash);
  ~CrashReporter();

 private:
  std::jthread thread_;
};

}  // namespace exactsplit
