#include "jobs/evaluate/row_roles.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "common/canonical_json.h"
#include "common/error.h"
#include "model/settings_fields.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// `sources` are in the order of their precedence, and end with the policy that has `treatment`.
Rational find_cost(const std::string& treatment, const JsonField& parameters,
                   const std::vector<const Settings*>& sources) {
  const std::optional<JsonField> costs = parameters.find_member("costs");
  for (const std::string& key : costs ? costs->list_keys() : std::vector<std::string>()) {
    if (normalize_class_text(key) == treatment) return parse_rational_field(costs->get_member(key));
  }
  bool may_have_costs = false;
  for (const Settings* source : sources) {
    const auto match = std::ranges::find(source->treatment.values, treatment);
    if (match == source->treatment.values.end()) continue;
    const Rational& base_payoff = source->payoffs[match - source->treatment.values.begin()][0];
    if (source->has_outcome()) return -base_payoff;
    may_have_costs |= base_payoff != 0;
  }
  if (!may_have_costs) return 0;
  throw_refused(
      "cannot estimate a value: the outcome replaces the policy's payoffs, which may include a cost of treatment {}; "
      "pass --cost TREATMENT=COST, with 0 if the outcome is after costs",
      quote_text(treatment));
}

void check_distinct_roles(const Settings& settings) {
  std::set<std::string> names = {settings.label.column};
  for (const auto& name : {settings.treatment.column, settings.sums->weight_column, settings.sums->propensity_column}) {
    if (name && !names.insert(*name).second)
      throw_refused("cannot estimate a value: column {} has two roles, expected one", quote_text(*name));
  }
  for (const std::string& name : settings.list_summed_columns()) {
    if (!settings.is_value_column(name)) continue;
    throw_refused("cannot estimate a value: column {} is a feature, score or stratum of the policy, expected another",
                  quote_text(name));
  }
  if (settings.sums->propensity_column && !settings.treatment.column)
    throw_refused("cannot estimate a value: a propensity column requires a policy with a treatment");
}

std::optional<std::string> find_subject_column(const JsonField& parameters,
                                               const std::vector<const Settings*>& sources) {
  if (const auto member = parameters.find_member("subject_column")) {
    const Settings& settings = *sources.back();
    if (member->get_string() == settings.label.column || member->get_string() == settings.treatment.column)
      member->throw_unexpected("a column other than the label and treatment columns");
    return member->get_string();
  }
  for (const Settings* source : sources) {
    if (source->treatment.subject_column) return source->treatment.subject_column;
  }
  return std::nullopt;
}

}  // namespace

Settings assign_row_roles(Settings settings, const JsonField& parameters,
                          const std::vector<const Settings*>& defaults) {
  const Settings original = settings;
  std::vector<const Settings*> sources = defaults;
  sources.push_back(&original);
  settings.treatment.subject_column = find_subject_column(parameters, sources);
  SumSettings sums;
  for (const Settings* source : sources) {
    if (!source->sums) continue;
    if (!sums.resolution && source->has_outcome()) {
      sums.resolution = source->sums->resolution;
      settings.label = source->label;
    }
    if (!sums.weight_column) sums.weight_column = source->sums->weight_column;
    if (!sums.propensity_column) sums.propensity_column = source->sums->propensity_column;
  }
  if (const auto member = parameters.find_member("weight_column")) sums.weight_column = member->get_string();
  if (const auto member = parameters.find_member("propensity_column")) sums.propensity_column = member->get_string();
  if (const auto outcome = parameters.find_member("outcome")) {
    outcome->check_keys({"column", "resolution"});
    settings.label = {.column = outcome->get_member("column").get_string()};
    sums.resolution = parse_rational_field(outcome->get_member("resolution"));
    if (*sums.resolution <= 0) outcome->get_member("resolution").throw_unexpected("a positive unit");
  }
  if (const auto costs = parameters.find_member("costs"); costs && !sums.resolution)
    costs->throw_invalid("requires an outcome; with a label, the policy's payoffs include the costs");
  if (!sums.resolution && !sums.weight_column && !sums.propensity_column) return settings;
  for (uint32_t treatment = 0; sums.resolution && treatment < settings.get_treatment_count(); ++treatment) {
    const Rational cost = find_cost(settings.treatment.values[treatment], parameters, sources);
    settings.payoffs[treatment] = {-cost, *sums.resolution - cost};
  }
  settings.sums = sums;
  check_distinct_roles(settings);
  return settings;
}

void check_cost_treatments(const Settings& settings, const JsonField& parameters) {
  const std::optional<JsonField> costs = parameters.find_member("costs");
  if (!costs) return;
  std::set<std::string> remaining_names(settings.treatment.values.begin(), settings.treatment.values.end());
  for (const std::string& key : costs->list_keys()) {
    if (remaining_names.erase(normalize_class_text(key)) == 0)
      costs->get_member(key).throw_invalid("unknown or duplicate treatment " + quote_text(key));
  }
}

nlohmann::json describe_row_roles(const Settings& settings) {
  const SumSettings& sums = *settings.sums;
  nlohmann::json roles = nlohmann::json::object();
  if (sums.weight_column) roles["weight_column"] = *sums.weight_column;
  if (sums.propensity_column) roles["propensity_column"] = *sums.propensity_column;
  if (!sums.resolution) return roles;
  roles["outcome"] = {{"column", settings.label.column}, {"resolution", format_rational(*sums.resolution)}};
  for (uint32_t treatment = 0; treatment < settings.get_treatment_count(); ++treatment)
    roles["costs"][settings.treatment.values[treatment]] = round_to_double(-settings.payoffs[treatment][0]);
  return roles;
}

}  // namespace exactsplit
