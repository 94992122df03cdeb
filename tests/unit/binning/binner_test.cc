#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <vector>

#include "binning/categorical_binner.h"
#include "binning/numeric_binner.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(NumericBinnerTest);

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Returns the special values, each edge with its neighbors, and a value between each pair of edges.
template <typename Value>
std::vector<Value> create_probe_values(const std::vector<double>& edges) {
  using Limits = std::numeric_limits<Value>;
  std::vector<Value> values;
  for (const Value value : {Value{0}, Value{1}, Limits::infinity(), Limits::quiet_NaN(), Limits::signaling_NaN(),
                            Limits::max(), Limits::min(), Limits::denorm_min()}) {
    values.insert(values.end(), {value, -value});
  }
  double previous_edge = 0;
  for (const double edge : edges) {
    const auto value = static_cast<Value>(edge);
    values.insert(values.end(),
                  {value, std::nextafter(value, Limits::infinity()), std::nextafter(value, -Limits::infinity()),
                   static_cast<Value>((edge + previous_edge) / 2), static_cast<float>(edge)});
    previous_edge = edge;
  }
  return values;
}

template <typename Value>
void check_value_type(const NumericBinner& binner, const std::vector<double>& edges) {
  const std::vector<Value> values = create_probe_values<Value>(edges);
  std::vector<uint16_t> bins(values.size());
  binner.bin_values(values, bins);
  for (size_t index = 0; index < values.size(); ++index) {
    const double value = values[index];
    const size_t expected =
        std::isnan(value) ? edges.size() + 1 : std::ranges::lower_bound(edges, value) - edges.begin();
    ASSERT_EQ(bins[index], expected) << "value=" << value << " size=" << sizeof(Value)
                                     << " edge_count=" << edges.size();
  }
}

void check_bins(std::vector<double> edges) {
  std::erase_if(edges, [](double edge) { return !(edge < kInfinity); });
  std::ranges::sort(edges);
  edges.erase(std::ranges::unique(edges).begin(), edges.end());
  const NumericBinner binner(edges);
  check_value_type<float>(binner, edges);
  check_value_type<double>(binner, edges);
  EXPECT_LT(binner.get_memory_size(), 1024 + 160 * edges.size());
}

template <typename GenerateEdge>
void check_distribution(GenerateEdge generate_edge) {
  for (const size_t edge_count : {1, 2, 3, 15, 16, 17, 31, 32, 47, 48, 49, 255, 256, 4095, 4096, 65534}) {
    std::vector<double> edges(edge_count);
    std::ranges::generate(edges, generate_edge);
    check_bins(edges);
  }
}

TEST_P(NumericBinnerTest, SeparatesMissingValuesWithoutEdges) { check_bins({}); }

TEST_P(NumericBinnerTest, MatchesBinarySearchForEverySubsetOfExtremeEdges) {
  const std::vector<double> extremes = {-kInfinity, -1e300, -1e-300, 0, 1e-300, 1e-45, 1e-7, 0x1.fffffep127, 1e300};
  for (size_t subset = 0; subset < size_t{1} << extremes.size(); ++subset) {
    std::vector<double> edges;
    for (size_t index = 0; index < extremes.size(); ++index) {
      if ((subset >> index) % 2 == 1) edges.push_back(extremes[index]);
    }
    check_bins(edges);
  }
}

TEST_P(NumericBinnerTest, MatchesBinarySearchForBothSigns) {
  check_distribution([&] { return std::normal_distribution<double>()(random_); });
}

TEST_P(NumericBinnerTest, MatchesBinarySearchForFloat32Edges) {
  check_distribution([&] { return std::lognormal_distribution<float>(10, 2)(random_); });
}

TEST_P(NumericBinnerTest, MatchesBinarySearchForConsecutiveIntegers) {
  check_distribution([next = -10.0]() mutable { return next++; });
}

TEST_P(NumericBinnerTest, MatchesBinarySearchWhenEdgesAreCloserThanFloat32Precision) {
  check_distribution([&] { return std::normal_distribution<double>(std::pow(100.0, random_() % 5), 1e-3)(random_); });
}

TEST_P(NumericBinnerTest, MatchesBinarySearchForNestedClusters) {
  check_distribution([&] {
    double edge = 0;
    for (int level = 0; level < 8; ++level) edge = edge / 50 + static_cast<double>(random_() % 4) - 1;
    return edge;
  });
}

TEST_P(NumericBinnerTest, MatchesBinarySearchForEdgesAroundZero) {
  for (const double step : {1e-300, 1e-45, 3e-45, 1.0}) {
    for (int first = -70; first < 6; ++first) {
      std::vector<double> edges(64);
      std::ranges::generate(edges, [step, next = first]() mutable { return step * next++; });
      check_bins(edges);
    }
  }
}

TEST_P(NumericBinnerTest, MatchesBinarySearchForRandomBitPatterns) {
  check_distribution([&] { return std::bit_cast<double>(random_()); });
  check_distribution([&] { return std::bit_cast<float>(static_cast<uint32_t>(random_())); });
}

TEST(CategoricalBinnerTest, SeparatesKnownUnknownAndEmptyTexts) {
  for (const size_t category_count : {0, 1, 100, 65534}) {
    std::vector<std::string> categories(category_count);
    for (size_t bin = 0; bin < category_count; ++bin) categories[bin] = std::to_string(bin);
    const CategoricalBinner binner(categories);
    for (size_t bin = 0; bin < category_count; ++bin) ASSERT_EQ(binner.find_bin(categories[bin]), bin);
    EXPECT_EQ(binner.find_bin("unknown"), category_count);
    EXPECT_EQ(binner.find_bin(""), category_count + 1);
  }
}

}  // namespace
}  // namespace exactsplit
