#pragma once

#include <algorithm>
#include <initializer_list>
#include <random>

#include "unit/scoring/search_fixture.h"

namespace exactsplit {

// Generates the settings and histograms of one node, with many exact ties, near ties and extreme rates. Cells reach
// 2^40.
class RandomNode {
 public:
  RandomNode(uint64_t seed, Criterion criterion) : random_(seed) {
    const uint32_t min_treatment_count = criterion == Criterion::kGini ? 1 : 2;
    const uint32_t treatment_count = draw_below(100) == 0 ? 64 : draw_from<uint32_t>({min_treatment_count, 2, 3, 3, 8});
    settings_ = create_search_settings(criterion, treatment_count);
    generate_payoffs();
    generate_bins(treatment_count == 64 ? 20 : draw_from<size_t>({2, 3, 5, 17, 18, 33, 40, 64, 65, 70, 300, 600}));
    settings_.min_treatment_rows = draw_from<uint64_t>({1, 1, 3, 10});
    settings_.tree->min_leaf_rows = 1 + draw_below(2) * draw_below(1 + count_rows(sum_bins(bins_)) / 3);
  }

  [[nodiscard]] const Settings& get_settings() const { return settings_; }
  [[nodiscard]] const BinCounts& get_bins() const { return bins_; }

  uint64_t draw_below(uint64_t limit) { return random_() % limit; }

  template <typename Value>
  Value draw_from(std::initializer_list<Value> values) {
    return values.begin()[draw_below(values.size())];
  }

  // Returns another histogram of the same rows: the bins, possibly reordered, with up to three rows moved.
  BinCounts generate_variant() {
    BinCounts bins = bins_;
    if (draw_below(4) == 0) std::reverse(bins.begin(), bins.end() - 1);
    if (draw_below(8) == 0) std::ranges::shuffle(bins, random_);
    for (uint64_t move_count = draw_below(4); move_count > 0; --move_count) {
      const size_t class_index = draw_below(settings_.get_class_count());
      uint64_t& source = bins[draw_below(bins.size())][class_index];
      if (source == 0) continue;
      --source;
      ++bins[draw_below(bins.size())][class_index];
    }
    return bins;
  }

 private:
  enum class Pattern { kRandom, kEqualRates, kEqualTreatments, kConstantUplift, kPlateau, kPure, kRareLabel, kCount };

  void generate_payoffs() {
    const Rational offset = *parse_rational(draw_from({"0", "0", "-1", "1e29"}));
    const Rational unit = *parse_rational(draw_from({"1", "1", "-9/20", "1e29", "1e-30"}));
    const uint64_t variation = draw_below(4);
    for (auto& payoffs : settings_.payoffs) {
      for (Rational& payoff : payoffs) {
        if (variation == 1) payoff = draw_below(5);
        payoff = offset + unit * payoff;
        if (variation == 2) payoff = *parse_rational(draw_from({"0", "1", "-1/3", "1e30", "-1e30", "1e-30"}));
      }
    }
  }

  // Returns the negative and positive count of one treatment in one bin. `level` is 1 to 5, and random for each bin.
  std::array<uint64_t, 2> generate_cell(Pattern pattern, uint64_t level, uint64_t treatment) {
    switch (pattern) {
      case Pattern::kEqualRates:
        return {level * (1 + treatment % 3), level * (1 + treatment % 2)};
      case Pattern::kEqualTreatments:
      case Pattern::kPlateau:
        return {5 - level, level};
      case Pattern::kConstantUplift:
        return {7 - level - treatment % 3, level + treatment % 3};
      case Pattern::kPure:
        return {treatment % 2 * draw_below(8), (1 - treatment % 2) * draw_below(8)};
      case Pattern::kRareLabel:
        return {draw_below(8), treatment == 0 ? 0 : draw_below(2)};
      default:
        return {draw_below(8), draw_below(2 + treatment % 4)};
    }
  }

  void generate_bins(size_t bin_count) {
    const auto pattern = static_cast<Pattern>(draw_below(static_cast<uint64_t>(Pattern::kCount)));
    const auto scale = draw_from<uint64_t>({1, 1, 37, 1001, 5003, 300'007, (1U << 26) + 1, (uint64_t{1} << 37) - 1});
    const auto noise_percent = draw_from<uint64_t>({0, 0, 3, 50});
    const auto empty_percent = draw_from<uint64_t>({0, 30, 80});
    const uint64_t empty_treatment = draw_below(8 * settings_.get_treatment_count());  // Usually none.
    bins_.assign(bin_count, ClassCounts(settings_.get_class_count()));
    for (ClassCounts& counts : std::span(bins_).first(bin_count - draw_below(2))) {
      if (draw_below(bin_count) >= 40 || draw_below(100) < empty_percent) continue;
      const uint64_t level = 1 + draw_below(5);
      for (size_t index = 0; index < counts.size(); ++index) {
        if (index / 2 == empty_treatment) continue;
        counts[index] =
            generate_cell(pattern, level, index / 2)[index % 2] * scale + (draw_below(100) < noise_percent ? 1 : 0);
      }
    }
    if (pattern != Pattern::kPlateau && count_rows(sum_bins(bins_)) > 0) return;
    for (size_t index = 0; index < settings_.get_class_count(); index += 2) {
      bins_.front()[index + (index == 2 ? 1 : 0)] += scale;
      bins_[bin_count - 2][index + (index == 2 ? 0 : 1)] += scale;
    }
  }

  std::mt19937_64 random_;
  Settings settings_;
  BinCounts bins_;
};

// Calls `function` with a view of `bins` that has the count type of a production histogram.
template <typename Function>
auto visit_histogram(const BinCounts& bins, const Function& function) {
  if (count_rows(sum_bins(bins)) <= UINT32_MAX) return function(TestHistogram<uint32_t>(bins).get_view());
  return function(TestHistogram<uint64_t>(bins).get_view());
}

}  // namespace exactsplit
