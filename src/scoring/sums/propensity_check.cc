#include "scoring/sums/propensity_check.h"

#include <algorithm>
#include <type_traits>
#include <vector>

#include "common/canonical_json.h"
#include "common/error.h"
#include "model/policy.h"
#include "scoring/class_counts.h"
#include "scoring/randomization/confounding.h"
#include "scoring/sum_estimates.h"
#include "scoring/sums/sum_bounds.h"

namespace exactsplit {
namespace {

// A group's term is rounded down to a multiple of 2^-kTermFractionBits, so that the sum has a small denominator.
constexpr int kTermFractionBits = 16;

// Number is double or Rational.
template <typename Number>
Number convert_sum(Int128 value) {
  if constexpr (std::is_same_v<Number, double>) {
    return convert_to_double(value);
  } else {
    return convert_to_integer(value);
  }
}

// Returns E_t of docs/amounts.md: the number of rows that `treatment` may be expected to have in `group`. Returns
// nullopt if the propensities of the group's rows leave it no probability.
std::optional<Int128> estimate_row_count(const Settings& settings, TotalsView group, size_t treatment) {
  constexpr int kFractionBits = 32;
  constexpr uint64_t kMaxRowsPerExpectedRow = uint64_t{2} * kWeightScale;  // Lower probabilities vanish in rounding w.
  constexpr Int128 kNegligibleProbability = 256;
  const Int128 row_count = count_treatment_rows(group.counts, treatment);
  const Int128 min_count = std::max<Int128>(row_count + 1, count_rows(group.counts) / kMaxRowsPerExpectedRow);
  if (settings.sums->weight_column) return min_count;
  Int128 probability = Int128{1} << kFractionBits;
  size_t other_count = 0;
  for (size_t other = 0; other < group.sums.size(); ++other) {
    if (other == treatment || group.sums[other].weight == 0) continue;
    ++other_count;
    probability -= (Int128{kWeightScale} << kFractionBits) * count_treatment_rows(group.counts, other) /
                   static_cast<Int128>(group.sums[other].weight);
  }
  // A single treatment's w cannot tell 0.999 from 1, and the cells of 1 are refused before this check.
  if (row_count == 0 && other_count > 1 && probability >= 0 && probability < kNegligibleProbability)
    return std::nullopt;
  return std::max(min_count, (probability * count_rows(group.counts)) >> kFractionBits);
}

// Returns R_t of docs/amounts.md: how much of W may be due to rounding.
Int128 bound_rounding_error(const Settings& settings, TotalsView group, size_t treatment) {
  constexpr uint32_t kPercent = 100;
  if (!settings.has_weights()) return 0;
  // With propensities, the rounding of small weights differs by treatment.
  const uint32_t divisor = settings.sums->propensity_column ? kPercent : kWeightScale;
  const Int128 row_count = count_treatment_rows(group.counts, treatment);
  return settings.sums->has_passed_checks ? row_count : std::min(row_count, group.sums[treatment].weight / divisor);
}

// Returns Cochran's Q of the treatments' estimates of the group's total weight.
template <typename Number>
Number compute_group_term(const Settings& settings, TotalsView root, TotalsView group) {
  const size_t treatment_count = root.sums.size();
  std::vector<Number> shares(treatment_count, Number(1));
  std::vector<Number> estimates(treatment_count);
  for (size_t treatment = 0; treatment < treatment_count; ++treatment) {
    if (!settings.sums->propensity_column) shares[treatment] = convert_sum<Number>(root.sums[treatment].weight);
    estimates[treatment] = convert_sum<Number>(group.sums[treatment].weight) / shares[treatment];
  }
  const Number share_sum =
      settings.sums->propensity_column ? Number(treatment_count) : convert_sum<Number>(sum_weights(root.sums));
  const Number pooled_estimate = convert_sum<Number>(sum_weights(group.sums)) / share_sum;
  const Number max_estimate = std::ranges::max(estimates);
  std::vector<Number> precisions(treatment_count);
  Number precision_sum = 0;
  Number estimate_sum = 0;
  for (size_t treatment = 0; treatment < treatment_count; ++treatment) {
    Number expected = pooled_estimate * shares[treatment] * convert_sum<Number>(root.sums[treatment].squared_weight) /
                      convert_sum<Number>(root.sums[treatment].weight);
    if (settings.sums->propensity_column) {
      // A treatment that is rare in this group has greater weights here than in the root.
      if (const std::optional<Int128> row_count = estimate_row_count(settings, group, treatment))
        expected = std::max<Number>(expected, max_estimate * max_estimate / convert_sum<Number>(*row_count));
    }
    const Int128 rounding_error = bound_rounding_error(settings, group, treatment);
    const Number variance = std::max(convert_sum<Number>(group.sums[treatment].squared_weight), expected) +
                            convert_sum<Number>(rounding_error * rounding_error);
    precisions[treatment] = shares[treatment] * shares[treatment] / variance;
    precision_sum += precisions[treatment];
    estimate_sum += precisions[treatment] * estimates[treatment];
  }
  const Number center = estimate_sum / precision_sum;
  Number term = 0;
  for (size_t treatment = 0; treatment < treatment_count; ++treatment)
    term += precisions[treatment] * (estimates[treatment] - center) * (estimates[treatment] - center);
  return term;
}

}  // namespace

std::optional<Rational> compute_propensity_excess(const Settings& settings, TotalsView root,
                                                  const std::function<void(const TotalsVisitor&)>& visit_groups) {
  Totals totals{ClassCounts(root.counts.size()), SumVector(root.sums.size())};
  uint64_t limit = 60;
  double estimate = 0;
  visit_groups([&](TotalsView group) {
    limit += 2 * (root.sums.size() - 1);
    totals = add_totals(totals, group);
    estimate += compute_group_term<double>(settings, root, group);
  });
  check_sum_conservation(totals, root);
  const Rational widened_limit = settings.treatment.design_effect * limit;
  // docs/scoring-filter.md bounds the error.
  if (estimate * (1 + 0x1p-16) + 1 <= widened_limit.get_d()) return std::nullopt;
  if (!settings.sums->propensity_column) {
    std::vector<Totals> groups;
    visit_groups([&](TotalsView group) {
      groups.push_back({{group.counts.begin(), group.counts.end()}, {group.sums.begin(), group.sums.end()}});
    });
    if (!has_biased_uplift(groups, settings.treatment.design_effect, settings.has_outcome())) return std::nullopt;
  }
  mpz_class scaled_sum = 0;
  visit_groups([&](TotalsView group) {
    const auto term = compute_group_term<Rational>(settings, root, group);
    scaled_sum += (term.get_num() << kTermFractionBits) / term.get_den();
  });
  const Rational excess = (Rational(scaled_sum) >> kTermFractionBits) - widened_limit;
  return excess > 0 ? std::optional(excess) : std::nullopt;
}

std::optional<Bytes> create_propensity_entry(const Settings& settings, TotalsView root, std::string_view column_name,
                                             ColumnKind kind, const SumHistogram& histogram) {
  const std::vector<uint32_t> group_ends = list_group_ends(kind, histogram.get_bin_count());
  const auto visit_groups = [&](const TotalsVisitor& visit) {
    uint32_t begin = 0;
    for (const uint32_t end : group_ends) {
      const Totals group = histogram.sum_bins(std::exchange(begin, end), end);
      if (count_rows(group.counts) > 0) visit(group);
    }
  };
  const std::optional<Rational> excess = compute_propensity_excess(settings, root, visit_groups);
  return excess ? std::optional(encode_confounding_entry(column_name, *excess)) : std::nullopt;
}

void throw_propensity_error(const Settings& settings, ByteView entry, const std::optional<std::string>& stratum) {
  const std::string column = quote_text(get_confounding_column(entry));
  const std::optional<std::string>& propensity_column = settings.sums->propensity_column;
  const bool has_strata = settings.treatment.strata.has_value();
  throw_invalid_input(
      "cannot estimate uplift{}: {} ({} skips this check)", format_stratum_suffix(stratum),
      propensity_column
          ? fmt::format(
                "the rows contradict the propensities in column {}: weighted by them, the treatments still differ in "
                "column {}; give the probability with which each row got its treatment, and exclude rows in "
                "which a treatment had none with input.filter{}",
                quote_text(*propensity_column), column, has_strata ? "" : " or treatment.strata")
          : fmt::format("treatment assignment depends on column {}; give each row's probability of its treatment in "
                        "treatment.propensity_column{}",
                        column, has_strata ? "" : ", or declare treatment.strata"),
      kBalanceCheckOption);
}

}  // namespace exactsplit
