#include "scoring/randomization/allocation_check.h"

#include <cmath>
#include <vector>

#include "scoring/randomization/confounding.h"

namespace exactsplit {
namespace {

// Randomized rows exceed it with a probability of about 10^-7.
constexpr double kMaxSquaredTrendZScore = 28;

// Returns the level counts of the control and of all other treatments, in the groups that have rows.
std::vector<ClassCounts> pool_treatments(std::span<const ClassCounts> groups, size_t level_count) {
  std::vector<ClassCounts> pooled_groups;
  for (const ClassCounts& counts : groups) {
    if (count_rows(counts) == 0) continue;
    ClassCounts& pooled = pooled_groups.emplace_back(2 * level_count);
    for (size_t index = 0; index < counts.size(); ++index)
      pooled[(index < level_count ? 0 : level_count) + index % level_count] += counts[index];
  }
  return pooled_groups;
}

// Cochran and Armitage's test.
double compute_trend_excess(std::span<const ClassCounts> groups, const Rational& design_effect,
                            const OutcomeLevels& levels) {
  std::vector<Totals> totals;
  double row_count = 0;
  double control_count = 0;
  for (const ClassCounts& counts : pool_treatments(groups, levels.get_level_count())) {
    totals.push_back(levels.convert_to_totals(counts));
    row_count += static_cast<double>(count_rows(counts));
    control_count += static_cast<double>(count_treatment_rows(totals.back().counts, 0));
  }
  if (control_count == 0 || control_count == row_count) return 0;
  double rank_sum = 0;  // Of the control's rows. Ranks run from -1 to 1.
  double square_sum = 0;
  for (double preceding_count = 0; const Totals& group : totals) {
    const auto group_count = static_cast<double>(count_rows(group.counts));
    const double rank = (2 * preceding_count + group_count) / row_count - 1;
    rank_sum += rank * static_cast<double>(count_treatment_rows(group.counts, 0));
    square_sum += rank * rank * group_count;
    preceding_count += group_count;
  }
  const double share = control_count / row_count;
  // Bernstein's term keeps the tail light if an arm has few rows.
  const double variance = share * (1 - share) * square_sum + std::abs(rank_sum) / 3;
  const double excess = rank_sum * rank_sum - kMaxSquaredTrendZScore * design_effect.get_d() * variance;
  return excess > 0 && has_biased_uplift(totals, design_effect) ? excess / variance : 0;
}

}  // namespace

double compute_allocation_excess(std::span<const ClassCounts> groups, const Rational& design_effect,
                                 const OutcomeLevels& levels, bool has_ranges) {
  std::optional<Rational> excess = compute_confounding_excess(groups, design_effect, levels);
  if (!excess && !groups.empty() && groups.front().size() > 2 * levels.get_level_count())
    excess = compute_confounding_excess(pool_treatments(groups, levels.get_level_count()), design_effect, levels);
  if (excess) return excess->get_d();
  return has_ranges ? compute_trend_excess(groups, design_effect, levels) : 0;
}

}  // namespace exactsplit
