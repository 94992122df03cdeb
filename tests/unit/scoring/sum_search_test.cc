#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <random>
#include <vector>

#include "common/error.h"
#include "scoring/class_counts.h"
#include "scoring/split/criteria.h"
#include "scoring/sum_estimates.h"
#include "scoring/sums/sum_cutoff_search.h"
#include "scoring/sums/sum_split_searcher.h"

namespace exactsplit {
namespace {

// A random histogram with near ties, sums up to their limits, and amounts of both signs.
class RandomCase {
 public:
  RandomCase(uint64_t seed, Criterion criterion) : random_(seed) {
    const auto treatment_count = select_value<uint32_t>({2, 2, 3, 5});
    shape_ = {static_cast<uint32_t>(count_classes(treatment_count)), select_value<uint32_t>({3, 40, 300, 600})};
    treatments_.resize(treatment_count);
    std::iota(treatments_.begin(), treatments_.end(), 0);
    const bool has_outcome = criterion != Criterion::kGini && random_() % 4 != 0;
    settings = {.format = 2, .treatment = {.values = std::vector<std::string>(treatment_count)}, .payoffs = {}};
    settings.tree = {.criterion = criterion, .min_leaf_rows = select_value<uint64_t>({1, 50})};
    settings.min_treatment_rows = select_value<uint64_t>({1, 3});
    settings.sums = {.weight_column = "w"};
    const auto unit = select_value<Rational>({1, Rational(1, 100), Rational("1/1000000000000000000000000000000")});
    if (has_outcome) settings.sums->resolution = unit;
    for (uint32_t index = 0; index < treatment_count; ++index) {
      const Rational offset = unit * select_value<Rational>({0, 0, Rational(1, 3), -1});
      settings.payoffs.push_back({offset, offset + unit * (has_outcome ? 1 : select_value<int>({1, 1, 0, -3}))});
    }
    fill_cells(has_outcome);
    totals = get_histogram().sum_bins(0, shape_.bin_count);
    settings.sums->variance_prior = compute_variance_prior(settings, totals);
  }

  SumHistogram get_histogram() {
    return {{HistogramView<uint64_t>{shape_, counts_.data()}, {}, {cells.data(), nullptr, shape_.bin_count}},
            treatments_};
  }

  template <typename Value>
  Value select_value(std::initializer_list<Value> values) {
    return values.begin()[random_() % values.size()];
  }

  Settings settings;
  Totals totals;
  std::vector<TreatmentSums> cells;

 private:
  void fill_cells(bool has_outcome) {
    counts_.resize(shape_.get_cell_count());
    cells.resize(treatments_.size() * shape_.bin_count);
    const auto max_weight = select_value<int64_t>({1, 3, 5000, kWeightLimit - 1});
    const int64_t max_amount = (kWeightedAmountLimit - 1) / max_weight;
    const auto center = select_value<int64_t>({0, 0, -1000, max_amount - 100});
    const auto spread = select_value<int64_t>({1, 50, center == 0 ? max_amount / 2 : 2});
    const auto zero_percentage = select_value<uint64_t>({0, 50, 97});
    const auto copy_count = select_value<uint64_t>({1, 1, 1000, uint64_t{1} << 23});
    const bool has_missing = random_() % 2 == 0;
    const uint32_t effect_bin = random_() % (2 * shape_.bin_count);
    for (const uint32_t treatment : treatments_) {
      for (uint32_t bin = 0; bin + (has_missing ? 0 : 1) < shape_.bin_count; ++bin) {
        for (uint64_t index = bin == 0 ? 0 : random_() % 5; index < 4; ++index) {
          const int64_t shift = treatment == 1 && bin > effect_bin ? spread / 2 : 0;
          int64_t amount = has_outcome ? center + shift + std::uniform_int_distribution(-spread, spread)(random_) : 1;
          if (random_() % 100 < (has_outcome ? zero_percentage : 60)) amount = 0;
          TreatmentSums sums;
          sums.add_row(std::uniform_int_distribution<int64_t>(1, max_weight)(random_), amount);
          for (const auto member : kSumMembers) sums.*member *= copy_count;
          cells[treatment * shape_.bin_count + bin] += sums;
          counts_[get_class_index(treatment, amount != 0 ? 1 : 0) * shape_.get_stride() + bin] += copy_count;
        }
      }
    }
  }

  std::mt19937_64 random_;
  HistogramShape shape_;
  std::vector<uint32_t> treatments_;
  std::vector<uint64_t> counts_;
};

struct ExactWinner {
  Rational gain = 0;
  uint32_t bin = 0;
  ClassCounts left_counts;
};

// Also checks the bounds of each candidate.
ExactWinner search_exhaustively(RandomCase& input, ColumnKind kind) {
  const Settings& settings = input.settings;
  const Criterion criterion = settings.tree->criterion;
  const SumHistogram histogram = input.get_histogram();
  const uint32_t missing_bin = histogram.get_bin_count() - 1;
  const SumBounds bounds(settings, find_baseline(settings, input.totals));
  const double measure =
      criterion == Criterion::kEuclidean ? compute_euclidean_measure(settings, input.totals).get_d() : 0;
  const auto create_boxes = [](const Totals& totals) {
    std::vector<TreatmentBox> boxes;
    boxes.reserve(totals.sums.size());
    for (const TreatmentSums& sums : totals.sums)
      boxes.push_back(create_point_box(count_treatment_rows(totals.counts, boxes.size()), sums));
    return boxes;
  };
  ExactWinner winner;
  for (uint32_t bin = 0; bin + (kind == ColumnKind::kNumeric ? 0 : 1) < missing_bin; ++bin) {
    if (count_rows(histogram.sum_bins(bin, bin + 1).counts) == 0) continue;
    for (const bool missing_goes_left : {false, true}) {
      Totals left = histogram.sum_bins(kind == ColumnKind::kNumeric ? 0 : bin, bin + 1);
      if (missing_goes_left && histogram.add_bins(missing_bin, missing_bin + 1, left) == 0) continue;
      const Totals right{subtract_counts(input.totals.counts, left.counts),
                         subtract_sums(input.totals.sums, left.sums)};
      if (!is_valid_child(settings, left.counts) || !is_valid_child(settings, right.counts)) continue;
      const Rational gain = compute_gain(settings, criterion, left, right);
      const RealBounds interval = bounds.bound_gain(criterion, create_boxes(left), create_boxes(right),
                                                    convert_to_double(sum_weights(input.totals.sums)), measure);
      EXPECT_TRUE(interval.lower <= gain && gain <= interval.upper) << "bin=" << bin;
      if (gain > winner.gain) winner = {gain, bin, left.counts};
    }
  }
  return winner;
}

uint64_t get_first_seed() { return uint64_t{1000} * GTEST_FLAG_GET(random_seed); }

TEST(SumSearchTest, FindsTheSplitOfExhaustiveExactSearch) {
  uint32_t winner_count = 0;
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + 240; ++seed) {
    SCOPED_TRACE(seed);
    constexpr std::array kCriteria = {Criterion::kInteraction, Criterion::kPayoff, Criterion::kEuclidean,
                                      Criterion::kGini};
    RandomCase input(seed, kCriteria[seed % kCriteria.size()]);
    const ColumnKind kind = seed % 5 == 0 ? ColumnKind::kCategorical : ColumnKind::kNumeric;
    const ExactWinner expected = search_exhaustively(input, kind);
    SumSplitSearcher searcher(input.settings, input.totals, /*min_interaction_gain=*/0);
    searcher.add_feature(1, kind, input.get_histogram());
    searcher.add_feature(0, kind, input.get_histogram());
    const std::vector<Split> winners = searcher.list_winners();
    ASSERT_EQ(winners.size(), expected.gain > 0 ? 1 : 0);
    if (winners.empty()) continue;
    ++winner_count;
    EXPECT_EQ(winners[0].feature_index, 0);
    EXPECT_EQ(winners[0].bin, expected.bin);
    EXPECT_EQ(winners[0].left_counts, expected.left_counts);
  }
  EXPECT_GT(winner_count, 120);
}

TEST(SumSearchTest, FindsTheCutoffOfExhaustiveExactSearch) {
  for (uint64_t seed = get_first_seed(); seed < get_first_seed() + 100; ++seed) {
    SCOPED_TRACE(seed);
    RandomCase input(seed, Criterion::kPayoff);
    const CutoffSettings cutoff{.select = Selection::kAtOrBelow,
                                .objective = Objective::kUplift,
                                .min_selected_rows = 1,
                                .min_selected_fraction = input.select_value<Rational>({0, Rational(1, 3)}),
                                .min_z_score = input.select_value<Rational>({0, 1, 3})};
    const SumHistogram histogram = input.get_histogram();
    Totals selection = histogram.create_empty_totals();
    ClassCounts expected_counts = selection.counts;
    std::optional<Rational> best_value;
    for (uint32_t bin = 0; bin < histogram.get_bin_count(); ++bin) {
      const auto objective = compute_sum_objective(input.settings, cutoff, selection);
      if (objective && accepts_sum_selection(input.settings, cutoff, input.totals, selection) &&
          (!best_value || objective->value > *best_value)) {
        best_value = objective->value;
        expected_counts = selection.counts;
      }
      histogram.add_bins(bin, bin + 1, selection);
    }
    const CutoffResult result = search_sum_cutoff(input.settings, cutoff, input.totals, histogram);
    EXPECT_EQ(result.counts, expected_counts);
    EXPECT_EQ(result.status == CutoffStatus::kInfeasible, !best_value);
  }
}

TEST(SumSearchTest, RejectsHistogramThatChangesAnySum) {
  for (const auto member : kSumMembers) {
    RandomCase input(1, Criterion::kPayoff);
    ++(input.cells.back().*member);
    SumSplitSearcher searcher(input.settings, input.totals);
    EXPECT_THROW(searcher.add_feature(0, ColumnKind::kNumeric, input.get_histogram()), Error);
    EXPECT_THROW(search_sum_cutoff(input.settings, {}, input.totals, input.get_histogram()), Error);
  }
}

TEST(SumSearchTest, ConvertsSignedSumsWithinThreeRoundings) {
  for (int exponent = 0; exponent < 127; ++exponent) {
    for (const Int128 offset : {-1, 0, 1}) {
      for (const Int128 value : {(Int128{1} << exponent) + offset, offset - (Int128{1} << exponent)}) {
        const Rational exact = convert_to_integer(value);
        EXPECT_LE(abs(Rational(convert_to_double(value)) - exact), abs(exact) * Rational(3 * 0x1p-53)) << exponent;
      }
    }
  }
}

}  // namespace
}  // namespace exactsplit
