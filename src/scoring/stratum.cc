#include "scoring/stratum.h"

#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

Settings restrict_settings(const Settings& settings, std::span<const uint32_t> treatments) {
  Settings result{.format = settings.format,
                  .treatment = settings.treatment,
                  .payoffs = {},
                  .features = settings.features,
                  .min_treatment_rows = settings.min_treatment_rows,
                  .tree = settings.tree,
                  .sums = settings.sums};
  result.treatment.values.clear();
  for (const uint32_t treatment : treatments) {
    result.treatment.values.push_back(settings.treatment.values[treatment]);
    result.payoffs.push_back(settings.payoffs[treatment]);
  }
  return result;
}

}  // namespace

ClassCounts Stratum::compact_counts(CountSpan declared_counts) const {
  ClassCounts counts(count_classes(treatments.size()));
  for (size_t index = 0; index < treatments.size(); ++index) {
    copy_treatment_counts(declared_counts, treatments[index], counts, index);
  }
  return counts;
}

ClassCounts Stratum::expand_counts(CountSpan counts, uint32_t declared_class_count) const {
  ClassCounts declared_counts(declared_class_count);
  for (size_t index = 0; index < count_treatments(counts); ++index) {
    copy_treatment_counts(counts, index, declared_counts, treatments.at(index));
  }
  return declared_counts;
}

SumVector Stratum::compact_sums(SumSpan declared_sums) const {
  SumVector sums(declared_sums.empty() ? 0 : treatments.size());
  for (size_t index = 0; index < sums.size(); ++index) sums[index] = declared_sums[treatments[index]];
  return sums;
}

SumVector Stratum::expand_sums(SumSpan sums, uint32_t declared_treatment_count) const {
  SumVector declared_sums(sums.empty() ? 0 : declared_treatment_count);
  for (size_t index = 0; index < sums.size(); ++index) declared_sums.at(treatments.at(index)) = sums[index];
  return declared_sums;
}

void Stratum::set_variance_prior(TotalsView declared) {
  if (!settings->sums) return;
  const auto completed = std::make_shared<Settings>(*settings);
  completed->sums->variance_prior = compute_variance_prior(*settings, compact_totals(declared));
  settings = completed;
}

std::vector<Stratum> create_strata(const Settings& settings, const StratumCounts& counts) {
  std::vector<Stratum> strata;
  for (const auto& [text, class_counts] : counts) {
    strata.push_back({.text = text, .treatments = {0}});
    for (uint32_t treatment = 1; treatment < settings.get_treatment_count(); ++treatment) {
      if (count_treatment_rows(class_counts, treatment) > 0) strata.back().treatments.push_back(treatment);
    }
  }
  std::map<std::vector<uint32_t>, std::shared_ptr<const Settings>> settings_by_treatments;
  for (Stratum& stratum : strata) {
    std::shared_ptr<const Settings>& shared_settings = settings_by_treatments[stratum.treatments];
    if (!shared_settings) shared_settings = std::make_shared<Settings>(restrict_settings(settings, stratum.treatments));
    stratum.settings = shared_settings;
  }
  return strata;
}

}  // namespace exactsplit
