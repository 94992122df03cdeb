#include "scoring/sums/sum_split_searcher.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <utility>

#include "common/computation_scope.h"
#include "scoring/split/criteria.h"
#include "scoring/sum_estimates.h"
#include "scoring/sums/prefix_blocks.h"

namespace exactsplit {
namespace {

// A range with a greater share of a feature's bins is split without a bound, which would rarely discard it.
constexpr uint32_t kMinRangeCount = 16;

PrefixBlocks& get_thread_blocks() {
  thread_local PrefixBlocks blocks;
  return blocks;
}

}  // namespace

// Finds one feature's best candidate under one criterion, unless it cannot be among the winners.
class SumSplitSearcher::FeatureScan {
 public:
  FeatureScan(const SumSplitSearcher& searcher, const Ranking& ranking, uint32_t feature_index,
              const SumHistogram& histogram, const Totals& missing)
      : searcher_(searcher),
        settings_(searcher.settings_),
        ranking_(ranking),
        feature_index_(feature_index),
        histogram_(histogram),
        missing_(missing),
        has_missing_(count_rows(missing.counts) > 0),
        row_count_(count_rows(searcher.node_.counts)),
        weight_(convert_to_double(sum_weights(searcher.node_.sums))),
        min_gain_bounds_(bound_integer_gain(ranking.min_gain, row_count_)),
        threshold_(min_gain_bounds_.lower),
        left_(histogram.create_empty_totals()),
        left_boxes_(histogram.get_treatment_count()),
        right_boxes_(histogram.get_treatment_count()) {
    if (ranking.shared_threshold != nullptr) threshold_ = std::max(threshold_, ranking.shared_threshold->get_value());
    if (ranking.winners.size() == searcher.winner_count_)
      threshold_ = std::max(threshold_, ranking.winners.back().gain_bounds.lower);
  }

  std::optional<Split> scan_categories() {
    const Totals empty = histogram_.create_empty_totals();
    for (const bool missing_goes_left : list_missing_sides()) {
      for (uint32_t bin = 0; bin + 2 < histogram_.get_bin_count(); ++bin) {
        left_ = missing_goes_left ? missing_ : empty;
        if (histogram_.add_bins(bin, bin + 1, left_) > 0) add_candidate(bin, missing_goes_left);
      }
    }
    return std::move(winner_);
  }

  // The range with the greatest bound is next, so that the threshold rises early.
  std::optional<Split> scan_thresholds(const PrefixBlocks& blocks) {
    std::vector<BlockRange> heap;
    const auto add_range = [&](Range range, bool missing_goes_left) {
      blocks.bound_children(range, missing_goes_left, left_boxes_, right_boxes_);
      if (!may_be_valid(left_boxes_) || !may_be_valid(right_boxes_)) return;
      const double upper_bound = bound_gain().upper;
      if (is_discarded(upper_bound)) return;
      heap.push_back({upper_bound, range, missing_goes_left});
      std::ranges::push_heap(heap, {}, &BlockRange::upper_bound);
    };
    const uint32_t block_count = blocks.get_block_count();
    const uint32_t step = (block_count + kMinRangeCount - 1) / kMinRangeCount;
    for (const bool missing_goes_left : list_missing_sides()) {
      for (uint32_t begin = 0; begin < block_count; begin += step)
        add_range({begin, std::min(block_count, begin + step)}, missing_goes_left);
    }
    while (!heap.empty() && !is_discarded(heap.front().upper_bound)) {
      std::ranges::pop_heap(heap, {}, &BlockRange::upper_bound);
      const auto [upper_bound, range, missing_goes_left] = heap.back();
      heap.pop_back();
      if (range.size() > 1) {
        add_range({range.begin, range.begin + range.size() / 2}, missing_goes_left);
        add_range({range.begin + range.size() / 2, range.end}, missing_goes_left);
        continue;
      }
      blocks.copy_prefix(range.begin, missing_goes_left, left_);
      const Range bins = blocks.get_bins(range.begin);
      for (uint32_t bin = bins.begin; bin < bins.end; ++bin) {
        if (histogram_.add_bins(bin, bin + 1, left_) > 0) add_candidate(bin, missing_goes_left);
      }
    }
    return std::move(winner_);
  }

 private:
  struct BlockRange {
    double upper_bound = 0;
    Range blocks;
    bool missing_goes_left = false;
  };

  [[nodiscard]] std::span<const bool> list_missing_sides() const {
    static constexpr std::array kSides = {false, true};
    return std::span(kSides).first(has_missing_ ? 2 : 1);
  }

  [[nodiscard]] bool is_discarded(double upper_bound) const { return upper_bound <= 0 || upper_bound < threshold_; }

  // Exact for the box of one set, because row counts are below 2^53.
  [[nodiscard]] bool may_be_valid(SetBox child) const {
    const auto min_treatment_rows = static_cast<double>(get_min_child_treatment_rows(settings_));
    double row_count = 0;
    for (const TreatmentBox& treatment : child) {
      if (treatment.row_count.upper < min_treatment_rows) return false;
      row_count += treatment.row_count.upper;
    }
    return row_count >= static_cast<double>(settings_.tree->min_leaf_rows);
  }

  [[nodiscard]] GainBounds bound_gain() const {
    const auto [lower, upper] =
        searcher_.bounds_.bound_gain(ranking_.criterion, left_boxes_, right_boxes_, weight_, searcher_.node_measure_);
    const auto row_count = static_cast<double>(row_count_);
    return {row_count * (lower - kSumMargin * std::abs(lower)), row_count * (upper + kSumMargin * std::abs(upper))};
  }

  // left_ has the candidate's left child.
  void add_candidate(uint32_t bin, bool missing_goes_left) {
    const TotalsView node = searcher_.node_;
    for (uint32_t treatment = 0; treatment < left_boxes_.size(); ++treatment) {
      const uint64_t row_count = count_treatment_rows(left_.counts, treatment);
      left_boxes_[treatment] = create_point_box(row_count, left_.sums[treatment]);
      right_boxes_[treatment] = create_point_box(count_treatment_rows(node.counts, treatment) - row_count,
                                                 node.sums[treatment] - left_.sums[treatment]);
    }
    if (!may_be_valid(left_boxes_) || !may_be_valid(right_boxes_)) return;
    const GainBounds bounds = bound_gain();
    if (is_discarded(bounds.upper)) return;
    check_computation();
    Split split{.feature_index = feature_index_,
                .bin = histogram_.get_original_bin(bin),
                .missing_goes_left = has_missing_ ? missing_goes_left : 2 * count_rows(left_.counts) > row_count_,
                .left_counts = left_.counts,
                .right_counts = subtract_counts(node.counts, left_.counts),
                .gain_bounds = bounds,
                .criterion = ranking_.criterion,
                .left_sums = left_.sums,
                .right_sums = subtract_sums(node.sums, left_.sums)};
    if (winner_ ? !is_better_split(settings_, split, *winner_) : !exceeds_min_gain(split)) return;
    threshold_ = std::max(threshold_, bounds.lower);
    winner_ = std::move(split);
  }

  [[nodiscard]] bool exceeds_min_gain(const Split& split) const {
    return split.gain_bounds.lower > min_gain_bounds_.upper || compute_split_gain(settings_, split) > ranking_.min_gain;
  }

  const SumSplitSearcher& searcher_;
  const Settings& settings_;
  const Ranking& ranking_;
  uint32_t feature_index_;
  const SumHistogram& histogram_;
  const Totals& missing_;
  bool has_missing_;
  uint64_t row_count_;
  double weight_;
  GainBounds min_gain_bounds_;
  double threshold_;
  Totals left_;
  std::vector<TreatmentBox> left_boxes_;
  std::vector<TreatmentBox> right_boxes_;
  std::optional<Split> winner_;
};

SumSplitSearcher::SumSplitSearcher(const Settings& settings, TotalsView node,
                                   std::optional<uint32_t> min_interaction_gain, uint32_t winner_count,
                                   NodeThresholds* thresholds)
    : settings_(settings), node_(node), winner_count_(winner_count), bounds_(settings, find_baseline(settings, node)) {
  if (!can_split_node(settings, node)) return;
  if (settings.tree->criterion == Criterion::kEuclidean)
    node_measure_ = compute_euclidean_measure(settings, node).get_d();
  for (const Criterion criterion : list_searched_criteria(settings)) {
    const uint32_t min_gain =
        criterion == Criterion::kInteraction ? min_interaction_gain.value_or(get_min_interaction_gain(settings)) : 0;
    rankings_.push_back({criterion, min_gain, thresholds != nullptr ? &thresholds->at(rankings_.size()) : nullptr});
  }
}

void SumSplitSearcher::add_feature(uint32_t feature_index, ColumnKind kind, const SumHistogram& histogram) {
  PrefixBlocks& blocks = get_thread_blocks();
  blocks.sum_histogram(histogram, node_);
  for (Ranking& ranking : rankings_) {
    FeatureScan scan(*this, ranking, feature_index, histogram, blocks.get_missing());
    std::optional<Split> split = kind == ColumnKind::kNumeric ? scan.scan_thresholds(blocks) : scan.scan_categories();
    if (!split) continue;
    if (ranking.shared_threshold != nullptr)
      ranking.shared_threshold->add_feature(feature_index, split->gain_bounds.lower, winner_count_);
    const auto position = std::ranges::partition_point(
        ranking.winners, [&](const Split& incumbent) { return !is_better_split(settings_, *split, incumbent); });
    ranking.winners.insert(position, *std::move(split));
    if (ranking.winners.size() > winner_count_) ranking.winners.pop_back();
  }
}

std::vector<Split> SumSplitSearcher::list_winners() const {
  std::vector<Split> winners;
  for (const Ranking& ranking : rankings_)
    winners.insert(winners.end(), ranking.winners.begin(), ranking.winners.end());
  return winners;
}

}  // namespace exactsplit
