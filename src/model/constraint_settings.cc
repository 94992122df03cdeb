#include "model/constraint_settings.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "model/enum_names.h"
#include "model/settings_fields.h"
#include "model/sum_settings.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxLimitCount = 8;
constexpr std::array<std::string_view, 3> kMaximumKeys = {"max_share", "max_cost", "max_rate"};

bool is_outcome_or_treatment(const std::string& column, const Settings& settings) {
  return column == settings.label.column || column == settings.treatment.column;
}

std::vector<Rational> parse_share_coefficients(const JsonField& field, const Settings& settings) {
  std::vector<Rational> coefficients(settings.get_treatment_count());
  for (const JsonField& element : field.list_elements(1)) {
    if (++coefficients[parse_treatment_index(element, settings.treatment)] > 1)
      element.throw_invalid("duplicate treatment");
  }
  return coefficients;
}

std::vector<Rational> parse_cost_coefficients(const JsonField& root, const JsonField& limit, const Settings& settings) {
  const JsonField treatment = root.get_member("treatment");
  const bool uses_default = !limit.find_member("costs") && treatment.find_member("costs");
  return parse_costs((uses_default ? treatment : limit).get_member("costs"), settings, "$.constraints.limits");
}

void read_rate_column(const JsonField& field, Settings& settings) {
  const std::string& column = field.get_string();
  if (settings.constraints->rate_column) field.throw_invalid("at most one limit may have a max_rate");
  if (is_outcome_or_treatment(column, settings) || settings.reads_column(column))
    field.throw_unexpected("a column without another role in the job");
  settings.constraints->rate_column = column;
}

void append_limit(const JsonField& root, const JsonField& field, Settings& settings) {
  const auto* key = std::ranges::find_if(kMaximumKeys, [&](auto name) { return field.find_member(name).has_value(); });
  if (key == kMaximumKeys.end()) field.throw_unexpected("an object with max_share, max_cost or max_rate");
  const JsonField maximum = field.get_member(*key);
  LimitSettings limit{.kind = static_cast<LimitKind>(key - kMaximumKeys.begin()),
                      .maximum = parse_rational_field(maximum)};
  if (limit.kind != LimitKind::kCost && (limit.maximum < 0 || limit.maximum > 1))
    maximum.throw_unexpected("a value from 0 to 1");
  switch (limit.kind) {
    case LimitKind::kShare:
      field.check_keys({"treatments", *key});
      limit.coefficients = parse_share_coefficients(field.get_member("treatments"), settings);
      break;
    case LimitKind::kCost:
      field.check_keys({"costs", *key});
      limit.coefficients = parse_cost_coefficients(root, field, settings);
      break;
    case LimitKind::kRate:
      field.check_keys({"column", *key});
      read_rate_column(field.get_member("column"), settings);
      break;
  }
  settings.constraints->limits.push_back(std::move(limit));
}

void read_score(const JsonField& field, Settings& settings) {
  const auto score = field.find_member("score");
  if (!score || score->get_json().is_null()) {
    if (const auto select = field.find_member("select"); select && !select->get_json().is_null())
      select->throw_invalid("requires $.constraints.score");
    return;
  }
  require_pretreatment_column(*score, settings.treatment);
  if (is_outcome_or_treatment(score->get_string(), settings))
    score->throw_unexpected("a column other than the label, the outcome and the treatment");
  settings.constraints->score = score->get_string();
  settings.constraints->select = static_cast<Selection>(field.get_member("select").get_name_index(kSelectionNames));
}

Json convert_limit_to_json(const LimitSettings& limit, const Settings& settings) {
  Json document = {{get_maximum_key(limit.kind), format_rational(limit.maximum)}};
  if (limit.kind == LimitKind::kRate) document["column"] = settings.constraints->rate_column.value();
  for (size_t index = 0; index < limit.coefficients.size(); ++index) {
    const std::string& treatment = settings.treatment.values[index];
    if (limit.kind == LimitKind::kCost) {
      document["costs"][treatment] = format_rational(limit.coefficients[index]);
    } else if (limit.coefficients[index] != 0) {
      document["treatments"].push_back(treatment);
    }
  }
  return document;
}

}  // namespace

void read_constraints(const JsonField& root, Settings& settings) {
  const auto field = root.find_member("constraints");
  if (!field) return;
  require_format_2(*field, settings);
  field->check_keys({"score", "select", "min_z_score", "limits"});
  if (!settings.treatment.column) field->throw_invalid("requires $.treatment");
  if (settings.tree && settings.tree->criterion == Criterion::kGini)
    field->throw_invalid(R"(excludes the criterion "gini", whose leaves may lack a treatment)");
  if (std::ranges::count(settings.cutoffs, Objective::kUplift, &CutoffSettings::objective) > 0)
    field->throw_invalid(R"(excludes "uplift" cutoffs, which would assign treatments beyond the limits)");
  // Histograms sum weight / propensity, which gives the size of a selection only with the noise of the assignment.
  if (settings.sums && settings.sums->weight_column && settings.sums->propensity_column) {
    field->throw_invalid(
        "excludes $.weight_column together with $.treatment.propensity_column, since the limits would not hold "
        "exactly; train on rows that are not sampled, or replace the propensities with $.treatment.strata");
  }
  settings.constraints = ConstraintSettings{};
  read_score(*field, settings);
  if (const auto z_score = field->find_member("min_z_score")) {
    settings.constraints->min_z_score = parse_rational_field(*z_score);
    if (settings.constraints->min_z_score < 0) z_score->throw_unexpected("a value of at least 0");
  }
  for (const JsonField& element : field->get_member("limits").list_elements(1, kMaxLimitCount))
    append_limit(root, element, settings);
}

void write_constraints(const Settings& settings, Json& document) {
  if (!settings.constraints) return;
  const ConstraintSettings& constraints = *settings.constraints;
  Json& member = document["constraints"];
  member = {{"score", constraints.score ? Json(*constraints.score) : Json()},
            {"select", constraints.score ? Json(get_name(constraints.select)) : Json()},
            {"min_z_score", format_rational(constraints.min_z_score)}};
  for (const LimitSettings& limit : constraints.limits)
    member["limits"].push_back(convert_limit_to_json(limit, settings));
}

std::string_view get_maximum_key(LimitKind kind) { return kMaximumKeys.at(static_cast<size_t>(kind)); }

}  // namespace exactsplit
