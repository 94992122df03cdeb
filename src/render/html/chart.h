#pragma once

#include "render/html/markup.h"

namespace exactsplit {

// A value as a function of the selection rate, which runs from 0 to 1.
struct Chart {
  struct Point {
    double selection_rate = 0;
    double value = 0;
    bool is_feasible = false;
    bool is_policy = false;
  };

  std::string_view title;
  std::vector<double> selection_rate_limits;  // Drawn as vertical lines.
  std::vector<double> value_limits;           // Drawn as horizontal lines.
  std::vector<Point> points;                  // In ascending order of selection_rate.
  bool has_chord = false;                     // Draws a line from the origin to the last point, like a limit.
};

// Returns an SVG element. Thread-safe.
Markup render_chart(const Chart& chart);

}  // namespace exactsplit
