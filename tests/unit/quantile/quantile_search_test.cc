#include "quantile/quantile_search.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <array>
#include <functional>
#include <limits>
#include <map>
#include <random>

#include "quantile/quantile_selection.h"
#include "quantile/shard_partial.h"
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
    {"heavy infinity", [](Random& random) { return random() % 2 == 0 ? -Limits::infinity() : draw_normal(random); }},
    {"near heavy value", [](Random& random) { return random() % 2 == 0 ? 3 : 3 + 1e-7 * draw_normal(random); }},
    {"rare values", [](Random& random) { return random() % 130 == 0 ? draw_normal(random) : 1; }},
    {"cents", [](Random& random) { return std::round(3000 * draw_normal(random)) / 100; }},
    {"flags", [](Random& random) { return random() % 9 == 0 ? Limits::quiet_NaN() : random() % 2; }},
    {"constant", [](Random&) { return -2.5; }},
    {"missing", [](Random&) { return Limits::quiet_NaN(); }},
};

std::vector<double> draw_values(const std::string& distribution, size_t value_count) {
  Random random(value_count);
  std::vector<double> values(value_count);
  std::ranges::generate(values, [&] { return kDistributions.at(distribution)(random); });
  return values;
}

// Passes the values of `rows` to `consume`, as float32 if `may_narrow` and that is lossless.
void read_rows(std::span<const double> values, RowRange rows, bool may_narrow, const ValueConsumer& consume) {
  const auto wide_values = values.subspan(rows.begin, rows.size());
  const std::vector<float> narrow_values(wide_values.begin(), wide_values.end());
  const auto is_float32 = [](double value) { return std::isnan(value) || static_cast<float>(value) == value; };
  may_narrow&& std::ranges::all_of(wide_values, is_float32) ? consume(std::span(narrow_values)) : consume(wide_values);
}

// The two halves of the shard may have different types.
ShardPartial compute_partial(const QuantileSearch& search, std::span<const double> values, RowRange shard,
                             ByteView summary = {}) {
  const uint64_t middle = shard.begin + shard.size() / 2;
  const auto ranges = search.get_state().round_kind == RoundKind::kSample
                          ? list_sample_rows(values.size(), shard)
                          : std::vector<RowRange>{{shard.begin, middle}, {middle, shard.end}};
  const auto read_values = [&](const ValueConsumer& consume) {
    for (const RowRange rows : ranges) read_rows(values, rows, rows.begin % 3 != 1, consume);
  };
  return compute_shard_partial(search.get_state(), read_values, summary);
}

QuantileSearch create_search(uint32_t max_bins) { return QuantileSearch::create_multi_round(max_bins, 10'000); }

struct SearchTrace {
  std::vector<double> edges;
  std::vector<Bytes> decisions;
  size_t merged_partial_bytes = 0;
};

// Shard 2 loses its summary after each round.
SearchTrace run_search(std::span<const double> values, size_t shard_count, QuantileSearch search) {
  SearchTrace trace;
  std::vector<Bytes> summaries(shard_count);
  while (!search.is_finished()) {
    std::vector<Bytes> partials;
    for (size_t index = 0; index < shard_count; ++index) {
      const RowRange shard{index * values.size() / shard_count, (index + 1) * values.size() / shard_count};
      const auto [partial, summary] = compute_partial(search, values, shard, summaries[index]);
      partials.push_back(partial);
      if (index != 2 && !summary.empty()) summaries[index] = summary;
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
  EXPECT_EQ(run_search(sort_values(create_value_reader(std::span(values))), 3, create_search(max_bins)).edges,
            trace.edges);
  EXPECT_LE(trace.decisions.size(), 8);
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

TEST(QuantileSearchTest, FindsExactEdgesWhenSampleIsFromAnotherDistribution) {
  for (const auto& [sample_name, sample_distribution] : kDistributions) {
    QuantileSearch search = create_search(256);
    search.apply_decision(run_search(draw_values(sample_name, 500), 1, search).decisions.front());
    for (const auto& [name, distribution] : kDistributions) {
      SCOPED_TRACE(fmt::format("sample={}, distribution={}", sample_name, name));
      // That many distinct values exceed the limit of a kDistinct round.
      const auto values = draw_values(name, sample_name == "constant" ? 40'000 : 3000);
      EXPECT_EQ(run_search(values, 2 + name.size() % 2, search).edges, compute_expected_edges(values, 256));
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
      EXPECT_NO_THROW(expect_exact_edges_for_any_layout(draw_values(name, 30'011), 100));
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
      for (const bool may_narrow : {false, true}) {
        read_rows(values, {0, value_count}, may_narrow, [&](NumericValueSpan span) {
          EXPECT_EQ(trace.decisions, std::vector{search.compute_single_round_decision(span)});
        });
      }
    }
  }
}

TEST(QuantileSearchTest, ReturnsPositiveZeroForNegativeZero) {
  const SearchTrace trace = run_search(std::vector{-0.0, 1.0}, 2, create_search(16));
  ASSERT_EQ(trace.edges, std::vector{0.0});
  EXPECT_FALSE(std::signbit(trace.edges[0]));
}

TEST(QuantileSearchTest, FindsExactEdgesOf40BillionValues) {
  const auto values = draw_values("heavy value", 40'000);
  QuantileSearch search = create_search(256);
  while (!search.is_finished()) {
    Bytes partial = compute_partial(search, values, {0, values.size()}).partial;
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
  EXPECT_LE(trace.decisions.size(), 4);
  EXPECT_LT(trace.merged_partial_bytes, 100 * kMaxBins);
  size_t decision_bytes = 0;
  for (const Bytes& decision : trace.decisions) decision_bytes += decision.size();
  EXPECT_LT(decision_bytes, 4 * kMaxBins);
}

TEST(QuantileSearchTest, RejectsTruncatedPartialsAndDecisions) {
  const std::vector<double> values = draw_values("float64", 20'000);
  for (QuantileSearch search = create_search(16); !search.is_finished();) {
    const Bytes partial = compute_partial(search, values, {0, values.size()}).partial;
    const Bytes decision = search.compute_decision(std::array<ByteView, 1>{partial});
    for (size_t size = 0; size < partial.size(); size += 1 + size / 16) {
      EXPECT_THROW(std::ignore = search.compute_decision(std::array{ByteView(partial).substr(0, size)}), Error);
    }
    for (size_t size = 0; size < decision.size(); ++size) {
      EXPECT_THROW(QuantileSearch(search).apply_decision(ByteView(decision).substr(0, size)), Error);
    }
    search.apply_decision(decision);
  }
}

TEST(QuantileSearchTest, RejectsValuesThatChangeBetweenRounds) {
  QuantileSearch search = create_search(16);
  const SearchTrace trace = run_search(draw_values("float64", 50'000), 1, search);
  search.apply_decision(trace.decisions[0]);
  search.apply_decision(trace.decisions[1]);
  EXPECT_THROW(run_search(draw_values("constant", 50'000), 1, search), Error);
}

}  // namespace
}  // namespace exactsplit
