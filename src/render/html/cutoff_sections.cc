#include <algorithm>
#include <nlohmann/json.hpp>

#include "render/evidence_text.h"
#include "render/html/chart.h"
#include "render/html/sections.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kStrategyStepCount = 10;
constexpr ptrdiff_t kNeighborCount = 2;

// Returns those bounds of a constraint that restrict it, times `scale`.
std::vector<double> list_limits(const Rational& minimum, const Rational& maximum, int scale) {
  std::vector<double> limits;
  if (minimum > 0) limits.push_back(round_to_double(scale * minimum));
  if (maximum < 1) limits.push_back(round_to_double(scale * maximum));
  return limits;
}

Markup render_charts(const CutoffSettings& cutoff, const Json& rule) {
  const std::vector<double> fraction_limits =
      list_limits(cutoff.min_selected_fraction, cutoff.max_selected_fraction, 1);
  Chart objectives{"Objective", fraction_limits};
  Chart rates{"Positive rate (%)", fraction_limits,
              list_limits(cutoff.min_positive_rate, cutoff.max_positive_rate, 100)};
  for (const Json& selection : rule.at("curve")) {
    const double row_count = selection.at("row_count");
    Chart::Point point{row_count / rule.at("scope_row_count").get<double>(),
                       100 * selection.at("positive_count").get<double>() / row_count,
                       selection.at("violations").empty(), selection.at("row_count") == rule.at("row_count")};
    rates.points.push_back(point);
    if (selection.at("value").is_null()) continue;
    point.value = selection.at("value");
    objectives.points.push_back(point);
  }
  return format_markup("{}{}", render_chart(objectives), render_chart(rates));
}

// Names a failed requirement on the evidence, because the other columns do not show it.
std::string describe_feasibility(const Json& selection) {
  if (selection.at("violations").empty()) return "met";
  const std::string name = selection.at("violations").front();
  const bool is_visible = name.ends_with("_fraction") || name.ends_with("_rate") || name == "min_selected_rows";
  return is_visible ? "violated" : "fails " + name;
}

// Lists the first selection that reaches each tenth of the scope, the policy's and its neighbors, and the largest one.
Markup render_strategy_table(const Json& rule) {
  const uint64_t scope_row_count = rule.at("scope_row_count");
  const auto& curve = rule.at("curve").get_ref<const Json::array_t&>();
  const ptrdiff_t policy_index =
      std::ranges::count_if(curve, [&](const Json& point) { return point.at("row_count") < rule.at("row_count"); });
  Markup rows;
  uint64_t previous_row_count = 0;
  uint64_t previous_positive_count = 0;
  for (const Json& point : curve) {
    const uint64_t row_count = point.at("row_count");
    const uint64_t positive_count = point.at("positive_count");
    const bool is_policy = row_count == rule.at("row_count");
    const bool is_near_policy = std::abs(&point - curve.data() - policy_index) <= kNeighborCount;
    const bool reaches_step =
        row_count * kStrategyStepCount / scope_row_count > previous_row_count * kStrategyStepCount / scope_row_count;
    if (!is_near_policy && !reaches_step && &point != &curve.back()) continue;
    const std::vector<std::string> cells = {
        (is_policy ? rule : point).at("threshold"),
        std::to_string(row_count),
        format_ratio(row_count, scope_row_count),
        format_ratio(positive_count, row_count),
        format_ratio(positive_count - previous_positive_count, row_count - previous_row_count),
        format_statistic(point.at("value")),
        describe_feasibility(point)};
    rows +=
        format_markup("<tr{}>{}</tr>\n", Markup{is_policy ? R"( class="policy")" : ""}, render_elements("td", cells));
    previous_row_count = row_count;
    previous_positive_count = positive_count;
  }
  return render_table(
      {"Threshold", "Rows", "Selection rate", "Cumulative rate", "Marginal rate", "Objective", "Constraints"}, rows);
}

std::string describe_scope(const Settings& settings, const PolicyCutoff& rule) {
  if (rule.node != 1) return "Leaf " + format_node_id(rule.node, rule.stratum);
  return rule.stratum ? describe_stratum(settings, rule.stratum) : "All rows";
}

Markup render_rule(const Policy& policy, const CutoffSettings& cutoff, const PolicyCutoff& rule, const Json& result) {
  const std::string treatment = rule.treatment ? " for " + format_treatment(policy.settings, *rule.treatment) : "";
  return format_markup(R"(<section><h3>{}: <b>{}</b> selects {} of {} rows{}{} <span class="violation">{}</span></h3>)"
                       R"(<div class="strategy"><div>{}</div>{}</div></section>)"
                       "\n",
                       describe_scope(policy.settings, rule), describe_selection(cutoff, rule),
                       format_ratio(result.at("row_count"), result.at("scope_row_count")),
                       result.at("scope_row_count").dump(), treatment, describe_replaced_treatment(policy, rule),
                       result.at("violations").empty() ? "" : describe_violations(result),
                       render_charts(cutoff, result), render_strategy_table(result));
}

std::string describe_goal(const CutoffSettings& cutoff) {
  const auto format_range = [](const Rational& minimum, const Rational& maximum) {
    return fmt::format("{:g}% to {:g}%", round_to_double(100 * minimum), round_to_double(100 * maximum));
  };
  std::string margins;
  if (cutoff.min_z_score > 0) {
    margins += fmt::format(" The uplift needs z > {:g} (min_z_score).", round_to_double(cutoff.min_z_score));
  }
  if (cutoff.rate_z_score > 0) {
    margins += fmt::format(" The positive rate must be {:g} standard errors inside its bounds (rate_z_score).",
                           round_to_double(cutoff.rate_z_score));
  }
  return fmt::format("Maximizes {} with at least {} rows, a selection rate of {} and a positive rate of {}.{}",
                     get_name(cutoff.objective), cutoff.min_selected_rows,
                     format_range(cutoff.min_selected_fraction, cutoff.max_selected_fraction),
                     format_range(cutoff.min_positive_rate, cutoff.max_positive_rate), margins);
}

}  // namespace

Markup render_cutoff_sections(const EvaluationView& evaluation) {
  const Policy& policy = evaluation.policy;
  if (evaluation.has_sums() && !policy.cutoffs.empty())
    return format_markup(R"(<h2 id="cutoffs">Cutoffs</h2>{})", render_table(build_cutoff_table(evaluation)));
  Markup sections;
  size_t rule_index = 0;
  for (size_t cutoff_index = 0; cutoff_index < policy.settings.cutoffs.size(); ++cutoff_index) {
    const CutoffSettings& cutoff = policy.settings.cutoffs[cutoff_index];
    sections += format_markup(
        R"(<h2 id="cutoff-{}">Cutoff {}</h2><p>{} {}</p><p>Dashed lines are the constraints, and curves are blue where )"
        "a threshold meets all requirements on these rows. The dot and the highlighted row are the policy's threshold. "
        "The other thresholds are quantiles "
        "of the score. The cumulative rate is the positive rate of the selection, and the marginal rate is that of "
        "the rows added since the line above. Both pool all treatments.</p>\n",
        cutoff_index, format_name(cutoff.name), describe_goal(cutoff),
        cutoff.objective == Objective::kUplift ? kUpliftCutoffText : "");
    for (; rule_index < policy.cutoffs.size() && policy.cutoffs[rule_index].name == cutoff.name; ++rule_index) {
      sections +=
          render_rule(policy, cutoff, policy.cutoffs[rule_index], evaluation.result.at("cutoffs").at(rule_index));
    }
  }
  return sections;
}

}  // namespace exactsplit
