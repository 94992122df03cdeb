#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "render/html/sections.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr double kPlotWidth = 300;
constexpr double kPlotHeight = 100;
constexpr uint64_t kStrategyStepCount = 10;

constexpr char kChart[] = R"(<svg class="chart" role="img" aria-label="{0}" width="400" viewBox="-80 -28 400 150">
<text y="-10" font-weight="600">{0} by selection rate</text><rect width="{1}" height="{2}" fill="none" stroke="#c9d0da"/>
<g text-anchor="end"><text x="-8" y="8">{3}</text><text x="-8" y="{2}">{4}</text></g>
<g text-anchor="middle"><text y="{2}" dy="16">0%</text><text x="{1}" y="{2}" dy="16">100%</text></g>
<path stroke="#b4bcc8" d="{5}"/><path stroke="#1d5fbf" d="{6}"/>{7}</svg>)";

// Plots get_value(point), which may be null, against the selection rate, for the points of the curve of `rule`.
Markup render_chart(std::string_view title, const Json& rule, const std::function<Json(const Json&)>& get_value) {
  std::vector<std::pair<const Json*, double>> points;
  double minimum = 0;
  double maximum = 0;
  for (const Json& point : rule.at("curve")) {
    if (get_value(point).is_null()) continue;
    points.emplace_back(&point, get_value(point));
    minimum = std::min(minimum, points.back().second);
    maximum = std::max(maximum, points.back().second);
  }
  if (minimum == maximum) maximum = 1;
  std::string path;
  std::string feasible_path;
  Markup marker;
  bool was_feasible = false;
  for (const auto& [point, value] : points) {
    const double x = kPlotWidth * point->at("row_count").get<double>() / rule.at("scope_row_count").get<double>();
    const double y = kPlotHeight * (maximum - value) / (maximum - minimum);
    const std::string position = fmt::format("{:.1f} {:.1f}", x, y);
    path += (path.empty() ? "M" : "L") + position;
    const bool is_feasible = point->at("violations").empty();
    if (is_feasible) feasible_path += was_feasible ? "L" + position : "M" + position + "h0";
    was_feasible = is_feasible;
    if (point->at("row_count") == rule.at("row_count"))
      marker = format_markup(R"(<circle cx="{:.1f}" cy="{:.1f}" r="4" fill="#e07b00"/>)", x, y);
  }
  return format_markup(kChart, title, kPlotWidth, kPlotHeight, format_statistic(maximum), format_statistic(minimum),
                       path, feasible_path, marker);
}

// Lists the first selection that reaches each tenth of the scope, the policy's selection, and the largest one.
Markup render_strategy_table(const Json& rule) {
  const uint64_t scope_row_count = rule.at("scope_row_count");
  Markup rows =
      format_markup("<tr>{}</tr>\n", render_cells("th", {"Threshold", "Rows", "Selection rate", "Cumulative rate",
                                                         "Marginal rate", "Objective", "Constraints"}));
  uint64_t previous_row_count = 0;
  uint64_t previous_positive_count = 0;
  for (const Json& point : rule.at("curve")) {
    const uint64_t row_count = point.at("row_count");
    const uint64_t positive_count = point.at("positive_count");
    const bool is_policy = row_count == rule.at("row_count");
    const bool reaches_step =
        row_count * kStrategyStepCount / scope_row_count > previous_row_count * kStrategyStepCount / scope_row_count;
    if (!is_policy && !reaches_step && &point != &rule.at("curve").back()) continue;
    const std::vector<std::string> cells = {
        (is_policy ? rule : point).at("threshold"),
        std::to_string(row_count),
        format_ratio(row_count, scope_row_count),
        format_ratio(positive_count, row_count),
        format_ratio(positive_count - previous_positive_count, row_count - previous_row_count),
        format_statistic(point.at("value")),
        point.at("violations").empty() ? "met" : "violated"};
    rows += format_markup("<tr{}>{}</tr>\n", Markup{is_policy ? R"( class="policy")" : ""}, render_cells("td", cells));
    previous_row_count = row_count;
    previous_positive_count = positive_count;
  }
  return format_markup("<table>{}</table>", rows);
}

Markup render_rule(const Settings& settings, const CutoffSettings& cutoff, const PolicyCutoff& rule,
                   const Json& result) {
  const bool is_global = rule.node == 1;
  std::string selection = describe_selection(cutoff, rule);
  if (rule.treatment) selection += " for " + format_name(settings.treatment.values[*rule.treatment]);
  const auto get_positive_percentage = [](const Json& point) {
    return 100 * point.at("positive_count").get<double>() / point.at("row_count").get<double>();
  };
  return format_markup(
      R"(<details{}><summary>{}: <b>{}</b> selects {} of {} rows <span class="violation">{}</span></summary>)"
      "<div><div>{}{}</div>{}</div></details>\n",
      is_global ? " open" : "", is_global ? "All rows" : fmt::format("Leaf {}", rule.node), selection,
      format_ratio(result.at("row_count"), result.at("scope_row_count")), result.at("scope_row_count").dump(),
      result.at("violations").empty() ? "" : describe_violations(result),
      render_chart("Objective", result, [](const Json& point) { return point.at("value"); }),
      render_chart("Positive rate (%)", result, get_positive_percentage), render_strategy_table(result));
}

std::string describe_goal(const CutoffSettings& cutoff) {
  const auto format_range = [](const Rational& minimum, const Rational& maximum) {
    return fmt::format("{:g}% to {:g}%", round_to_double(100 * minimum), round_to_double(100 * maximum));
  };
  return fmt::format("Maximizes {} with at least {} rows, a selection rate of {} and a positive rate of {}.",
                     get_name(cutoff.objective), cutoff.min_selected_rows,
                     format_range(cutoff.min_selected_fraction, cutoff.max_selected_fraction),
                     format_range(cutoff.min_positive_rate, cutoff.max_positive_rate));
}

}  // namespace

Markup render_cutoff_sections(const EvaluationView& evaluation) {
  const Policy& policy = evaluation.policy;
  Markup sections;
  size_t rule_index = 0;
  for (size_t cutoff_index = 0; cutoff_index < policy.settings.cutoffs.size(); ++cutoff_index) {
    const CutoffSettings& cutoff = policy.settings.cutoffs[cutoff_index];
    sections += format_markup(
        R"(<h2 id="cutoff-{}">Cutoff {}</h2><p>{} Curves are blue where these constraints hold. The dot and the highlighted )"
        "row are the policy's threshold. The cumulative rate is the positive rate of the selection, and the marginal "
        "rate "
        "is that of the rows added since the line above.</p>\n",
        cutoff_index, format_name(cutoff.name), describe_goal(cutoff));
    for (; rule_index < policy.cutoffs.size() && policy.cutoffs[rule_index].name == cutoff.name; ++rule_index) {
      sections += render_rule(policy.settings, cutoff, policy.cutoffs[rule_index],
                              evaluation.result.at("cutoffs").at(rule_index));
    }
  }
  return sections;
}

}  // namespace exactsplit
