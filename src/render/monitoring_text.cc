#include "render/monitoring_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "render/rule_text.h"

namespace exactsplit {

using Json = nlohmann::json;

namespace {

std::string describe_distribution(const Json& entry) {
  if (entry.contains("score")) return "constraints.score " + format_name(entry.value("score", ""));
  return entry.at("cutoff").is_null() ? "leaves" : "cutoff " + format_name(entry.value("cutoff", ""));
}

}  // namespace

std::string describe_stability(const Json& entry) {
  const std::string index = "population stability index " + format_statistic(entry.at("psi"));
  if (entry.at("cutoff").is_null() && !entry.contains("score"))
    return fmt::format("the leaves' shares of the rows differ from training ({})", index);
  return fmt::format("{} selects {} of the rows{}, against {} in training ({})", describe_distribution(entry),
                     format_percentage(entry.at("selection_rate")),
                     entry.contains("score") ? " of the leaves with a threshold" : "",
                     format_percentage(entry.at("training_selection_rate")), index);
}

std::string summarize_violations(const Json& violations) {
  std::map<std::string, std::vector<std::string>> nodes_by_text;
  std::vector<std::string> texts;
  for (const Json& violation : violations) {
    if (violation.contains("limit")) {
      texts.push_back(fmt::format("the decisions violate {} of constraints.limits[{}]",
                                  violation.value("constraint", ""), violation.value("limit", 0)));
      continue;
    }
    const std::string text = fmt::format("cutoff {} violates {}", format_name(violation.value("cutoff", "")),
                                         violation.value("constraint", ""));
    std::optional<std::string> stratum;
    if (violation.contains("stratum")) stratum = violation.at("stratum").get<std::string>();
    nodes_by_text[text].push_back(format_node_id(violation.at("node"), stratum));
  }
  for (const auto& [text, nodes] : nodes_by_text) {
    texts.push_back(text);
    if (nodes.size() > 1) {
      texts.back() += fmt::format(" in {} of its scopes", nodes.size());
    } else if (nodes.front() != "1") {
      texts.back() += fmt::format(" in leaf {}", nodes.front());
    }
  }
  return fmt::to_string(fmt::join(texts, "; "));
}

TextTable build_stability_table(const Json& stability) {
  TextTable table = {{"Distribution", "Selected", "In training", "Stability index", "Drift"}};
  for (const Json& entry : stability) {
    table.push_back({describe_distribution(entry), format_percentage(entry.value("selection_rate", Json())),
                     format_percentage(entry.value("training_selection_rate", Json())),
                     fmt::format("{:.4f}", entry.at("psi").get<double>()), entry.at("has_drift") ? "yes" : "no"});
  }
  return table;
}

TextTable build_group_table(const Json& grouping) {
  TextTable table = {{"Decision", format_name(grouping.value("column", "")), "Group rows", "Rate", "Ratio"}};
  for (const Json& decision : grouping.at("decisions")) {
    if (std::ranges::max(decision.at("rates").get<std::vector<double>>()) == 0) continue;
    const std::string kind = decision.contains("cutoff") ? "cutoff" : "treatment";
    for (size_t index = 0; index < grouping.at("values").size(); ++index) {
      const Json& ratio = decision.at("ratios").at(index);
      const std::string value = grouping.at("values").at(index);
      std::string ratio_text = ratio.is_null() ? "-" : fmt::format("{:.3f}", ratio.get<double>());
      if (decision.value("reference", Json()) == Json(value)) ratio_text.insert(0, "reference ");
      table.push_back({kind + " " + format_name(decision.value(kind, "")),
                       value.empty() ? "(missing)" : format_name(value), grouping.at("row_counts").at(index).dump(),
                       format_percentage(decision.at("rates").at(index)), ratio_text});
    }
  }
  return table;
}

}  // namespace exactsplit
