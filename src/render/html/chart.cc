#include "render/html/chart.h"

#include <algorithm>
#include <cmath>

namespace exactsplit {
namespace {

constexpr double kPlotWidth = 300;
constexpr double kPlotHeight = 110;
constexpr int kIntervalCount = 4;

constexpr char kChart[] = R"(<svg class="chart" role="img" aria-label="{0}" viewBox="-60 -28 380 160">
<text y="-10" font-weight="600">{0} by selection rate</text>{1}
<path class="grid" d="{2}"/><path class="limit" d="{3}"/><path stroke="#a5aebb" d="{4}"/><path stroke="#1d5fbf" d="{5}"/>{6}</svg>)";

// Its ticks are the multiples of `step` from first_tick to last_tick, which include 0.
struct ValueAxis {
  explicit ValueAxis(const Chart& chart) {
    std::vector<double> values = chart.value_limits;
    values.push_back(0);
    for (const Chart::Point& point : chart.points) values.push_back(point.value);
    auto [minimum, maximum] = std::ranges::minmax(values);
    if (minimum == maximum) maximum = 1;
    const double min_step = (maximum - minimum) / kIntervalCount;
    const double magnitude = std::pow(10, std::floor(std::log10(min_step)));
    for (const int factor : {10, 5, 2, 1}) {
      if (factor == 10 || factor * magnitude >= min_step) step = factor * magnitude;
    }
    first_tick = static_cast<int>(std::floor(minimum / step));
    last_tick = static_cast<int>(std::ceil(maximum / step));
  }

  [[nodiscard]] double get_position(double value) const {
    return kPlotHeight * (last_tick - value / step) / (last_tick - first_tick);
  }

  double step = 1;
  int first_tick;
  int last_tick;
};

std::string format_vertical_line(double rate) { return fmt::format("M{:.1f} 0v{}", kPlotWidth * rate, kPlotHeight); }
std::string format_horizontal_line(double position) { return fmt::format("M0 {:.1f}h{}", position, kPlotWidth); }

}  // namespace

Markup render_chart(const Chart& chart) {
  const ValueAxis axis(chart);
  Markup labels;
  std::string grid;
  for (int tick = axis.first_tick; tick <= axis.last_tick; ++tick) {
    const double position = axis.get_position(tick * axis.step);
    grid += format_horizontal_line(position);
    labels +=
        format_markup(R"(<text x="-6" y="{:.1f}" dy="4" text-anchor="end">{:g}</text>)", position, tick * axis.step);
  }
  for (int tick = 0; tick <= kIntervalCount; ++tick) {
    const double rate = static_cast<double>(tick) / kIntervalCount;
    grid += format_vertical_line(rate);
    labels += format_markup(R"(<text x="{}" y="{}" dy="16" text-anchor="middle">{}%</text>)", kPlotWidth * rate,
                            kPlotHeight, 100 * rate);
  }
  std::string limits;
  for (const double rate : chart.selection_rate_limits) limits += format_vertical_line(rate);
  for (const double value : chart.value_limits) limits += format_horizontal_line(axis.get_position(value));
  if (chart.has_chord) {
    limits += fmt::format("M0 {:.1f}L{} {:.1f}", axis.get_position(0), kPlotWidth,
                          axis.get_position(chart.points.back().value));
  }

  std::string path;
  std::string feasible_path;
  Markup marker;
  bool was_feasible = false;
  for (const Chart::Point& point : chart.points) {
    const double x = kPlotWidth * point.selection_rate;
    const double y = axis.get_position(point.value);
    const std::string position = fmt::format("{:.1f} {:.1f}", x, y);
    path += (path.empty() ? "M" : "L") + position;
    if (point.is_feasible) feasible_path += was_feasible ? "L" + position : "M" + position + "h0";
    was_feasible = point.is_feasible;
    if (point.is_policy) marker = format_markup(R"(<circle cx="{:.1f}" cy="{:.1f}" r="4" fill="#e07b00"/>)", x, y);
  }
  return format_markup(kChart, chart.title, labels, grid, limits, path, feasible_path, marker);
}

}  // namespace exactsplit
