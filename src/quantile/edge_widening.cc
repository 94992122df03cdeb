#include "quantile/edge_widening.h"

#include <fast_float/fast_float.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>

namespace exactsplit {
namespace {

// The product of each with a float32 is exact in float64.
constexpr std::array kPowersOfTen = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12};

// Returns the float64 nearest to the shortest round-trip decimal of `value`, whose magnitude is below 2^23.
double find_shortest_decimal(float value) {
  // Decimals with digit_count fraction digits are farther apart than adjacent float32s, so at most one rounds to
  // `value`. Those with one more digit are closer together.
  constexpr double kDigitsPerBit = 0.30103;
  const uint32_t fraction_bit_count = 150 - (std::bit_cast<uint32_t>(std::abs(value)) >> 23);
  const auto digit_count = static_cast<uint32_t>(fraction_bit_count * kDigitsPerBit);
  if (digit_count + 1 < kPowersOfTen.size()) {
    const auto round_value = [value](double scale) { return std::rint(value * scale) / scale; };
    const std::array decimals = {round_value(kPowersOfTen[digit_count]), round_value(kPowersOfTen[digit_count + 1])};
    return decimals[static_cast<float>(decimals[0]) != value];
  }
  std::array<char, 16> text;
  const char* end = std::to_chars(text.begin(), text.end(), value, std::chars_format::scientific).ptr;
  double decimal = 0;
  fast_float::from_chars(text.data(), end, decimal);
  return decimal;
}

}  // namespace

double widen_edge(double edge) {
  constexpr double kMagnitudeLimit = 1 << 18;
  if (std::abs(edge) >= kMagnitudeLimit || edge == static_cast<int32_t>(edge)) return edge;
  const auto float32 = static_cast<float>(edge);
  const double decimal = find_shortest_decimal(float32);
  return edge == float32 || edge == decimal ? std::max<double>(float32, decimal) : edge;
}

void widen_edges(std::vector<double>& edges, double max_value) {
  std::ranges::transform(edges, edges.begin(), widen_edge);
  if (!std::ranges::is_sorted(edges)) std::ranges::sort(edges);
  edges.erase(std::unique(edges.begin(), std::ranges::lower_bound(edges, max_value)), edges.end());
}

}  // namespace exactsplit
