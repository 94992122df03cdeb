#include "search/cutoff_search.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <vector>

#include "search/conservation.h"
#include "search/cutoff_objective.h"
#include "search/objective_formula.h"

namespace exactsplit {
namespace {

constexpr double kUndefinedBound = -std::numeric_limits<double>::infinity();

// A feasible selection: the first `bin_count` value bins in the direction of the cutoff.
struct Finalist {
  uint32_t bin_count = 0;
  double upper_bound = 0;
};

// Bounds every selection in float64, and then compares those that may be the best exactly.
template <typename Count>
class CutoffScan {
 public:
  CutoffScan(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
             HistogramView<const Count> histogram)
      : settings_(settings),
        cutoff_(cutoff),
        scope_counts_(scope_counts),
        histogram_(histogram),
        value_bin_count_(histogram.shape.get_missing_bin()),
        constraints_(cutoff, count_rows(scope_counts)),
        payoff_offset_(cutoff.objective == Objective::kUplift ? settings.payoffs[0][0] : Rational(0)) {
    check_class_count(histogram.shape, scope_counts.size());
    for (uint32_t class_index = 0; class_index < scope_counts.size(); ++class_index) {
      const auto counts = histogram.get_class_counts(class_index);
      const double row_count = std::transform_reduce(counts.begin(), counts.end(), 0.0, std::plus(),
                                                     [](Count count) { return static_cast<double>(count); });
      check_conservation(class_index, row_count, static_cast<double>(scope_counts[class_index]));
    }
  }

  [[nodiscard]] CutoffResult find_winner() const {
    const std::vector<Finalist> finalists = list_finalists();
    CutoffResult result{.counts = ClassCounts(scope_counts_.size())};
    if (finalists.empty()) return result;
    const uint32_t bin_count = finalists.size() == 1 ? finalists[0].bin_count : find_best_bin_count(finalists);
    add_bins(0, bin_count, result.counts);
    const ObjectiveValue objective = compute_exact_value(result.counts);
    result.status = bin_count == 0 ? CutoffStatus::kEmpty : CutoffStatus::kSelected;
    result.treatment = objective.treatment;
    result.value = round_to_double(objective.value);
    if (bin_count > 0 && bin_count < value_bin_count_) {
      result.edge_index = (cutoff_.select == Selection::kAbove ? value_bin_count_ - bin_count : bin_count) - 1;
    }
    return result;
  }

 private:
  // Adds the bins at the positions [begin, end), in the direction of the cutoff, to `counts`.
  void add_bins(uint32_t begin, uint32_t end, ClassCounts& counts) const {
    const size_t stride = histogram_.shape.get_stride();
    for (uint32_t position = begin; position < end; ++position) {
      const uint32_t bin = cutoff_.select == Selection::kAbove ? value_bin_count_ - 1 - position : position;
      for (size_t index = 0; index < counts.size(); ++index) counts[index] += histogram_.counts[index * stride + bin];
    }
  }

  // Returns the feasible selections whose upper bound reaches the greatest lower bound, by ascending row count.
  [[nodiscard]] std::vector<Finalist> list_finalists() const {
    const ObjectiveFormula formula(settings_, cutoff_, scope_counts_,
                                   estimate_payoffs(settings_.payoffs, payoff_offset_));
    const bool accepts_empty_selection = constraints_.accepts_selection(0, 0);
    std::vector<Finalist> finalists(accepts_empty_selection ? 1 : 0);
    double threshold = accepts_empty_selection ? 0 : std::numeric_limits<double>::lowest();
    ClassCounts counts(scope_counts_.size());
    uint64_t row_count = 0;
    for (uint32_t end = 1; end <= value_bin_count_ && row_count < constraints_.get_max_row_count(); ++end) {
      add_bins(end - 1, end, counts);
      const uint64_t previous_row_count = std::exchange(row_count, count_rows(counts));
      if (row_count == previous_row_count || !constraints_.accepts_selection(row_count, count_positives(counts)))
        continue;
      double lower_bound = kUndefinedBound;
      double upper_bound = kUndefinedBound;
      formula.visit_values(counts, [&](const Estimate& value, std::optional<uint32_t> /*treatment*/) {
        lower_bound = std::max(lower_bound, value.get_lower_bound());
        upper_bound = std::max(upper_bound, value.get_upper_bound());
      });
      // The threshold comes from a selection with fewer rows, which wins a tie.
      if (upper_bound > threshold) finalists.push_back({end, upper_bound});
      threshold = std::max(threshold, lower_bound);
    }
    std::erase_if(finalists, [&](const Finalist& finalist) { return finalist.upper_bound < threshold; });
    return finalists;
  }

  [[nodiscard]] uint32_t find_best_bin_count(const std::vector<Finalist>& finalists) const {
    const ObjectiveFormula formula(settings_, cutoff_, scope_counts_,
                                   scale_payoffs_to_integers(settings_.payoffs, payoff_offset_));
    ClassCounts counts(scope_counts_.size());
    uint32_t bin_count = 0;
    ClassCounts best_counts;
    uint32_t best_bin_count = 0;
    SmallFraction best_value;
    const auto is_better = [&](const SmallFraction& value) {
      const std::partial_ordering order = value <=> best_value;
      if (order != std::partial_ordering::unordered) return std::is_gt(order);
      return compute_exact_value(counts).value > compute_exact_value(best_counts).value;
    };
    for (const Finalist& finalist : finalists) {
      add_bins(std::exchange(bin_count, finalist.bin_count), finalist.bin_count, counts);
      const SmallFraction value = bin_count == 0 ? SmallFraction(0) : compute_small_value(formula, counts);
      if (!best_counts.empty() && !is_better(value)) continue;
      best_counts = counts;
      best_bin_count = bin_count;
      best_value = value;
    }
    return best_bin_count;
  }

  [[gnu::flatten]] static SmallFraction compute_small_value(const ObjectiveFormula<SmallFraction>& formula,
                                                            CountSpan counts) {
    std::optional<SmallFraction> maximum;
    formula.visit_values(counts, [&](const SmallFraction& value, std::optional<uint32_t> /*treatment*/) {
      maximum = find_maximum(maximum.value_or(value), value);
    });
    return maximum.value();
  }

  [[nodiscard]] ObjectiveValue compute_exact_value(CountSpan counts) const {
    return compute_objective(settings_, cutoff_, scope_counts_, counts).value();
  }

  const Settings& settings_;
  const CutoffSettings& cutoff_;
  CountSpan scope_counts_;
  HistogramView<const Count> histogram_;
  uint32_t value_bin_count_;
  SelectionConstraints constraints_;
  Rational payoff_offset_;
};

}  // namespace

CutoffResult search_cutoff(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
                           HistogramView<const uint32_t> histogram) {
  return CutoffScan(settings, cutoff, scope_counts, histogram).find_winner();
}

CutoffResult search_cutoff(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
                           HistogramView<const uint64_t> histogram) {
  return CutoffScan(settings, cutoff, scope_counts, histogram).find_winner();
}

}  // namespace exactsplit
