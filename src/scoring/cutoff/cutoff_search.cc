#include "scoring/cutoff/cutoff_search.h"

#include <algorithm>
#include <array>
#include <limits>
#include <vector>

#include "common/computation_scope.h"
#include "scoring/conservation.h"
#include "scoring/cutoff/cutoff_objective.h"
#include "scoring/cutoff/objective_formula.h"

namespace exactsplit {
namespace {

constexpr double kUndefinedBound = -std::numeric_limits<double>::infinity();

// Sums the low and high 32 bits separately, so that the sum cannot wrap around.
template <typename Count>
double sum_class_bins(std::span<const Count> counts) {
  uint64_t low_sum = 0;
  uint64_t high_sum = 0;
  for (const uint64_t count : counts) {
    low_sum += count & UINT32_MAX;
    high_sum += count >> 32;
  }
  return 0x1p32 * static_cast<double>(high_sum) + static_cast<double>(low_sum);
}

// A feasible selection: the first `bin_count` value bins in the direction of the cutoff.
struct CutoffCandidate {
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
        constraints_(cutoff, count_rows(scope_counts), settings.treatment.design_effect),
        payoff_offset_(cutoff.objective == Objective::kUplift ? settings.payoffs[0][0] : Rational(0)) {
    check_class_count(histogram.shape, scope_counts.size());
    for (uint32_t class_index = 0; class_index < scope_counts.size(); ++class_index) {
      check_conservation(class_index, sum_class_bins(histogram.get_class_counts(class_index)),
                         static_cast<double>(scope_counts[class_index]));
    }
  }

  [[nodiscard]] CutoffResult find_winner() const {
    const std::vector<CutoffCandidate> candidates = list_candidates();
    SelectedRows rows = create_empty_selection();
    if (candidates.empty()) return {.counts = rows.counts};
    const uint32_t bin_count = candidates.size() == 1 ? candidates[0].bin_count : find_best_bin_count(candidates);
    if (bin_count == 0) return {.status = CutoffStatus::kEmpty, .counts = rows.counts};
    add_bins(0, bin_count, rows);
    const ObjectiveValue objective = compute_exact_value(rows.counts);
    std::optional<uint32_t> edge_index;
    if (bin_count < value_bin_count_) {
      edge_index = (cutoff_.select == Selection::kAbove ? value_bin_count_ - bin_count : bin_count) - 1;
    }
    return {CutoffStatus::kSelected, edge_index, objective.treatment, rows.counts, round_to_double(objective.value)};
  }

 private:
  [[nodiscard]] SelectedRows create_empty_selection() const { return {ClassCounts(scope_counts_.size())}; }

  // Adds the bins at the positions [begin, end), in the direction of the cutoff, to `rows`.
  [[gnu::always_inline]] void add_bins(uint32_t begin, uint32_t end, SelectedRows& rows) const {
    const size_t stride = histogram_.shape.get_stride();
    const Count* cells = histogram_.counts + (cutoff_.select == Selection::kAbove ? value_bin_count_ - end : begin);
    std::array<uint64_t, kLabelCount> label_sums{};
    for (size_t treatment = 0; treatment < count_class_treatments(rows.counts.size()); ++treatment) {
      for (size_t label = 0; label < kLabelCount; ++label) {
        const size_t class_index = get_class_index(treatment, label);
        const Count* class_cells = cells + class_index * stride;
        const uint64_t sum = std::accumulate(class_cells, class_cells + (end - begin), uint64_t{0});
        rows.counts[class_index] += sum;
        label_sums[label] += sum;
      }
    }
    rows.row_count += label_sums[kNegativeLabel] + label_sums[kPositiveLabel];
    rows.positive_count += label_sums[kPositiveLabel];
  }

  // Returns the feasible selections whose upper bound reaches the greatest lower bound, by ascending row count.
  [[nodiscard]] std::vector<CutoffCandidate> list_candidates() const {
    const ObjectiveFormula formula(settings_, cutoff_, scope_counts_,
                                   estimate_payoffs(settings_.payoffs, payoff_offset_));
    const bool accepts_empty_selection = constraints_.accepts_selection(0, 0);
    std::vector<CutoffCandidate> candidates(accepts_empty_selection ? 1 : 0);
    double threshold = accepts_empty_selection ? 0 : std::numeric_limits<double>::lowest();
    SelectedRows rows = create_empty_selection();
    for (uint32_t end = 1; end <= value_bin_count_ && rows.row_count < constraints_.get_max_row_count(); ++end) {
      const uint64_t previous_row_count = rows.row_count;
      add_bins(end - 1, end, rows);
      if (rows.row_count == previous_row_count) continue;
      if (!constraints_.accepts_selection(rows.row_count, rows.positive_count)) continue;
      double lower_bound = kUndefinedBound;
      double upper_bound = kUndefinedBound;
      formula.visit_values(rows, [&](const Estimate& value, std::optional<uint32_t> /*treatment*/) {
        lower_bound = std::max(lower_bound, value.get_lower_bound());
        upper_bound = std::max(upper_bound, value.get_upper_bound());
      });
      if (!candidates.empty() && candidates.back().upper_bound < lower_bound) candidates.pop_back();
      // The threshold comes from a selection with fewer rows, which wins a tie.
      if (upper_bound > threshold) candidates.push_back({end, upper_bound});
      threshold = std::max(threshold, lower_bound);
    }
    std::erase_if(candidates, [&](const CutoffCandidate& candidate) { return candidate.upper_bound < threshold; });
    return candidates;
  }

  [[nodiscard]] uint32_t find_best_bin_count(const std::vector<CutoffCandidate>& candidates) const {
    const ObjectiveFormula formula(settings_, cutoff_, scope_counts_,
                                   scale_payoffs_to_integers(settings_.payoffs, payoff_offset_));
    SelectedRows rows = create_empty_selection();
    uint32_t bin_count = 0;
    ClassCounts best_counts;
    uint32_t best_bin_count = 0;
    SmallFraction best_value;
    const auto is_better = [&](const SmallFraction& value) {
      const std::partial_ordering order = value <=> best_value;
      if (order != std::partial_ordering::unordered) return std::is_gt(order);
      check_computation();
      return compute_exact_value(rows.counts).value > compute_exact_value(best_counts).value;
    };
    for (const CutoffCandidate& candidate : candidates) {
      add_bins(std::exchange(bin_count, candidate.bin_count), candidate.bin_count, rows);
      const SmallFraction value = bin_count == 0 ? SmallFraction(0) : compute_small_value(formula, rows);
      if (!best_counts.empty() && !is_better(value)) continue;
      best_counts = rows.counts;
      best_bin_count = bin_count;
      best_value = value;
    }
    return best_bin_count;
  }

  [[gnu::flatten]] static SmallFraction compute_small_value(const ObjectiveFormula<SmallFraction>& formula,
                                                            const SelectedRows& rows) {
    std::optional<SmallFraction> maximum;
    formula.visit_values(rows, [&](const SmallFraction& value, std::optional<uint32_t> /*treatment*/) {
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
