#include <nlohmann/json.hpp>

#include "render/html/chart.h"
#include "render/html/sections.h"
#include "render/qini_text.h"

namespace exactsplit {

Markup render_qini_section(const EvaluationView& evaluation) {
  if (!evaluation.has_qini_curves()) return {};
  Markup charts;
  for (const nlohmann::json& curve : evaluation.result.at("qini")) {
    Chart chart{.title = "Gain", .points = {{.is_feasible = true}}, .has_chord = true};
    for (const nlohmann::json& point : curve.at("points"))
      chart.points.push_back({point.at("share"), point.at("gain"), /*is_feasible=*/true});
    charts += format_markup("<div><h3>{}</h3>{}</div>", describe_ranking(curve), render_chart(chart));
  }
  return format_markup(
      R"(<h2 id="qini">Qini curves</h2><p>The gain is the {} of all rows minus the control's, if only the first rows )"
      "of a ranking are treated. A row gets its leaf's treatment, or if that is the control, the leaf's best other one "
      "in training. The tree ranks its leaves by that uplift in training. The dashed line is a random ranking, and the "
      R"(area lies between the two.</p>{}<div class="strategy">{}</div>)",
      describe_value_unit(evaluation.policy.settings, evaluation.result), render_table(build_qini_table(evaluation)),
      charts);
}

}  // namespace exactsplit
