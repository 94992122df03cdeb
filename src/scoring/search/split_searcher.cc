#include "scoring/search/split_searcher.h"

#include <algorithm>
#include <map>
#include <utility>

#include "common/computation_scope.h"
#include "scoring/conservation.h"
#include "scoring/filter/split_filter.h"
#include "scoring/search/tie_detector.h"
#include "scoring/split/criteria.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {

bool can_split_node(const Settings& settings, TotalsView node) {
  const CountSpan node_counts = node.counts;
  const uint64_t row_count = count_rows(node_counts);
  if (row_count < 2 * settings.tree->min_leaf_rows) return false;
  if (!has_treatment_rows(node_counts, 2 * get_min_child_treatment_rows(settings))) return false;
  if (settings.tree->criterion == Criterion::kGini) {
    const uint64_t positive_count = count_positives(node_counts);
    return positive_count > 0 && positive_count < row_count;
  }
  if (count_treatments(node_counts) == 1) return false;
  if (settings.has_outcome()) return std::ranges::any_of(node.sums, has_varying_amounts);
  if (settings.tree->criterion == Criterion::kKl && count_positives(node_counts, 0) == 0) return false;
  for (uint32_t treatment = 0; treatment < count_treatments(node_counts); ++treatment) {
    if (count_negatives(node_counts, treatment) > 0 && count_positives(node_counts, treatment) > 0) return true;
  }
  return false;
}

namespace {

// Keeps the best candidate of each of one criterion's best features, among the candidates that pass the filter. Each
// comparison uses the cheapest method that decides it.
class CriterionSearch {
 public:
  // The referenced arguments must outlive the search. A winner's gain exceeds `min_gain`.
  CriterionSearch(const Settings& settings, Criterion criterion, const ClassCounts& node_counts,
                  const SplitFilter& filter, uint32_t min_gain, uint32_t winner_count, SharedThreshold& threshold)
      : settings_(settings),
        node_counts_(node_counts),
        filter_(filter),
        min_gain_(min_gain),
        winner_count_(winner_count),
        shared_threshold_(threshold),
        min_gain_bounds_(bound_integer_gain(min_gain, count_rows(node_counts))),
        tie_detector_(settings, criterion, node_counts, filter.get_baseline()),
        candidate_{.left_counts = node_counts, .right_counts = node_counts, .criterion = criterion} {}

  [[nodiscard]] const TieDetector& get_tie_detector() const { return tie_detector_; }
  [[nodiscard]] const std::vector<Split>& get_winners() const { return winners_; }

  ScanRequest create_request(uint32_t feature_index, std::span<const uint16_t> original_bins) {
    candidate_.feature_index = feature_index;
    original_bins_ = original_bins;
    return {candidate_.criterion, std::max(get_incumbent_bounds().lower, shared_threshold_.get_value()),
            [this](const FilteredCandidate& candidate) {
              add_candidate(candidate);
              return get_incumbent_bounds().lower;
            }};
  }

  // Moves the scanned feature's winner, if it has one, to its rank.
  void finish_feature() {
    if (!std::exchange(has_feature_winner_, false)) return;
    shared_threshold_.add_feature(winners_.back().feature_index, winners_.back().gain_bounds.lower, winner_count_);
    for (size_t index = winners_.size() - 1; index > 0 && beats_incumbent(winners_[index], winners_[index - 1]);
         --index)
      std::swap(winners_[index], winners_[index - 1]);
  }

 private:
  static constexpr size_t kMaxCachedGains = 16;

  // Returns whether a candidate must beat, and then replaces, the last winner.
  [[nodiscard]] bool has_incumbent() const { return has_feature_winner_ || winners_.size() == winner_count_; }
  [[nodiscard]] GainBounds get_incumbent_bounds() const {
    return has_incumbent() ? winners_.back().gain_bounds : min_gain_bounds_;
  }

  void add_candidate(const FilteredCandidate& filtered) {
    std::ranges::transform(node_counts_, filtered.left_counts, candidate_.right_counts.begin(), std::minus());
    if (filtered.may_have_zero_gain && tie_detector_.proves_zero_gain(filtered.left_counts, candidate_.right_counts))
      return;
    std::ranges::copy(filtered.left_counts, candidate_.left_counts.begin());
    candidate_.bin = original_bins_.empty() ? filtered.bin : original_bins_[filtered.bin];
    candidate_.missing_goes_left =
        filtered.missing_goes_left.value_or(count_rows(candidate_.left_counts) > count_rows(candidate_.right_counts));
    candidate_.gain_bounds = filter_.bound_gain(candidate_.criterion, candidate_.left_counts);
    if (!is_new_winner(candidate_)) return;
    if (!has_incumbent()) winners_.emplace_back();
    winners_.back() = candidate_;
    has_feature_winner_ = true;
  }

  bool is_new_winner(const Split& split) {
    if (exact_gains_.size() >= kMaxCachedGains) exact_gains_.clear();
    if (split.gain_bounds.upper <= 0) return false;
    if (has_incumbent()) return beats_incumbent(split, winners_.back());
    if (split.gain_bounds.upper < min_gain_bounds_.lower) return false;
    return split.gain_bounds.lower > min_gain_bounds_.upper || get_exact_gain(split) > min_gain_;
  }

  bool beats_incumbent(const Split& split, const Split& incumbent) {
    if (split.gain_bounds.upper < incumbent.gain_bounds.lower) return false;
    if (split.gain_bounds.lower > incumbent.gain_bounds.upper) return true;
    if (tie_detector_.proves_equal_gains(split, incumbent)) return precedes_on_tie(split, incumbent);
    check_computation();
    const Rational& gain = get_exact_gain(split);
    const Rational& incumbent_gain = get_exact_gain(incumbent);
    return gain == incumbent_gain ? precedes_on_tie(split, incumbent) : gain > incumbent_gain;
  }

  const Rational& get_exact_gain(const Split& split) {
    const auto [entry, is_new] = exact_gains_.try_emplace(split.left_counts);
    if (is_new) entry->second = compute_gain(settings_, split.criterion, split.left_counts, split.right_counts);
    return entry->second;
  }

  const Settings& settings_;
  CountSpan node_counts_;
  const SplitFilter& filter_;
  uint32_t min_gain_;
  uint32_t winner_count_;
  SharedThreshold& shared_threshold_;
  GainBounds min_gain_bounds_;
  TieDetector tie_detector_;
  Split candidate_;                          // Reused, so that a candidate allocates no memory.
  std::span<const uint16_t> original_bins_;  // Of the feature being scanned.
  std::vector<Split> winners_;
  bool has_feature_winner_ = false;              // Whether the last winner is of the feature being scanned.
  std::map<ClassCounts, Rational> exact_gains_;  // By left counts.
};

}  // namespace

class SplitSearcher::State {
 public:
  State(const Settings& settings, CountSpan node_counts, uint32_t min_interaction_gain, uint32_t winner_count,
        NodeThresholds* shared_thresholds)
      : node_counts_(node_counts.begin(), node_counts.end()),
        filter_(settings, node_counts, find_baseline(settings, node_counts)) {
    if (!can_split_node(settings, node_counts)) return;
    NodeThresholds& thresholds = shared_thresholds != nullptr ? *shared_thresholds : own_thresholds_;
    for (const Criterion criterion : list_searched_criteria(settings)) {
      searches_.emplace_back(settings, criterion, node_counts_, filter_,
                             criterion == Criterion::kInteraction ? min_interaction_gain : 0, winner_count,
                             thresholds.at(searches_.size()));
    }
  }

  template <typename Count>
  void add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const Count> histogram,
                   std::span<const uint16_t> original_bins) {
    check_class_count(histogram.shape, node_counts_.size());
    requests_.clear();
    for (CriterionSearch& search : searches_) {
      if (!search.get_tie_detector().proves_zero_gains(histogram))
        requests_.push_back(search.create_request(feature_index, original_bins));
    }
    filter_.scan_feature(kind, histogram, requests_);
    for (CriterionSearch& search : searches_) search.finish_feature();
  }

  [[nodiscard]] std::vector<Split> list_winners() const {
    std::vector<Split> winners;
    for (const CriterionSearch& search : searches_) {
      winners.insert(winners.end(), search.get_winners().begin(), search.get_winners().end());
    }
    return winners;
  }

 private:
  ClassCounts node_counts_;
  SplitFilter filter_;
  NodeThresholds own_thresholds_;
  std::vector<CriterionSearch> searches_;
  std::vector<ScanRequest> requests_;  // Reused, so that a feature allocates no memory.
};

SplitSearcher::SplitSearcher(const Settings& settings, CountSpan node_counts,
                             std::optional<uint32_t> min_interaction_gain, uint32_t winner_count,
                             NodeThresholds* thresholds)
    : state_(std::make_unique<State>(settings, node_counts,
                                     min_interaction_gain.value_or(get_min_interaction_gain(settings)), winner_count,
                                     thresholds)) {}
SplitSearcher::SplitSearcher(SplitSearcher&&) noexcept = default;
SplitSearcher& SplitSearcher::operator=(SplitSearcher&&) noexcept = default;
SplitSearcher::~SplitSearcher() = default;

void SplitSearcher::add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint32_t> histogram,
                                std::span<const uint16_t> original_bins) {
  state_->add_feature(feature_index, kind, histogram, original_bins);
}

void SplitSearcher::add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint64_t> histogram,
                                std::span<const uint16_t> original_bins) {
  state_->add_feature(feature_index, kind, histogram, original_bins);
}

std::vector<Split> SplitSearcher::list_winners() const { return state_->list_winners(); }

}  // namespace exactsplit
