#include "scoring/split_searcher.h"

#include <algorithm>
#include <map>

#include "scoring/conservation.h"
#include "scoring/criteria.h"
#include "scoring/split_filter.h"
#include "scoring/tie_detector.h"

namespace exactsplit {

bool can_split_node(const Settings& settings, CountSpan node_counts) {
  const uint64_t row_count = count_rows(node_counts);
  if (row_count < 2 * settings.tree->min_leaf_rows) return false;
  if (!has_treatment_rows(node_counts, 2 * get_min_child_treatment_rows(settings))) return false;
  if (settings.tree->criterion == Criterion::kGini) {
    const uint64_t positive_count = count_positives(node_counts);
    return positive_count > 0 && positive_count < row_count;
  }
  if (settings.tree->criterion == Criterion::kKl && node_counts[1] == 0) return false;
  for (size_t index = 0; index < node_counts.size(); index += 2) {
    if (node_counts[index] > 0 && node_counts[index + 1] > 0) return true;
  }
  return false;
}

// Keeps the best of the candidates that pass the filter. Each comparison uses the cheapest method that decides it.
class SplitSearcher::State {
 public:
  State(const Settings& settings, CountSpan node_counts, uint32_t baseline)
      : settings_(settings),
        node_counts_(node_counts.begin(), node_counts.end()),
        can_split_(can_split_node(settings, node_counts)),
        filter_(settings, node_counts, baseline),
        tie_detector_(settings, node_counts_, baseline),
        candidate_{.left_counts = node_counts_, .right_counts = node_counts_} {}

  template <typename Count>
  void add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const Count> histogram) {
    check_class_count(histogram.shape, node_counts_.size());
    const bool may_have_gain = can_split_ && !tie_detector_.proves_zero_gains(histogram);
    const double threshold = may_have_gain ? get_threshold() : kRejectAllThreshold;
    candidate_.feature_index = feature_index;
    filter_.scan_feature(histogram, {kind, threshold, [this](const FilteredCandidate& candidate) {
                                       add_candidate(candidate);
                                       return get_threshold();
                                     }});
  }

  [[nodiscard]] const SplitFilter& get_filter() const { return filter_; }
  [[nodiscard]] const std::optional<Split>& get_winner() const { return winner_; }

 private:
  static constexpr size_t kMaxCachedGains = 16;

  [[nodiscard]] double get_threshold() const { return winner_ ? winner_->gain_bounds.lower : 0; }

  void add_candidate(const FilteredCandidate& filtered) {
    std::ranges::transform(node_counts_, filtered.left_counts, candidate_.right_counts.begin(), std::minus());
    if (filtered.may_have_zero_gain && tie_detector_.proves_zero_gain(filtered.left_counts, candidate_.right_counts))
      return;
    std::ranges::copy(filtered.left_counts, candidate_.left_counts.begin());
    candidate_.bin = filtered.bin;
    candidate_.missing_goes_left =
        filtered.missing_goes_left.value_or(count_rows(candidate_.left_counts) > count_rows(candidate_.right_counts));
    candidate_.gain_bounds = filter_.bound_gain(candidate_.left_counts);
    if (is_new_winner(candidate_)) winner_ = candidate_;
  }

  bool is_new_winner(const Split& split) {
    if (split.gain_bounds.upper <= 0 || split.gain_bounds.upper < get_threshold()) return false;
    if (split.gain_bounds.lower > (winner_ ? winner_->gain_bounds.upper : 0)) return true;
    if (exact_gains_.size() >= kMaxCachedGains) exact_gains_.clear();
    if (!winner_) return get_exact_gain(split) > 0;
    if (tie_detector_.proves_equal_gains(split, *winner_)) return precedes_on_tie(split, *winner_);
    const Rational& gain = get_exact_gain(split);
    const Rational& winner_gain = get_exact_gain(*winner_);
    return gain == winner_gain ? precedes_on_tie(split, *winner_) : gain > winner_gain;
  }

  const Rational& get_exact_gain(const Split& split) {
    const auto [entry, is_new] = exact_gains_.try_emplace(split.left_counts);
    if (is_new) entry->second = compute_gain(settings_, split.left_counts, split.right_counts);
    return entry->second;
  }

  const Settings& settings_;
  ClassCounts node_counts_;
  bool can_split_;
  SplitFilter filter_;
  TieDetector tie_detector_;
  Split candidate_;  // Reused, so that a candidate allocates no memory.
  std::optional<Split> winner_;
  std::map<ClassCounts, Rational> exact_gains_;  // By left counts.
};

SplitSearcher::SplitSearcher(const Settings& settings, CountSpan node_counts)
    : state_(std::make_unique<State>(settings, node_counts, find_baseline(settings, node_counts))) {}
SplitSearcher::SplitSearcher(SplitSearcher&&) noexcept = default;
SplitSearcher& SplitSearcher::operator=(SplitSearcher&&) noexcept = default;
SplitSearcher::~SplitSearcher() = default;

void SplitSearcher::add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint32_t> histogram) {
  state_->add_feature(feature_index, kind, histogram);
}

void SplitSearcher::add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint64_t> histogram) {
  state_->add_feature(feature_index, kind, histogram);
}

GainBounds SplitSearcher::bound_feature(HistogramView<const uint32_t> histogram,
                                        std::span<const uint16_t> run_lengths) const {
  return state_->get_filter().bound_feature(histogram, run_lengths);
}

GainBounds SplitSearcher::bound_feature(HistogramView<const uint64_t> histogram,
                                        std::span<const uint16_t> run_lengths) const {
  return state_->get_filter().bound_feature(histogram, run_lengths);
}

std::optional<Split> SplitSearcher::find_winner() { return state_->get_winner(); }

}  // namespace exactsplit
