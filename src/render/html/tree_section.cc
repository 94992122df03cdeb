#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>

#include "render/html/sections.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr double kDiagramWidth = 1200;
constexpr int kLevelHeight = 24;
constexpr double kCharacterWidth = 7;

std::string get_treatment_color(uint32_t treatment) {
  constexpr uint32_t kHueStep = 137;  // The golden angle, which keeps any number of hues apart.
  return treatment == 0 ? "#d5dae1" : fmt::format("hsl({} 65% 78%)", (70 + treatment * kHueStep) % 360);
}

// Returns the bound of an interval that is nearer to 0, or 0 if the interval contains it or is undefined.
double get_conservative_bound(const Json& interval) {
  return interval.is_null() ? 0 : std::clamp<double>(0, interval.at("lower"), interval.at("upper"));
}

class TreeRenderer {
 public:
  explicit TreeRenderer(const EvaluationView& evaluation) : evaluation_(evaluation), policy_(evaluation.policy) {
    for (const Json& leaf : evaluation.result.at("leaves")) {
      leaves_[leaf.at("id")] = &leaf;
      for (uint32_t id = leaf.at("id"); id > 0; id /= 2) {
        totals_[id].row_count += leaf.at("row_count").get<uint64_t>();
        totals_[id].positive_count += leaf.at("positive_count").get<uint64_t>();
      }
      for (const Json& uplift : leaf.at("uplift"))
        max_uplift_ = std::max(max_uplift_, std::abs(get_conservative_bound(uplift)));
    }
  }

  [[nodiscard]] Markup render_diagram() const {
    Markup legend;
    for (uint32_t treatment = 0; evaluation_.has_treatments() && treatment < policy_.settings.get_treatment_count();
         ++treatment) {
      legend += format_markup(" {}", render_treatment(treatment));
    }
    return format_markup(R"(<h2 id="tree">Tree</h2><p>Each box is a node, as wide as its share of the rows.{}</p>)"
                         R"(<svg class="tree" viewBox="0 0 {} {}" text-anchor="middle">{}</svg>)",
                         legend, kDiagramWidth, kLevelHeight * std::bit_width(policy_.nodes.back().id),
                         render_boxes(1, 0));
  }

  [[nodiscard]] Markup render_table() const {
    std::vector<std::string> header = {"Rule", "Leaf", "Rows", "Positive"};
    Markup heading{"<h2>Rules</h2>"};
    if (evaluation_.has_treatments()) {
      header.emplace_back("Treatment");
      for (const std::string& name : policy_.settings.treatment.values | std::views::drop(1))
        header.push_back(format_name(name));
      heading = format_markup(
          "<h2>Uplift by leaf and treatment</h2><p>The {} minus the control's, with its 95% interval. "
          "A cell is shaded if the interval excludes 0.</p>",
          describe_value_unit(policy_.settings));
    }
    return format_markup("{}<table><thead><tr>{}</tr></thead>\n{}</table>\n", heading, render_cells("th", header),
                         render_rows(1));
  }

 private:
  struct NodeTotals {
    uint64_t row_count = 0;
    uint64_t positive_count = 0;
  };

  [[nodiscard]] Markup render_treatment(uint32_t treatment) const {
    return format_markup(R"(<span class="treatment" style="background:{}">{}</span>)", get_treatment_color(treatment),
                         format_name(policy_.settings.treatment.values[treatment]));
  }

  [[nodiscard]] std::string describe_node(uint32_t id) const {
    return id == 1 ? "all rows" : describe_branch(*policy_.find_node(id / 2)->split, id % 2 == 0);
  }

  // Renders the subtree of the node `id`, whose box begins at `left`.
  [[nodiscard]] Markup render_boxes(uint32_t id, double left) const {
    const PolicyNode& node = *policy_.find_node(id);
    const auto get_width = [this](uint32_t node_id) {
      return kDiagramWidth * totals_.at(node_id).row_count / totals_.at(1).row_count;
    };
    const int top = kLevelHeight * (std::bit_width(id) - 1);
    Markup boxes = format_markup(
        R"(<a href="#node-{}"><rect x="{:.1f}" y="{}" width="{:.1f}" height="{}" fill="{}"><title>{}: {} rows</title></rect></a>)",
        id, left, top, get_width(id), kLevelHeight, get_treatment_color(node.treatment), describe_node(id),
        totals_.at(id).row_count);
    const std::string label = node.split ? format_name(node.split->feature) : std::to_string(id);
    if (kCharacterWidth * label.size() < get_width(id)) {
      boxes += format_markup(R"(<text x="{:.1f}" y="{}" dy="16">{}</text>)", left + get_width(id) / 2, top, label);
    }
    if (!node.split) return boxes;
    return format_markup("{}\n{}{}", boxes, render_boxes(2 * id, left),
                         render_boxes(2 * id + 1, left + get_width(2 * id)));
  }

  [[nodiscard]] Markup render_uplift_cell(const Json& uplift) const {
    if (uplift.is_null()) return {"<td>-</td>"};
    const double bound = get_conservative_bound(uplift);
    const double opacity = bound == 0 ? 0 : 0.12 + 0.5 * std::abs(bound) / max_uplift_;
    const int decimal_count = max_uplift_ == 0 ? 3 : std::clamp<int>(2 - std::floor(std::log10(max_uplift_)), 0, 6);
    return format_markup(
        R"html(<td style="background:rgb({0}/{1:.2f})">{2:+.{5}f}<small>{3:.{5}f}, {4:.{5}f}</small></td>)html",
        bound < 0 ? "235 120 40" : "50 130 230", opacity, uplift.at("estimate").get<double>(),
        uplift.at("lower").get<double>(), uplift.at("upper").get<double>(), decimal_count);
  }

  // Renders the subtree of the node `id` in preorder.
  [[nodiscard]] Markup render_rows(uint32_t id) const {
    const PolicyNode& node = *policy_.find_node(id);
    const auto [row_count, positive_count] = totals_.at(id);
    Markup cells = render_cells("td", {node.split ? "" : std::to_string(id), std::to_string(row_count),
                                       format_ratio(positive_count, row_count)});
    if (!node.split && evaluation_.has_treatments()) {
      cells += format_markup("<td>{}</td>", render_treatment(node.treatment));
      const Json& uplifts = leaves_.at(id)->at("uplift");
      for (size_t treatment = 1; treatment < uplifts.size(); ++treatment)
        cells += render_uplift_cell(uplifts[treatment]);
    }
    Markup row = format_markup(R"(<tr id="node-{}"><td class="rule" style="--depth:{}">{}</td>{}</tr>)", id,
                               std::bit_width(id) - 1, describe_node(id), cells);
    return node.split ? format_markup("{}\n{}\n{}", row, render_rows(2 * id), render_rows(2 * id + 1)) : row;
  }

  const EvaluationView& evaluation_;
  const Policy& policy_;
  std::map<uint32_t, const Json*> leaves_;
  std::map<uint32_t, NodeTotals> totals_;
  double max_uplift_ = 0;
};

}  // namespace

Markup render_tree_section(const EvaluationView& evaluation) {
  const TreeRenderer renderer(evaluation);
  return format_markup("{}\n{}", renderer.render_diagram(), renderer.render_table());
}

}  // namespace exactsplit
