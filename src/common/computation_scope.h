#pragma once

#include <chrono>
#include <functional>
#include <utility>

namespace exactsplit {

// While it exists, check_computation on the constructing thread calls `check` about once a millisecond.
class ComputationScope {
 public:
  // `check` may block, and throws to end the computation.
  explicit ComputationScope(std::function<void()> check)
      : check_(std::move(check)), outer_scope_(std::exchange(current, this)) {}
  ComputationScope(const ComputationScope&) = delete;
  ComputationScope& operator=(const ComputationScope&) = delete;
  ~ComputationScope() { current = outer_scope_; }

 private:
  friend void check_computation();

  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kCheckInterval{1};
  static inline thread_local ComputationScope* current = nullptr;

  std::function<void()> check_;
  ComputationScope* outer_scope_;
  Clock::time_point check_time_ = Clock::now() + kCheckInterval;
};

// Call it in each iteration of a loop with arbitrary-precision arithmetic, whose time the input's size does not bound.
// It reads the clock, and throws what the scope's check throws. Without a ComputationScope it does nothing.
inline void check_computation() {
  ComputationScope* scope = ComputationScope::current;
  if (scope == nullptr || ComputationScope::Clock::now() < scope->check_time_) return;
  scope->check_();
  scope->check_time_ = ComputationScope::Clock::now() + ComputationScope::kCheckInterval;
}

}  // namespace exactsplit
