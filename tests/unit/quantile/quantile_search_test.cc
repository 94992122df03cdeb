#include "quantile/quantile_search.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <array>
#include <functional>
#include <limits>
#include <map>
#include <random>

#include "quantile/quantile_buckets.h"
#include "unit/quantile/quantile_fixture.h"

namespace exactsplit {
namespace {

using Random = std::mt19937_64;
using Limits = std::numeric_limits<double>;

double draw_normal(Random& random) { return std::normal_distribution<double>()(random); }

double draw_special_value(Random& random) {
  constexpr std::array kMagnitudes = {0.0,
                                      1e-7,
                                      1.0,
                                      Limits::infinity(),
                                      Limits::quiet_NaN(),
                                      Limits::max(),
                                      Limits::denorm_min(),
                                      double{std::numeric_limits<float>::denorm_min()}};
  const double magnitude = kMagnitudes[random() % kMagnitudes.size()];
  return random() % 2 == 0 ? magnitude : -magnitude;
}

const std::map<std::string, std::function<double(Random&)>> kDistributions = {
    {"float64", draw_normal},
    {"float32", [](Random& random) { return static_cast<float>(draw_normal(random)); }},
    {"float64 bits", [](Random& random) { return std::bit_cast<double>(random()); }},
    {"float32 bits", [](Random& random) { return std::bit_cast<float>(static_cast<uint32_t>(random())); }},
    {"float32 tiny", [](Random& random) { return static_cast<float>(1e-37 * draw_normal(random)); }},
    {"float32 huge", [](Random& random) { return static_cast<float>(1e38 * draw_normal(random)); }},
    {"float32 dense", [](Random& random) { return static_cast<float>(-1 + 1e-4 * draw_normal(random)); }},
    {"heavy value", [](Random& random) { return random() % 10 < 3 ? 0.1 : draw_normal(random); }},
    {"heavy zero", [](Random& random) { return random() % 10 < 9 ? -0.0 : draw_normal(random); }},
    {"timestamps", [](Random& random) { return 1.7e15 + static_cast<double>(random() % 100'000); }},
    {"outliers",
     [](Random& random) { return random() % 999 == 0 ? draw_special_value(random) : 1 + 1e-12 * draw_normal(random); }},
    {"special", draw_special_value},
    {"256 values", [](Random& random) { return static_cast<double>(random() % 2 == 0 ? 7 : random() % 256); }},
    {"257 values", [](Random& random) { return static_cast<double>(random() % 2 == 0 ? 7 : random() % 257); }},
    {"constant", [](Random&) { return -2.5; }},
    {"missing", [](Random&) { return Limits::quiet_NaN(); }},
};

std::vector<double> draw_values(const std::string& distribution, size_t value_count) {
  Random random(value_count);
  std::vector<double> values(value_count);
  std::ranges::generate(values, [&] { return kDistributions.at(distribution)(random); });
  return values;
}

std::vector<double> sort_values(std::span<const double> values) {
  std::vector<double> sorted(values.size());
  sorted.resize(sort_present_values<double>(values, sorted).size());
  return sorted;
}

// Selects the candidates for the intervals of `earlier_search`.
template <typename Value>
Bytes compute_shard_partial(const QuantileSearch& search, const QuantileSearch& earlier_search,
                            std::span<const Value> values) {
  std::vector<Value> scratch(values.size());
  if (search.is_first_round()) return search.compute_first_partial<Value>(values, scratch);
  std::vector<OmittedCount> omitted_counts;
  return search.compute_partial(
      select_candidates<Value>(values, earlier_search.get_intervals(), scratch, omitted_counts));
}

QuantileSearch create_search(uint32_t max_bins) { return QuantileSearch::create_multi_round(max_bins, 10'000); }

bool is_float32(double value) { return std::isnan(value) || static_cast<float>(value) == value; }

struct SearchTrace {
  std::vector<double> edges;
  std::vector<Bytes> decisions;
  size_t merged_partial_bytes = 0;
};

// Odd shards use float32 if that is lossless. Shard 2 selects its candidates again in each round, as after a cache
// miss.
SearchTrace run_search(std::span<const double> values, size_t shard_count, QuantileSearch search) {
  SearchTrace trace;
  QuantileSearch second_round_search = search;
  while (!search.is_finished()) {
    if (trace.decisions.size() == 1) second_round_search = search;
    std::vector<Bytes> partials;
    for (size_t index = 0; index < shard_count; ++index) {
      const auto shard =
          values.first((index + 1) * values.size() / shard_count).subspan(index * values.size() / shard_count);
      const QuantileSearch& earlier_search = index == 2 ? search : second_round_search;
      if (index % 2 == 1 && std::ranges::all_of(shard, is_float32)) {
        partials.push_back(
            compute_shard_partial<float>(search, earlier_search, std::vector<float>(shard.begin(), shard.end())));
      } else {
        partials.push_back(compute_shard_partial(search, earlier_search, shard));
      }
    }
    const std::vector<ByteView> views(partials.begin(), partials.end());
    const Bytes merged = search.merge_partials(views);
    trace.merged_partial_bytes += merged.size();
    trace.decisions.push_back(search.compute_decision(views));
    EXPECT_EQ(search.compute_decision(std::array<ByteView, 1>{merged}), trace.decisions.back());
    search.apply_decision(trace.decisions.back());
  }
  trace.edges = search.take_edges();
  return trace;
}

void expect_exact_edges_for_any_layout(const std::vector<double>& values, uint32_t max_bins) {
  const SearchTrace trace = run_search(values, 7, create_search(max_bins));
  EXPECT_EQ(trace.edges, compute_expected_edges(values, max_bins));
  EXPECT_EQ(run_search(values, 2, create_search(max_bins)).decisions, trace.decisions);
  EXPECT_EQ(run_search(sort_values(values), 3, create_search(max_bins)).decisions, trace.decisions);
}

TEST(QuantileSearchTest, FindsExactEdgesWithEqualDecisionsForAnyLayout) {
  for (const auto& [name, distribution] : kDistributions) {
    for (const size_t value_count : {0, 1, 3, 257, 30'011}) {
      for (const uint32_t max_bins : {2, 256, 4096}) {
        SCOPED_TRACE(fmt::format("distribution={}, value_count={}, max_bins={}", name, value_count, max_bins));
        expect_exact_edges_for_any_layout(draw_values(name, value_count), max_bins);
      }
    }
  }
}

TEST(QuantileSearchTest, FindsExactEdgesOfRandomMixtures) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    std::vector<double> values;
    for (uint64_t component_count = 1 + random() % 4; component_count > 0; --component_count) {
      const auto& draw_value = std::next(kDistributions.begin(), random() % kDistributions.size())->second;
      const double scale = std::ldexp(draw_normal(random), static_cast<int>(random() % 16) - 8);
      for (uint64_t count = random() % 20'000; count > 0; --count) {
        const double value = scale * draw_value(random);
        values.push_back(seed % 2 == 0 ? static_cast<float>(value) : value);
      }
    }
    std::ranges::shuffle(values, random);
    expect_exact_edges_for_any_layout(values, 2 + random() % 1500);
  }
}

TEST(QuantileSearchTest, FindsExactEdgesForLargestMaxBins) {
  expect_exact_edges_for_any_layout(draw_values("heavy value", 500'000), 65'535);
}

TEST(QuantileSearchTest, FindsExactEdgesOnEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const auto& [name, distribution] : kDistributions) {
      SCOPED_TRACE(fmt::format("target={}, distribution={}", hwy::TargetName(target), name));
      expect_exact_edges_for_any_layout(draw_values(name, 30'011), 100);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(QuantileSearchTest, ReturnsEqualSingleRoundDecisionsWithAndWithoutPartials) {
  for (const auto& [name, distribution] : kDistributions) {
    for (const size_t value_count : {0, 1, 256, 257, 100'003}) {
      SCOPED_TRACE(fmt::format("distribution={}, value_count={}", name, value_count));
      const std::vector<double> values = draw_values(name, value_count);
      const QuantileSearch search = QuantileSearch::create_single_round(256);
      const SearchTrace trace = run_search(values, 3, search);
      EXPECT_EQ(trace.edges, compute_expected_edges(values, 256));
      std::vector<double> scratch(value_count);
      EXPECT_EQ(trace.decisions, std::vector{search.compute_single_round_decision<double>(values, scratch)});
      if (!std::ranges::all_of(values, is_float32)) continue;
      const std::vector<float> narrow_values(values.begin(), values.end());
      std::vector<float> narrow_scratch(value_count);
      EXPECT_EQ(trace.decisions[0], search.compute_single_round_decision<float>(narrow_values, narrow_scratch));
    }
  }
}

TEST(QuantileSearchTest, ReturnsPositiveZeroForNegativeZero) {
  const SearchTrace trace = run_search(std::vector{-0.0, 1.0}, 2, create_search(16));
  ASSERT_EQ(trace.edges, std::vector{0.0});
  EXPECT_FALSE(std::signbit(trace.edges[0]));
}

TEST(QuantileSearchTest, FindsExactEdgesOf40BillionValues) {
  const auto values = sort_values(draw_values("heavy value", 40'000));
  QuantileSearch search = create_search(256);
  while (!search.is_finished()) {
    Bytes partial = compute_shard_partial<double>(search, search, values);
    for (int doubling = 0; doubling < 20; ++doubling)
      partial = search.merge_partials(std::array<ByteView, 2>{partial, partial});
    search.apply_decision(search.compute_decision(std::array<ByteView, 1>{partial}));
  }
  // Repeating every value equally often changes no quantile.
  EXPECT_EQ(search.take_edges(), compute_expected_edges(values, 256));
}

TEST(QuantileSearchTest, BoundsRoundsAndBytesForLargeColumn) {
  constexpr uint32_t kMaxBins = 1024;
  const SearchTrace trace =
      run_search(draw_values("float32", 2'000'000), 2, QuantileSearch::create_multi_round(kMaxBins, 1'000'000));
  EXPECT_LE(trace.decisions.size(), 3);
  EXPECT_LT(trace.merged_partial_bytes, 200 * kMaxBins);
  size_t decision_bytes = 0;
  for (const Bytes& decision : trace.decisions) decision_bytes += decision.size();
  EXPECT_LT(decision_bytes, 2 * kMaxBins * trace.decisions.size());
}

TEST(QuantileSearchTest, RejectsTruncatedPartialsAndDecisions) {
  const QuantileSearch search = create_search(16);
  const Bytes partial = compute_shard_partial<double>(search, search, sort_values(draw_values("float64", 50)));
  const Bytes decision = search.compute_decision(std::array<ByteView, 1>{partial});
  for (size_t size = 0; size < partial.size(); ++size) {
    EXPECT_THROW(std::ignore = search.compute_decision(std::array{ByteView(partial).substr(0, size)}), Error);
  }
  for (size_t size = 1; size < decision.size(); ++size) {
    EXPECT_THROW(QuantileSearch(search).apply_decision(ByteView(decision).substr(0, size)), Error);
  }
}

TEST(QuantileSearchTest, RejectsValuesThatChangeBetweenRounds) {
  QuantileSearch search = create_search(16);
  search.apply_decision(run_search(draw_values("float64", 50'000), 1, search).decisions.front());
  EXPECT_THROW(run_search(draw_values("constant", 50'000), 1, search), Error);
}

}  // namespace
}  // namespace exactsplit
