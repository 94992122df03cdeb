#include "quantile/edge_widening.h"

#include <fast_float/fast_float.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

namespace exactsplit {

double widen_edge(double edge) {
  constexpr double kMagnitudeLimit = 1 << 18;
  if (std::abs(edge) >= kMagnitudeLimit || edge == static_cast<int32_t>(edge)) return edge;
  const auto float32 = static_cast<float>(edge);
  std::array<char, 16> text;
  const char* end = std::to_chars(text.begin(), text.end(), float32, std::chars_format::scientific).ptr;
  double decimal = 0;
  fast_float::from_chars(text.data(), end, decimal);
  return edge == float32 || edge == decimal ? std::max<double>(float32, decimal) : edge;
}

void widen_edges(std::vector<double>& edges, double max_value) {
  std::ranges::transform(edges, edges.begin(), widen_edge);
  if (!std::ranges::is_sorted(edges)) std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), std::ranges::lower_bound(edges, max_value)), edges.end());
}

}  // namespace exactsplit
