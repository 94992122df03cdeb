#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace exactsplit {

// Affects only when a job runs. The values are part of the protocol, in which 0 is the default.
enum class JobPriority : uint8_t { kNormal, kHigh, kLow };

inline constexpr auto kPriorityNames = std::to_array<std::string_view>({"normal", "high", "low"});

inline std::string_view get_priority_name(JobPriority priority) {
  return kPriorityNames.at(static_cast<size_t>(priority));
}

// Returns 0 for low, 1 for normal and 2 for high.
inline int get_priority_level(JobPriority priority) {
  return priority == JobPriority::kLow ? 0 : priority == JobPriority::kNormal ? 1 : 2;
}

}  // namespace exactsplit
