#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "model/settings.h"
#include "scoring/class_counts.h"
#include "scoring/evidence.h"
#include "scoring/payoff_table.h"

namespace exactsplit {

// The counts of a selection, with their sums.
struct SelectedRows {
  ClassCounts counts;
  uint64_t row_count = count_rows(counts);
  uint64_t positive_count = count_positives(counts);
};

// The objective of one cutoff in one scope, in the number type Estimate, SmallFraction or Rational. Thread-safe.
template <typename Number>
class ObjectiveFormula {
 public:
  // `settings` must outlive the formula.
  ObjectiveFormula(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
                   PayoffTable<Number> payoffs)
      : objective_(cutoff.objective),
        first_treatment_(cutoff.treatment.value_or(1)),
        last_treatment_(cutoff.treatment.value_or(count_treatments(scope_counts) - 1)),
        min_treatment_rows_(settings.min_treatment_rows),
        scope_positive_count_(count_positives(scope_counts)),
        scope_negative_count_(count_rows(scope_counts) - scope_positive_count_),
        payoffs_(std::move(payoffs)) {
    if (cutoff.min_z_score > 0) evidence_.emplace(settings, cutoff.min_z_score * cutoff.min_z_score);
  }

  // Calls visit_value(value, optional treatment) for each value whose maximum is the objective of a non-empty
  // selection, in the order that breaks ties. Makes no call if the objective is undefined.
  template <typename Visitor>
  void visit_values(const SelectedRows& rows, const Visitor& visit_value) const {
    const auto& [counts, row_count, positive_count] = rows;
    switch (objective_) {
      case Objective::kVolume:
        return visit_value(Number(row_count), std::nullopt);
      case Objective::kProfit:
        return visit_value(compute_profit(counts), std::nullopt);
      case Objective::kUplift:
        return visit_uplifts(counts, row_count, visit_value);
      case Objective::kKs:
        return visit_ks_differences(positive_count, row_count, visit_value);
      case Objective::kF1:
        return visit_value(Number(2 * positive_count) / (row_count + scope_positive_count_), std::nullopt);
    }
  }

 private:
  [[nodiscard]] Number compute_profit(CountSpan counts) const {
    Number profit(0);
    for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
      profit = profit + compute_total_payoff(payoffs_, counts, treatment);
    }
    return profit;
  }

  template <typename Visitor>
  void visit_uplifts(CountSpan counts, uint64_t row_count, const Visitor& visit_value) const {
    if (count_treatment_rows(counts, 0) < min_treatment_rows_) return;
    const Number control_payoff = compute_mean_payoff(payoffs_, counts, 0);
    for (uint32_t treatment = first_treatment_; treatment <= last_treatment_; ++treatment) {
      if (count_treatment_rows(counts, treatment) < min_treatment_rows_) continue;
      if (evidence_ && !evidence_->beats_treatment(counts, treatment, 0)) continue;
      visit_value((compute_mean_payoff(payoffs_, counts, treatment) - control_payoff) * row_count, treatment);
    }
  }

  template <typename Visitor>
  void visit_ks_differences(uint64_t positive_count, uint64_t row_count, const Visitor& visit_value) const {
    if (scope_positive_count_ == 0 || scope_negative_count_ == 0) return;
    const Number positive_share = Number(positive_count) / scope_positive_count_;
    const Number negative_share = Number(row_count - positive_count) / scope_negative_count_;
    visit_value(positive_share - negative_share, std::nullopt);
    visit_value(negative_share - positive_share, std::nullopt);
  }

  Objective objective_;
  uint32_t first_treatment_;
  uint32_t last_treatment_;
  uint64_t min_treatment_rows_;
  uint64_t scope_positive_count_;
  uint64_t scope_negative_count_;
  PayoffTable<Number> payoffs_;
  std::optional<EvidenceRule> evidence_;
};

}  // namespace exactsplit
