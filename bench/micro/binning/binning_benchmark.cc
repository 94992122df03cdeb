#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <vector>

#include "binning/numeric_binner.h"
#include "micro/roofline.h"
#include "micro/simd_targets.h"

namespace exactsplit {
namespace {

using Random = std::mt19937_64;
using Distribution = double (*)(Random&);

double draw_normal(Random& random) { return std::normal_distribution()(random); }

const std::map<std::string, Distribution> kDistributions = {
    {"normal", draw_normal},
    {"lognormal", [](Random& random) { return std::exp(10 + draw_normal(random)); }},
    {"30_percent_zero", [](Random& random) { return random() % 10 < 3 ? 0 : draw_normal(random); }},
    {"5_clusters", [](Random& random) { return std::pow(30, random() % 5) * (1 + 0.001 * draw_normal(random)); }},
    {"100_clusters", [](Random& random) { return static_cast<double>(random() % 100) + 0.001 * draw_normal(random); }},
    {"10_values", [](Random& random) { return static_cast<double>(random() % 10); }},
    {"500_values", [](Random& random) { return static_cast<double>(random() % 500) / 10; }},
};

// Values and the edges of their 4,096 quantiles.
template <typename Value>
struct Column {
  explicit Column(Distribution distribution) : values(size_t{1} << 19) {
    Random random(1);
    for (Value& value : values) value = static_cast<Value>(distribution(random));
    std::vector<Value> sorted = values;
    std::ranges::sort(sorted);
    for (size_t rank = 1; rank < 4096; ++rank) edges.push_back(sorted[rank * sorted.size() / 4096]);
    edges.erase(std::ranges::unique(edges).begin(), edges.end());
  }

  std::vector<Value> values;
  std::vector<double> edges;
};

template <typename Value>
void measure_binning(benchmark::State& state, Distribution distribution) {
  const Column<Value> column(distribution);
  const NumericBinner binner(column.edges);
  std::vector<uint16_t> bins(column.values.size());
  run_against_limit(state, bins.size(), {.cycles = 0.5, .reason = "1 table load and store a value, 2 a cycle"},
                    [&] { binner.bin_values(column.values, bins); });
  state.counters["table_bytes"] = static_cast<double>(binner.get_memory_size());
}

void measure_table_build(benchmark::State& state) {
  const Column<float> column(draw_normal);
  run_against_limit(state, column.edges.size(), {.cycles = 3, .reason = "3 table cells an edge"},
                    [&] { benchmark::DoNotOptimize(NumericBinner(column.edges)); });
}
BENCHMARK(measure_table_build)->Name("build_bin_table")->Unit(benchmark::kMicrosecond);

const bool kIsRegistered = [] {
  for (const auto& [name, distribution] : kDistributions) {
    register_for_targets("bin_float32/" + name, [=](auto& state) { measure_binning<float>(state, distribution); });
  }
  register_for_targets("bin_float64/normal", [](auto& state) { measure_binning<double>(state, draw_normal); });
  return true;
}();

}  // namespace
}  // namespace exactsplit
