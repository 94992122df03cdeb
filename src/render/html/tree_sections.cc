#include <algorithm>
#include <bit>
#include <cmath>
#include <nlohmann/json.hpp>

#include "render/evidence_text.h"
#include "render/html/sections.h"
#include "render/rule_text.h"
#include "render/runner_up_table.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

// More columns would not fit on A4 paper.
constexpr uint32_t kTreatmentsPerTable = 7;

std::string get_treatment_color(uint32_t treatment) {
  constexpr uint32_t kHueStep = 137;  // The golden angle, which keeps any number of hues apart.
  return treatment == 0 ? "#d5dae1" : fmt::format("hsl({} 65% 82%)", (70 + treatment * kHueStep) % 360);
}

// Returns the bound of an interval that is nearer to 0, or 0 if the interval contains it or is undefined.
double get_conservative_bound(const Json& interval) {
  return interval.is_null() ? 0 : std::clamp<double>(0, interval.at("lower"), interval.at("upper"));
}

std::string describe_rounded_branch(PolicySplit split, bool is_left) {
  constexpr int kDigitCount = 4;
  const double scale = std::pow(10, std::max(0.0, kDigitCount - std::ceil(std::log10(std::abs(split.threshold)))));
  if (std::isfinite(scale)) split.threshold = std::round(split.threshold * scale) / scale;
  return describe_branch(split, is_left);
}

// Lets a name that is wider than its box wrap after an underscore.
Markup render_wrappable_text(std::string_view text) {
  Markup markup;
  for (const char character : escape_html(text))
    markup.html.append(1, character).append(character == '_' ? "<wbr>" : "");
  return markup;
}

class TreeRenderer {
 public:
  explicit TreeRenderer(const EvaluationView& evaluation)
      : evaluation_(evaluation), policy_(evaluation.policy), totals_(policy_.nodes.size()) {
    for (const PolicyNode& node : policy_.nodes) {
      if (node.split) continue;
      const Json& result = evaluation.result.at("leaves").at(leaves_.size());
      leaves_.push_back({&node, &result});
      level_count_ = std::max<int>(level_count_, std::bit_width(node.id));
      for (const PolicyNode* ancestor = &node; ancestor != nullptr; ancestor = find_parent(policy_, *ancestor)) {
        NodeTotals& totals = totals_[get_index(*ancestor)];
        totals.row_count += result.at("row_count").get<uint64_t>();
        totals.share += result.value("share", 0.0);
        ++totals.leaf_count;
      }
      for (const Json& uplift : result.at("uplift"))
        max_uplift_ = std::max(max_uplift_, std::abs(get_conservative_bound(uplift)));
    }
  }

  [[nodiscard]] Markup render_diagram() const {
    Markup rows;
    for (const PolicyNode& node : policy_.nodes) {
      if (node.id == 1) append_diagram_rows(node, describe_stratum(policy_.settings, node.stratum), {}, rows);
    }
    return format_markup(
        R"(<h2 id="tree">Tree</h2><p>Read from left to right. Each box is a node, with its id and its rounded condition.</p>)"
        R"(<table class="tree"><col span="{0}"><col style="width:7em"><col style="width:10em"><col style="width:6em">)"
        R"(<thead><tr><th colspan="{0}">Conditions</th><th>Leaf</th><th>Treatment</th><th>Rows</th></tr></thead>{1}</table>)",
        level_count_, rows);
  }

  [[nodiscard]] Markup render_leaf_table() const {
    std::vector<std::string> header = {"Leaf", "Rule", "Rows"};
    const std::string measure = evaluation_.has_sums() ? "Value" : "Positive";
    Markup introduction;
    if (evaluation_.has_treatments()) {
      header.insert(header.end(),
                    {"Treatment", measure + " under it", measure + " under control", "Evidence in training"});
      introduction = format_markup("<p>{}</p>", describe_required_evidence(policy_));
    } else {
      header.push_back(measure);
    }
    Markup rows;
    for (const auto& [node, result] : leaves_) {
      ClassCounts counts;
      for (const Json& pair : result->at("counts")) counts.insert(counts.end(), pair.begin(), pair.end());
      const auto format_measure = [&, &leaf = *result](uint32_t treatment) {
        return evaluation_.has_sums() ? format_estimate(leaf.at("values").at(treatment))
                                      : format_positive_rate(counts, treatment);
      };
      Markup cells = format_markup("<td>{}</td>", format_measure(node->treatment));
      if (evaluation_.has_treatments()) {
        cells = format_markup(R"({}{}<td>{}</td><td class="text">{}</td>)", render_treatment_cell(*node), cells,
                              format_measure(0), describe_evidence(policy_, *node));
      }
      rows += format_markup(R"(<tr id="node-{}"><td>{}</td><td class="text rule">{}</td><td>{}</td>{}</tr>)"
                            "\n",
                            get_index(*node), format_node_id(*node), describe_rule(policy_, *node),
                            result->at("row_count").dump(), cells);
    }
    return format_markup(R"(<h2 id="leaves">Leaves</h2>{}{})", introduction, render_table(header, rows));
  }

  [[nodiscard]] Markup render_uplift_tables() const {
    if (!evaluation_.has_treatments()) return {};
    Markup tables = format_markup(
        "<h2>Uplift by leaf and treatment</h2><p>The {} minus the control's, with its 95% interval. A cell is shaded "
        "if the interval excludes 0, and outlined for the leaf's treatment.</p>",
        describe_value_unit(policy_.settings, evaluation_.result));
    for (uint32_t begin = 1; begin < policy_.settings.get_treatment_count(); begin += kTreatmentsPerTable) {
      const uint32_t end = std::min(begin + kTreatmentsPerTable, policy_.settings.get_treatment_count());
      std::vector<std::string> header = {"Leaf"};
      for (uint32_t treatment = begin; treatment < end; ++treatment)
        header.push_back(format_treatment(policy_.settings, treatment));
      Markup rows;
      for (const auto& [node, result] : leaves_) {
        Markup cells;
        for (uint32_t treatment = begin; treatment < end; ++treatment) {
          cells += render_uplift_cell(result->at("uplift").at(treatment), treatment == node->treatment);
        }
        rows += format_markup("<tr><td>{}</td>{}</tr>\n", format_node_id(*node), cells);
      }
      tables += render_table(header, rows);
    }
    return tables;
  }

 private:
  struct NodeTotals {
    uint64_t row_count = 0;
    uint64_t leaf_count = 0;
    double share = 0;  // Only with sums.
  };
  struct Leaf {
    const PolicyNode* node;
    const Json* result;
  };

  [[nodiscard]] size_t get_index(const PolicyNode& node) const { return &node - policy_.nodes.data(); }

  [[nodiscard]] Markup render_treatment_cell(const PolicyNode& node) const {
    return format_markup(R"(<td class="name" style="background:{}">{}</td>)", get_treatment_color(node.treatment),
                         format_treatment(policy_.settings, node.treatment));
  }

  // Appends one table row for each leaf under `node`. The first begins with `cells`, the ancestors that start there.
  void append_diagram_rows(const PolicyNode& node, std::string_view condition, Markup cells, Markup& rows) const {
    const auto [row_count, leaf_count, share] = totals_[get_index(node)];
    cells += format_markup(
        R"(<td rowspan="{0}" colspan="{1}" style="background:{2}"><div><i>{4}{5}</i> {3}</div></td>)", leaf_count,
        node.split ? 1 : level_count_ + 1 - std::bit_width(node.id), get_treatment_color(node.treatment),
        render_wrappable_text(condition), node.id, format_fixed_mark(policy_.settings, node));
    if (!node.split) {
      rows += format_markup(
          R"(<tr>{}<td><a href="#node-{}">Leaf {}</a></td>{}<td>{}</td></tr>)"
          "\n",
          cells, get_index(node), format_node_id(node), render_treatment_cell(node),
          evaluation_.has_sums() ? format_share(share) : format_ratio(row_count, evaluation_.result.at("row_count")));
      return;
    }
    for (const bool is_left : {true, false}) {
      append_diagram_rows(*policy_.find_node(2 * node.id + (is_left ? 0 : 1), node.stratum),
                          describe_rounded_branch(*node.split, is_left), std::exchange(cells, {}), rows);
    }
  }

  [[nodiscard]] Markup render_uplift_cell(const Json& uplift, bool is_assigned) const {
    if (uplift.is_null()) return {"<td>-</td>"};
    const double bound = get_conservative_bound(uplift);
    const double opacity = bound == 0 ? 0 : 0.12 + 0.5 * std::abs(bound) / max_uplift_;
    const int decimal_count = max_uplift_ == 0 ? 3 : std::clamp<int>(2 - std::floor(std::log10(max_uplift_)), 0, 6);
    return format_markup(
        R"html(<td class="{6}" style="background:rgb({0}/{1:.2f})">{2:+.{5}f}<small>{3:.{5}f}, {4:.{5}f}</small></td>)html",
        bound < 0 ? "235 120 40" : "50 130 230", opacity, uplift.at("estimate").get<double>(),
        uplift.at("lower").get<double>(), uplift.at("upper").get<double>(), decimal_count,
        is_assigned ? "assigned" : "");
  }

  const EvaluationView& evaluation_;
  const Policy& policy_;
  std::vector<NodeTotals> totals_;  // By index in policy.nodes.
  std::vector<Leaf> leaves_;
  int level_count_ = 0;
  double max_uplift_ = 0;
};

Markup render_runner_ups(const Policy& policy) {
  const TextTable table = create_runner_up_table(policy);
  if (table.empty()) return {};
  return format_markup(R"(<h2 id="runner-ups">Runner-ups in training</h2><p>{}</p>{})", kRunnerUpText,
                       render_table(table));
}

}  // namespace

Markup render_tree_sections(const EvaluationView& evaluation) {
  const TreeRenderer renderer(evaluation);
  return format_markup("{}\n{}{}{}", renderer.render_diagram(), renderer.render_leaf_table(),
                       renderer.render_uplift_tables(), render_runner_ups(evaluation.policy));
}

}  // namespace exactsplit
