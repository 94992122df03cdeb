#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>

namespace exactsplit {

// Grants an S3 client's connections in order of arrival, which the SDK's pool does not. Thread-safe.
class ConnectionQueue {
 public:
  explicit ConnectionQueue(int64_t connection_count) : free_count_(connection_count) {}

  // Blocks until the caller has a connection. A thread must not hold two.
  void acquire_connection();
  void release_connection();

 private:
  struct Waiter {
    std::condition_variable condition;
    bool has_connection = false;
  };

  std::mutex mutex_;
  int64_t free_count_;  // 0 unless waiters_ is empty.
  std::deque<Waiter*> waiters_;
};

// While it exists, the calling thread enters each ConnectionQueue at the front, and waits for no RequestPacer.
class ConnectionPriorityScope {
 public:
  ConnectionPriorityScope();
  ConnectionPriorityScope(const ConnectionPriorityScope&) = delete;
  ConnectionPriorityScope& operator=(const ConnectionPriorityScope&) = delete;
  ~ConnectionPriorityScope();

  static bool is_active();
};

}  // namespace exactsplit
