#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <set>
#include <vector>

namespace exactsplit {

// Returns the bin edges of `values` by their definition. NaN is missing.
inline std::vector<double> compute_expected_edges(std::vector<double> values, uint64_t max_bins) {
  std::erase_if(values, [](double value) { return std::isnan(value); });
  if (values.empty()) return {};
  std::ranges::sort(values);
  std::set<double> edges(values.begin(), values.end());
  if (edges.size() > max_bins) {
    edges.clear();
    for (uint64_t bin = 1; bin < max_bins; ++bin)
      edges.insert(values[(bin * values.size() + max_bins - 1) / max_bins - 1]);
  }
  edges.erase(values.back());
  return {edges.begin(), edges.end()};
}

}  // namespace exactsplit
