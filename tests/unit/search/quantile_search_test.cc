#include "search/quantile_search.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <array>
#include <functional>
#include <limits>
#include <map>
#include <random>

#include "search/quantile_kernels.h"
#include "unit/search/quantile_fixture.h"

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

template <typename Value>
std::vector<Value> sort_values(std::span<const double> values) {
  std::vector<Value> sorted(values.begin(), values.end());
  sorted.resize(sort_present_values<Value>(sorted, sorted));
  return sorted;
}

struct SearchTrace {
  std::vector<double> edges;
  std::vector<Bytes> decisions;
  size_t merged_partial_bytes = 0;
};

// Odd shards use float32 if that is lossless.
SearchTrace run_search(std::span<const double> values, size_t shard_count, QuantileSearch search) {
  SearchTrace trace;
  while (!search.is_finished()) {
    std::vector<Bytes> partials;
    for (size_t index = 0; index < shard_count; ++index) {
      const auto shard =
          values.first((index + 1) * values.size() / shard_count).subspan(index * values.size() / shard_count);
      const auto wide = sort_values<double>(shard);
      const auto narrow = sort_values<float>(shard);
      partials.push_back(index % 2 == 1 && std::ranges::equal(wide, narrow) ? search.compute_partial<float>(narrow)
                                                                            : search.compute_partial<double>(wide));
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

void expect_exact_edges_for_any_layout(std::vector<double> values, uint32_t max_bins) {
  const SearchTrace trace = run_search(values, 7, {max_bins, false});
  EXPECT_EQ(trace.edges, compute_expected_edges(values, max_bins));
  EXPECT_EQ(run_search(values, 1, {max_bins, false}).decisions, trace.decisions);
  EXPECT_EQ(run_search(sort_values<double>(values), 4, {max_bins, false}).decisions, trace.decisions);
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
    for (const size_t value_count : {0, 1, 256, 257, 10'007}) {
      SCOPED_TRACE(fmt::format("distribution={}, value_count={}", name, value_count));
      const std::vector<double> values = draw_values(name, value_count);
      const QuantileSearch search(256, true);
      const SearchTrace trace = run_search(values, 3, search);
      EXPECT_EQ(trace.edges, compute_expected_edges(values, 256));
      EXPECT_EQ(trace.decisions,
                std::vector{search.compute_single_round_decision<double>(sort_values<double>(values))});
    }
  }
}

TEST(QuantileSearchTest, ReturnsPositiveZeroForNegativeZero) {
  const SearchTrace trace = run_search(std::vector{-0.0, 1.0}, 2, {16, false});
  ASSERT_EQ(trace.edges, std::vector{0.0});
  EXPECT_FALSE(std::signbit(trace.edges[0]));
}

TEST(QuantileSearchTest, FindsExactEdgesOf40BillionValues) {
  const auto values = sort_values<double>(draw_values("heavy value", 40'000));
  QuantileSearch search(256, false);
  while (!search.is_finished()) {
    Bytes partial = search.compute_partial<double>(values);
    for (int doubling = 0; doubling < 20; ++doubling)
      partial = search.merge_partials(std::array<ByteView, 2>{partial, partial});
    search.apply_decision(search.compute_decision(std::array<ByteView, 1>{partial}));
  }
  // Repeating every value equally often changes no quantile.
  EXPECT_EQ(search.take_edges(), compute_expected_edges(values, 256));
}

TEST(QuantileSearchTest, BoundsRoundsAndBytesForLargeColumn) {
  constexpr uint32_t kMaxBins = 1024;
  const SearchTrace trace = run_search(draw_values("float32", 2'000'000), 2, {kMaxBins, false});
  EXPECT_LE(trace.decisions.size(), 4);
  EXPECT_LT(trace.merged_partial_bytes, 200 * kMaxBins);
  for (const Bytes& decision : trace.decisions) EXPECT_LT(decision.size(), 2 * kMaxBins);
}

TEST(QuantileSearchTest, RejectsTruncatedPartialsAndDecisions) {
  const QuantileSearch search(16, false);
  const Bytes partial = search.compute_partial<double>(sort_values<double>(draw_values("float64", 50)));
  const Bytes decision = search.compute_decision(std::array<ByteView, 1>{partial});
  for (size_t size = 0; size < partial.size(); ++size) {
    EXPECT_THROW(std::ignore = search.compute_decision(std::array{ByteView(partial).substr(0, size)}), Error);
  }
  for (size_t size = 1; size < decision.size(); ++size) {
    EXPECT_THROW(QuantileSearch(search).apply_decision(ByteView(decision).substr(0, size)), Error);
  }
}

TEST(QuantileSearchTest, RejectsValuesThatChangeBetweenRounds) {
  QuantileSearch search(16, false);
  search.apply_decision(run_search(draw_values("float64", 50'000), 1, search).decisions.front());
  EXPECT_THROW(run_search(draw_values("constant", 50'000), 1, search), Error);
}

}  // namespace
}  // namespace exactsplit
