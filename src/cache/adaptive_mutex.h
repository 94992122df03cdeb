#pragma once

#include <chrono>
#include <mutex>

namespace exactsplit {

// A mutex for critical sections of about a microsecond. It spins briefly before it sleeps, because waking a thread
// takes much longer than the section (journal/small-files.md).
class AdaptiveMutex {
 public:
  void lock() {
    constexpr std::chrono::microseconds kSpinTimeout{20};
    if (mutex_.try_lock()) return;
    const auto deadline = std::chrono::steady_clock::now() + kSpinTimeout;
    while (std::chrono::steady_clock::now() < deadline) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }

  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

}  // namespace exactsplit
