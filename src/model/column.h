#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace exactsplit {

inline constexpr uint32_t kMaxBinCount = 65535;
// The limit on a column's numeric edges or categories.
inline constexpr uint32_t kMaxEdgeCount = kMaxBinCount - 1;

enum class ColumnKind { kNumeric, kCategorical };

// Returns "numeric" or "categorical".
std::string_view get_name(ColumnKind kind);

// A column that a job bins: a feature, a score, or both.
struct JobColumn {
  std::string name;
  ColumnKind kind = ColumnKind::kNumeric;
  bool is_feature = false;

  bool operator==(const JobColumn&) const = default;
};

}  // namespace exactsplit
