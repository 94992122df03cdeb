#pragma once

#include <chrono>
#include <functional>
#include <thread>

namespace exactsplit {

// Polls `condition` and returns whether it became true within a minute.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace exactsplit
