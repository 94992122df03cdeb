#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>

#include "common/canonical_json.h"
#include "render/allocation_text.h"
#include "render/evidence_text.h"
#include "render/html/sections.h"
#include "render/monitoring_text.h"
#include "render/randomization_text.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxListedPathCount = 10;

std::string describe_difference(const Json& interval, std::string_view baseline) {
  if (interval.is_null()) return fmt::format("cannot be compared with {}, because a treatment has no rows", baseline);
  if (interval.at("lower") == 0 && interval.at("upper") == 0) return fmt::format("equals {}", baseline);
  const char* relation = "does not clearly differ from";
  if (interval.at("lower") > 0) relation = "is better than";
  if (interval.at("upper") < 0) relation = "is worse than";
  return fmt::format("{} {}: {}{} {}", relation, baseline, interval.at("estimate") > 0 ? "+" : "",
                     format_estimate(interval), format_bounds(interval));
}

// Returns a warning for each cutoff that selects none of the evaluated rows, by its name.
std::map<std::string, std::string> describe_empty_cutoffs(const EvaluationView& evaluation) {
  std::map<std::string, std::string> warnings;
  for (const Json& entry : evaluation.result.at("stability")) {
    if (entry.at("cutoff").is_null() || entry.at("selection_rate") > 0) continue;
    const std::string name = entry.at("cutoff");
    warnings[name] = fmt::format("Cutoff {} selects no row: {}.", format_name(name),
                                 entry.at("training_selection_rate") > 0
                                     ? "none of these rows passes its threshold"
                                     : "in training, no threshold with a positive objective met its constraints and "
                                       "its required evidence");
  }
  return warnings;
}

Markup render_verdict(const EvaluationView& evaluation) {
  const Json& result = evaluation.result;
  std::vector<std::string> findings;
  if (assigns_only_control(evaluation.policy)) {
    findings.emplace_back(kNoEvidenceText);
  } else if (evaluation.has_treatments()) {
    const Json& values = result.at("value");
    const std::string best_single = "giving everyone " + describe_best_single_treatment(evaluation);
    findings.push_back(fmt::format("The policy{} {}.", evaluation.policy.allocation ? ", with its limits," : "'s tree",
                                   describe_difference(values.at("policy_minus_control"), "the control")));
    findings.push_back(fmt::format("It {}.", describe_difference(values.at("policy_minus_best_single"), best_single)));
    if (evaluation.has_sums()) {
      findings.push_back(
          fmt::format("It {}.", describe_difference(values.at("policy_minus_logged"), "the logged treatments")));
    }
  }
  const std::map<std::string, std::string> empty_cutoffs = describe_empty_cutoffs(evaluation);
  for (const Json& cutoff : result.at("cutoff_values")) {
    if (empty_cutoffs.contains(cutoff.value("name", ""))) continue;
    findings.push_back(fmt::format("Treating only the rows that cutoff {} selects {}.",
                                   format_name(cutoff.value("name", "")),
                                   describe_difference(cutoff.at("policy_minus_control"), "the control")));
  }
  std::vector<std::string> warnings;
  std::ranges::copy(empty_cutoffs | std::views::values, std::back_inserter(warnings));
  if (!result.at("violations").empty()) {
    warnings.push_back(fmt::format("On these rows, {}.", summarize_violations(result.at("violations"))));
  } else if (!evaluation.policy.cutoffs.empty() && empty_cutoffs.empty()) {
    findings.emplace_back("Every cutoff meets its fraction and rate constraints.");
  }
  for (const Json& entry : result.at("stability")) {
    if (entry.at("has_drift")) warnings.push_back(fmt::format("Drift: {}.", describe_stability(entry)));
  }
  if (evaluation.has_treatments()) findings.push_back(describe_randomization(result, evaluation.policy.settings));
  if (const auto omission = describe_omitted_checks(result)) warnings.push_back(*omission);
  (result.at("training_overlap") == "none" ? findings : warnings)
      .push_back(fmt::format("The rows {}.", describe_training_overlap(evaluation.result.at("training_overlap"))));
  return format_markup(R"(<div class="verdict"><b>Verdict</b> {}<ul>{}</ul><ul class="violation">{}</ul></div>)",
                       evaluation.has_treatments()
                           ? fmt::format("(differences in {}, with 95% intervals)",
                                         describe_value_unit(evaluation.policy.settings, result))
                           : "",
                       render_elements("li", findings), render_elements("li", warnings));
}

Markup render_settings(const EvaluationView& evaluation, const std::vector<std::string>& input_paths) {
  const Policy& policy = evaluation.policy;
  const Settings& settings = policy.settings;
  Markup entries;
  const auto add_entry = [&](const char* term, const std::string& text) {
    entries += format_markup("<dt>{}</dt><dd>{}</dd>\n", term, text);
  };
  std::string paths = fmt::to_string(
      fmt::join(input_paths | std::views::take(kMaxListedPathCount) | std::views::transform(format_name), ", "));
  if (input_paths.size() > kMaxListedPathCount)
    paths += fmt::format(" and {} more", input_paths.size() - kMaxListedPathCount);
  add_entry("Input", paths);
  add_entry("Evaluated", describe_evaluated_rows(evaluation));
  add_entry("Policy", fmt::format("{}, trained on {} rows{}", evaluation.result.value("policy", ""), policy.row_count,
                                  settings.filter.empty() ? "" : " with " + describe_filter(settings.filter)));
  const bool has_outcome = evaluation.result.contains("/roles/outcome"_json_pointer);
  if (evaluation.has_sums()) add_entry("Estimates", describe_roles(evaluation.result.at("roles")));
  if (!has_outcome) {
    add_entry("Label", fmt::format("column {}; {} is positive and {} is negative", format_name(settings.label.column),
                                   format_name(settings.label.values[1]), format_name(settings.label.values[0])));
  }
  if (settings.treatment.column) {
    add_entry("Treatment", fmt::format("column {}; {} is the control", format_name(*settings.treatment.column),
                                       format_treatment(settings, 0)));
  }
  if (settings.treatment.strata) {
    add_entry(
        "Strata",
        fmt::format("column {}; treatments are compared within each stratum, and strata are weighted by their rows",
                    format_name(*settings.treatment.strata)));
  }
  if (has_outcome) return format_markup("<dl>{}</dl>", entries);
  std::vector<std::string> payoffs;
  payoffs.reserve(settings.payoffs.size());
  for (const auto& [negative, positive] : settings.payoffs) {
    payoffs.push_back(fmt::format("{}: {} if positive, else {}", format_treatment(settings, payoffs.size()),
                                  format_number(round_to_double(positive)), format_number(round_to_double(negative))));
  }
  add_entry("Payoffs", has_default_payoffs(settings) ? "1 if positive, else 0, so each value is a positive rate"
                                                     : fmt::to_string(fmt::join(payoffs, "; ")));
  return format_markup("<dl>{}</dl>", entries);
}

}  // namespace

Markup render_summary_sections(const EvaluationView& evaluation, const std::vector<std::string>& input_paths) {
  Markup sections = format_markup(R"({}{}<div class="columns">{}{}</div>)", render_verdict(evaluation),
                                  render_settings(evaluation, input_paths), render_table(build_value_table(evaluation)),
                                  render_table(build_stability_table(evaluation.result.at("stability"))));
  if (evaluation.policy.allocation) {
    sections += format_markup(
        R"(<h2 id="limits">Limits</h2><p>A leaf's selected rows get its treatment, and all others the control. A cost is )"
        "the total of these rows, so it grows with their number. The sections on the tree show each leaf's treatment "
        "without limits.</p>{}{}",
        render_table(build_limit_table(evaluation)), render_table(build_allocation_table(evaluation)));
  }
  for (const Json& grouping : evaluation.result.at("groups")) {
    sections += format_markup(
        "<h2>Groups by {}</h2><p>The share of each group that gets a decision, and its ratio to the reference: the "
        "highest share among the groups that are large enough. Decisions that no row gets are omitted.</p>{}",
        format_name(grouping.value("column", "")), render_table(build_group_table(grouping)));
  }
  return sections;
}

}  // namespace exactsplit
