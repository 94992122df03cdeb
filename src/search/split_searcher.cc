#include "search/split_searcher.h"

#include <cmath>

#include "search/conservation.h"
#include "search/criteria.h"

namespace exactsplit {

bool can_split_node(const Settings& settings, CountSpan node_counts) {
  const uint64_t row_count = count_rows(node_counts);
  if (row_count < 2 * settings.tree->min_leaf_rows) return false;
  if (!has_treatment_rows(node_counts, 2 * get_min_child_treatment_rows(settings))) return false;
  if (settings.tree->criterion == Criterion::kGini) {
    const uint64_t positive_count = count_positives(node_counts);
    return positive_count > 0 && positive_count < row_count;
  }
  for (size_t index = 0; index < node_counts.size(); index += 2) {
    if (node_counts[index] > 0 && node_counts[index + 1] > 0) return true;
  }
  return false;
}

class SplitSearcher::State {
 public:
  State(const Settings& settings, CountSpan counts) : settings_(settings), node_counts_(counts.begin(), counts.end()) {}

  template <typename Count>
  void add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const Count> histogram) {
    check_conservation(histogram, node_counts_);
    const bool is_numeric = kind == ColumnKind::kNumeric;
    const uint32_t missing_bin = histogram.shape.get_missing_bin();
    const auto add_bin = [&](ClassCounts counts, uint32_t bin) {
      for (uint32_t index = 0; index < counts.size(); ++index) counts[index] += histogram.get_class_counts(index)[bin];
      return counts;
    };
    ClassCounts previous(node_counts_.size());
    for (uint32_t bin = 0; bin < missing_bin - (is_numeric ? 0 : 1); ++bin) {
      const ClassCounts left = add_bin(previous, bin);
      if (left == previous) continue;
      const ClassCounts with_missing = add_bin(left, missing_bin);
      add_candidate(
          {feature_index, bin, left == with_missing && 2 * count_rows(left) > count_rows(node_counts_), left});
      if (left != with_missing) add_candidate({feature_index, bin, true, with_missing});
      if (is_numeric) previous = left;
    }
  }

  [[nodiscard]] std::optional<Split> find_winner() const { return winner_; }

 private:
  void add_candidate(Split split) {
    split.right_counts = subtract_counts(node_counts_, split.left_counts);
    if (!is_valid_child(settings_, split.left_counts) || !is_valid_child(settings_, split.right_counts)) return;
    const Rational gain = compute_gain(settings_, split.left_counts, split.right_counts);
    if (gain < gain_ || (gain == gain_ && (!winner_ || winner_->feature_index <= split.feature_index))) return;
    gain_ = gain;
    split.gain_bounds = {gain.get_d(), std::nextafter(gain.get_d(), INFINITY)};
    winner_ = std::move(split);
  }

  const Settings& settings_;
  ClassCounts node_counts_;
  Rational gain_;
  std::optional<Split> winner_;
};

SplitSearcher::SplitSearcher(const Settings& settings, CountSpan node_counts)
    : state_(std::make_unique<State>(settings, node_counts)) {}
SplitSearcher::SplitSearcher(SplitSearcher&&) noexcept = default;
SplitSearcher& SplitSearcher::operator=(SplitSearcher&&) noexcept = default;
SplitSearcher::~SplitSearcher() = default;

void SplitSearcher::add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint32_t> histogram) {
  state_->add_feature(feature_index, kind, histogram);
}

void SplitSearcher::add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint64_t> histogram) {
  state_->add_feature(feature_index, kind, histogram);
}

std::optional<Split> SplitSearcher::find_winner() { return state_->find_winner(); }

}  // namespace exactsplit
