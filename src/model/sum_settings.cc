#include "model/sum_settings.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "common/canonical_json.h"
#include "common/error.h"
#include "model/policy.h"
#include "model/settings_fields.h"

namespace exactsplit {
namespace {

constexpr std::string_view kSumKeys = "$.outcome, $.weight_column or $.treatment.propensity_column";

std::optional<JsonField> find_treatment_member(const JsonField& root, std::string_view key) {
  const auto treatment = root.find_member("treatment");
  return treatment ? treatment->find_member(key) : std::nullopt;
}

// A weight or propensity may depend on the outcome or the treatment, so a policy must not use it.
void check_factor_column(const JsonField& field, const Settings& settings) {
  const std::string& name = field.get_string();
  if (name == settings.label.column || name == settings.treatment.column || name == settings.treatment.subject_column ||
      settings.is_value_column(name) || settings.types.contains(name) ||
      settings.sums->weight_column == settings.sums->propensity_column) {
    field.throw_unexpected("a column without another role in the job, except in $.input.filter, and not in $.types");
  }
}

void check_criterion(const JsonField& root, const Settings& settings) {
  const Criterion criterion = settings.tree->criterion;
  if (uses_interaction(criterion) || criterion == Criterion::kPayoff || criterion == Criterion::kEuclidean) return;
  if (criterion == Criterion::kGini && !settings.has_outcome()) return;
  if (!settings.treatment.column) root.get_member("tree").throw_invalid("a tree on $.outcome requires $.treatment");
  root.get_member("tree")
      .get_member("criterion")
      .throw_unexpected(
          fmt::format(R"("auto", "payoff", "interaction" or "euclidean", because the job has {})", kSumKeys));
}

void check_cutoff(const JsonField& field, const CutoffSettings& cutoff, const Settings& settings) {
  // Strata differ in their number of treatments, each of which stands for the whole population.
  if (settings.treatment.strata && settings.sums->weight_column && settings.sums->propensity_column &&
      !is_searched_by_stratum(cutoff))
    field.throw_invalid(
        R"(with strata, weights and propensities, a cutoff needs the scope "leaf" or the objective "uplift")");
  if (cutoff.objective == Objective::kKs || cutoff.objective == Objective::kF1) {
    field.get_member("objective")
        .throw_unexpected(fmt::format(R"("volume", "profit" or "uplift", because the job has {})", kSumKeys));
  }
  if (cutoff.min_positive_rate > 0 || cutoff.max_positive_rate < 1 || cutoff.rate_z_score > 0)
    field.throw_invalid(fmt::format("min_positive_rate, max_positive_rate and rate_z_score exclude {}", kSumKeys));
}

}  // namespace

std::vector<Rational> parse_costs(const std::optional<JsonField>& field, const Settings& settings,
                                  const std::string& path) {
  std::vector<Rational> costs(settings.get_treatment_count());
  if (!field) return costs;
  std::set<uint32_t> treatments;
  for (const std::string& key : field->list_keys()) {
    const JsonField member = field->get_member(key);
    const nlohmann::json name = key;
    const uint32_t treatment = parse_treatment_index(JsonField(name, "job", path), settings.treatment);
    if (!treatments.insert(treatment).second) member.throw_invalid("duplicate treatment " + quote_text(key));
    costs[treatment] = parse_rational_field(member);
  }
  return costs;
}

void read_label_or_outcome(const JsonField& root, Settings& settings) {
  const auto outcome = root.find_member("outcome");
  if (!outcome) {
    settings.label = parse_label(root.get_member("label"));
    return;
  }
  require_format_2(*outcome, settings);
  if (root.find_member("label")) outcome->throw_invalid("excludes $.label");
  if (root.find_member("payoffs")) outcome->throw_invalid("excludes $.payoffs; use $.treatment.costs");
  outcome->check_keys({"column", "resolution"});
  settings.label = {.column = outcome->get_member("column").get_string()};
  const Rational resolution = parse_rational_field(outcome->get_member("resolution"));
  if (resolution <= 0) outcome->get_member("resolution").throw_unexpected(R"(a positive unit, such as "0.01")");
  settings.sums = {.resolution = resolution};
}

void read_sum_settings(const JsonField& root, Settings& settings) {
  const auto read_column = [&](const std::optional<JsonField>& field,
                               std::optional<std::string> SumSettings::* member) {
    if (!field) return;
    require_format_2(*field, settings);
    if (!settings.sums) settings.sums = SumSettings{};
    *settings.sums.*member = field->get_string();
  };
  read_column(root.find_member("weight_column"), &SumSettings::weight_column);
  read_column(find_treatment_member(root, "propensity_column"), &SumSettings::propensity_column);
  const auto costs = find_treatment_member(root, "costs");
  if (!settings.has_outcome()) {
    if (costs) costs->throw_invalid("requires $.outcome; with $.label, subtract the costs from $.payoffs");
    return;
  }
  settings.payoffs.clear();
  for (const Rational& cost : parse_costs(costs, settings, "$.treatment.costs"))
    settings.payoffs.push_back({-cost, *settings.sums->resolution - cost});
}

void check_sum_settings(const JsonField& root, const Settings& settings) {
  if (!settings.sums) return;
  for (const auto& field : {root.find_member("weight_column"), find_treatment_member(root, "propensity_column")}) {
    if (field) check_factor_column(*field, settings);
  }
  if (const auto version = root.find_member("fingerprint_version"); version && version->get_json() == 1)
    version->throw_unexpected(fmt::format("2, because version 1 does not cover {}", kSumKeys));
  if (settings.tree) check_criterion(root, settings);
  if (settings.cutoffs.empty()) return;
  const std::vector<JsonField> fields = root.get_member("cutoffs").list_elements();
  for (size_t index = 0; index < fields.size(); ++index) check_cutoff(fields[index], settings.cutoffs[index], settings);
}

void write_sum_settings(const Settings& settings, nlohmann::json& document) {
  if (!settings.sums) return;
  const SumSettings& sums = *settings.sums;
  if (sums.weight_column) document["weight_column"] = *sums.weight_column;
  if (sums.propensity_column) document["treatment"]["propensity_column"] = *sums.propensity_column;
  if (!sums.resolution) return;
  document.erase("label");
  document.erase("payoffs");
  document["outcome"] = {{"column", settings.label.column}, {"resolution", format_rational(*sums.resolution)}};
  for (uint32_t index = 0; settings.treatment.column && index < settings.get_treatment_count(); ++index)
    document["treatment"]["costs"][settings.treatment.values[index]] = format_rational(-settings.payoffs[index][0]);
}

}  // namespace exactsplit
