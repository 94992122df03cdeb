#pragma once

#include <bit>
#include <span>

#include "common/rational.h"
#include "model/settings.h"
#include "model/sums.h"
#include "scoring/class_counts.h"

namespace exactsplit {

// chi_squared and kl keep the control's rate at least 1 / kInverseEpsilon from 0 and 1.
inline constexpr int kInverseEpsilon = 1'000'000;

// Returns the fewest rows of each treatment in a child. Requires settings.tree.
inline uint64_t get_min_child_treatment_rows(const Settings& settings) {
  return settings.tree->criterion == Criterion::kGini ? 0 : settings.min_treatment_rows;
}

// A candidate is valid if both of its children are. Requires settings.tree.
inline bool is_valid_child(const Settings& settings, CountSpan counts) {
  return count_rows(counts) >= settings.tree->min_leaf_rows &&
         has_treatment_rows(counts, get_min_child_treatment_rows(settings));
}

// Returns the tree's criterion or, for `auto`, payoff and interaction. The result refers to `settings`.
std::span<const Criterion> list_searched_criteria(const Settings& settings);

// Returns the criterion of the gains in a node where no split has won: the tree's or, for `auto`, interaction.
inline Criterion get_default_criterion(const Settings& settings) { return list_searched_criteria(settings).back(); }

// Returns the gain that an interaction split must exceed.
inline uint32_t get_min_interaction_gain(const Settings& settings) {
  const uint32_t gain = 2 * (std::bit_width(settings.features.size()) + settings.get_treatment_count() + 2);
  const Rational& factor = settings.treatment.design_effect;
  return mpz_class((gain * factor.get_num() + factor.get_den() - 1) / factor.get_den()).get_ui();
}

inline bool uses_payoff(Criterion criterion) {
  return criterion == Criterion::kPayoff || criterion == Criterion::kAuto;
}

// Returns the node's best treatment, to which the payoff measure is relative, or 0 if the tree does not use that.
uint32_t find_baseline(const Settings& settings, TotalsView node);

// Returns the exact gain of a valid candidate under one of list_searched_criteria. Takes tens of microseconds.
// Thread-safe.
Rational compute_gain(const Settings& settings, Criterion criterion, TotalsView left, TotalsView right);

}  // namespace exactsplit
