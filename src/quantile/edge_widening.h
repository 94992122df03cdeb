#pragma once

#include <vector>

namespace exactsplit {

// If `edge` is a float32 or the shortest round-trip decimal of one, and its magnitude is below 2^18, returns the
// greater of these two values. Otherwise returns `edge`.
double widen_edge(double edge);

// Widens each of the ascending `edges`, and removes duplicates and those at or above the column's `max_value`.
void widen_edges(std::vector<double>& edges, double max_value);

}  // namespace exactsplit
