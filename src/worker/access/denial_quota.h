#pragma once

#include <bit>
#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace exactsplit {

// Selects the denials that one worker writes to the audit log: for each name and UTC day the first kLoggedCount, and
// then those whose ordinal is a power of two. Thread-safe.
class DenialQuota {
 public:
  static constexpr uint64_t kLoggedCount = 100;

  // Returns the denial's ordinal, from 1, if it must be written. `name` is that of a stored token, or empty.
  std::optional<uint64_t> count_denial(const std::string& name, std::chrono::system_clock::time_point time) {
    const std::scoped_lock lock(mutex_);
    if (const auto day = std::chrono::floor<std::chrono::days>(time); day > day_) {
      day_ = day;
      counts_by_name_.clear();
    }
    const uint64_t count = ++counts_by_name_[name];
    return count <= kLoggedCount || std::has_single_bit(count) ? std::optional(count) : std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::chrono::sys_days day_;
  std::map<std::string, uint64_t> counts_by_name_;
};

}  // namespace exactsplit
