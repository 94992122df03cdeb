#include "scoring/randomization/balance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <vector>

#include "common/canonical_json.h"
#include "common/error.h"
#include "scoring/randomization/advice.h"

namespace exactsplit {
namespace {

std::string format_shares(const TreatmentSettings& treatments, CountSpan counts) {
  std::vector<std::string> shares;
  for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
    const double share = divide_counts(count_treatment_rows(counts, treatment), count_rows(counts)).get_d();
    shares.push_back(fmt::format("{}: {:.1f}%", quote_text(treatments.values[treatment]), 100 * share));
  }
  return fmt::format("{{{}}} of {} rows", fmt::join(shares, ", "), count_rows(counts));
}

}  // namespace

Rational compute_imbalance(CountSpan node_counts, CountSpan side_counts) {
  const Rational side_fraction = divide_counts(count_rows(side_counts), count_rows(node_counts));
  Rational imbalance = 0;
  for (uint32_t treatment = 0; treatment < count_treatments(node_counts); ++treatment) {
    const Rational observed = count_treatment_rows(side_counts, treatment);
    const Rational expected = side_fraction * count_treatment_rows(node_counts, treatment);
    if (expected > 0) imbalance += (observed - expected) * (observed - expected) / std::max(observed, expected);
  }
  return imbalance;
}

void check_balance(const Settings& settings, std::string_view column_name, uint32_t node_id, CountSpan node_counts,
                   CountSpan side_counts, const std::optional<std::string>& stratum) {
  // Weighted rows need not be balanced.
  if (!settings.treatment.check_balance || settings.has_weights()) return;
  const ClassCounts other_counts = subtract_counts(node_counts, side_counts);
  const Rational imbalance = compute_imbalance(node_counts, side_counts) + compute_imbalance(node_counts, other_counts);
  const uint64_t smaller_row_count = std::min(count_rows(side_counts), count_rows(other_counts));
  if (imbalance <= settings.treatment.design_effect * (50 + 3 * count_treatments(node_counts)) ||
      imbalance <= divide_counts(smaller_row_count, 100))
    return;
  throw_invalid_input(
      "cannot estimate uplift in node {}{}: treatment assignment depends on column {}; the treatment shares are {} on "
      "one side and {} on the other; {} (treatment.check_balance=false skips this check)",
      node_id, format_stratum_suffix(stratum), quote_text(column_name), format_shares(settings.treatment, side_counts),
      format_shares(settings.treatment, other_counts), format_randomization_advice(stratum.has_value()));
}

}  // namespace exactsplit
