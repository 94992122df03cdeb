#pragma once

#include <chrono>
#include <mutex>

namespace exactsplit {

// Locks `mutex` for a critical section of about a microsecond. It spins briefly before it sleeps, because waking a
// thread takes much longer than the section (journal/small-files.md).
inline std::unique_lock<std::mutex> lock_adaptively(std::mutex& mutex) {
  constexpr std::chrono::microseconds kSpinTimeout{20};
  std::unique_lock lock(mutex, std::try_to_lock);
  if (lock) return lock;
  const auto deadline = std::chrono::steady_clock::now() + kSpinTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    if (lock.try_lock()) return lock;
  }
  lock.lock();
  return lock;
}

// A mutex that is always locked by lock_adaptively.
class AdaptiveMutex {
 public:
  void lock() { lock_adaptively(mutex_).release(); }
  void unlock() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

}  // namespace exactsplit
