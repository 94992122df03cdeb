#include "render/qini_text.h"

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "render/rule_text.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr std::array kListedPercents = {10, 25, 50, 100};

double interpolate_gain(const Json& points, double share) {
  double previous_share = 0;
  double previous_gain = 0;
  for (const Json& point : points) {
    const double point_share = point.at("share");
    const double gain = point.at("gain");
    if (point_share >= share)
      return std::lerp(previous_gain, gain, (share - previous_share) / (point_share - previous_share));
    previous_share = point_share;
    previous_gain = gain;
  }
  return previous_gain;
}

}  // namespace

std::string describe_ranking(const Json& curve) {
  if (curve.at("score").is_null()) return "tree";
  return fmt::format("{}, {} first", format_name(curve.value("score", "")),
                     curve.value("select", "") == get_name(Selection::kAbove) ? "highest" : "lowest");
}

TextTable build_qini_table(const EvaluationView& evaluation) {
  TextTable table = {{"Ranking", "Qini area"}};
  for (const int percent : kListedPercents) table.front().push_back(fmt::format("Gain at {}%", percent));
  for (const Json& curve : evaluation.result.at("qini")) {
    table.push_back({describe_ranking(curve), format_statistic(curve.at("area"))});
    for (const int percent : kListedPercents)
      table.back().push_back(format_statistic(interpolate_gain(curve.at("points"), percent / 100.0)));
  }
  return table;
}

}  // namespace exactsplit
