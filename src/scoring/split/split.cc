#include "scoring/split/split.h"

#include <algorithm>
#include <tuple>

#include "common/error.h"
#include "scoring/estimate.h"
#include "scoring/split/criteria.h"

namespace exactsplit {

GainBounds bound_integer_gain(uint32_t gain, uint64_t row_count) {
  const Estimate product = Estimate(gain) * row_count;
  return {product.get_lower_bound(), product.get_upper_bound()};
}

bool have_same_children(const Split& first, const Split& second) {
  return (first.left_counts == second.left_counts && first.left_sums == second.left_sums) ||
         (first.left_counts == second.right_counts && first.left_sums == second.right_sums);
}

bool precedes_on_tie(const Split& first, const Split& second) {
  return std::tie(first.feature_index, first.bin, first.missing_goes_left) <
         std::tie(second.feature_index, second.bin, second.missing_goes_left);
}

Rational compute_split_gain(const Settings& settings, const Split& split) {
  for (const CountSpan counts : {CountSpan(split.left_counts), CountSpan(split.right_counts)}) {
    if (counts.size() != settings.get_class_count() || !is_valid_child(settings, counts) ||
        std::ranges::count(list_searched_criteria(settings), split.criterion) == 0) {
      throw_internal("cannot compare splits: feature_index={}, bin={} is not a valid candidate", split.feature_index,
                     split.bin);
    }
  }
  return compute_gain(settings, split.criterion, split.get_left(), split.get_right());
}

bool is_better_split(const Settings& settings, const Split& candidate, const Split& incumbent) {
  if (candidate.gain_bounds.lower > incumbent.gain_bounds.upper) return true;
  if (candidate.gain_bounds.upper < incumbent.gain_bounds.lower) return false;
  if (!have_same_children(candidate, incumbent)) {
    const int order = cmp(compute_split_gain(settings, candidate), compute_split_gain(settings, incumbent));
    if (order != 0) return order > 0;
  }
  return precedes_on_tie(candidate, incumbent);
}

}  // namespace exactsplit
