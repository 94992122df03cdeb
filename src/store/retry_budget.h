#pragma once

#include <algorithm>
#include <mutex>

namespace exactsplit {

// A token bucket that successful requests fill and retries with a short backoff empty, so that the rate of those
// falls with the rate that the server allows. Thread-safe.
class RetryBudget {
 public:
  void add_tokens(int token_count) {
    const std::lock_guard lock(mutex_);
    token_count_ = std::min(token_count_ + token_count, kMaxTokenCount);
  }

  bool try_acquire_token() {
    const std::lock_guard lock(mutex_);
    if (token_count_ == 0) return false;
    --token_count_;
    return true;
  }

 private:
  static constexpr int kMaxTokenCount = 60;

  std::mutex mutex_;
  int token_count_ = kMaxTokenCount;
};

}  // namespace exactsplit
