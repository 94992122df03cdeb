#include <benchmark/benchmark.h>

#include <cmath>
#include <random>
#include <vector>

#include "micro/roofline.h"
#include "quantile/quantile_search.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMaxBins = 4096;
const HardwareLimit kTwoPassLimit{2, 0, "2 passes with 1 counter store a value"};

enum class Distribution { kNormal, kHeavyValue, kFewValues };

template <typename Value>
std::vector<Value> generate_values(size_t value_count, Distribution distribution, std::mt19937_64& random) {
  std::normal_distribution<double> normal;
  std::vector<Value> values(value_count);
  for (Value& value : values) {
    value = static_cast<Value>(normal(random));
    if (distribution == Distribution::kHeavyValue && random() % 10 < 3) value = 0;
    if (distribution == Distribution::kFewValues) value = std::round(10 * value);
  }
  return values;
}

// The arguments are the row count and the distribution.
template <typename Value>
void benchmark_quantile_single_round(benchmark::State& state) {
  std::mt19937_64 random(1);
  const auto values = generate_values<Value>(state.range(0), static_cast<Distribution>(state.range(1)), random);
  std::vector<Value> scratch(values.size());
  const QuantileSearch search = QuantileSearch::create_single_round(kMaxBins);
  run_against_limit(state, values.size(), kTwoPassLimit,
                    [&] { benchmark::DoNotOptimize(search.compute_single_round_decision<Value>(values, scratch)); });
}

template <typename Value>
struct Shard {
  Bytes compute_partial(const QuantileSearch& search, std::span<Value> scratch) {
    if (search.is_first_round()) {
      omitted_counts.clear();
      return search.compute_first_partial<Value>(values, scratch);
    }
    if (omitted_counts.empty()) {
      const auto selected = select_candidates<Value>(values, search.get_intervals(), scratch, omitted_counts);
      candidate_values.assign(selected.sorted_values.begin(), selected.sorted_values.end());
    }
    return search.compute_partial<Value>({candidate_values, omitted_counts});
  }

  std::vector<Value> values;
  std::vector<Value> candidate_values;
  std::vector<OmittedCount> omitted_counts;
};

// All rounds for one column. The arguments are workers, shards of a worker and rows of a shard.
template <typename Value>
void benchmark_quantile_rounds(benchmark::State& state) {
  std::mt19937_64 random(1);
  std::vector<Shard<Value>> shards(state.range(0) * state.range(1));
  for (Shard<Value>& shard : shards)
    shard.values = generate_values<Value>(state.range(2), Distribution::kNormal, random);
  std::vector<Value> scratch(state.range(2));
  std::vector<Bytes> worker_partials(state.range(0));
  std::vector<Bytes> shard_partials(state.range(1));
  run_against_limit(state, shards.size() * scratch.size(), kTwoPassLimit, [&] {
    state.counters = {{"rounds", 0}, {"worker_bytes", 0}, {"decision_bytes", 0}};
    for (auto search = QuantileSearch::create_multi_round(kMaxBins, scratch.size()); !search.is_finished();) {
      auto shard = shards.begin();
      for (Bytes& worker_partial : worker_partials) {
        for (Bytes& partial : shard_partials) partial = (shard++)->compute_partial(search, scratch);
        const std::vector<ByteView> views(shard_partials.begin(), shard_partials.end());
        worker_partial = views.size() == 1 ? shard_partials[0] : search.merge_partials(views);
      }
      const Bytes decision =
          search.compute_decision(std::vector<ByteView>(worker_partials.begin(), worker_partials.end()));
      search.apply_decision(decision);
      state.counters["rounds"] += 1;
      state.counters["worker_bytes"] += worker_partials[0].size();
      state.counters["decision_bytes"] += decision.size();
    }
    state.counters["candidates"] = shards[0].candidate_values.size();
  });
}

BENCHMARK(benchmark_quantile_single_round<float>)->Args({5000, 0})->ArgsProduct({{2'000'000}, {0, 1, 2}});
BENCHMARK(benchmark_quantile_single_round<double>)->Args({2'000'000, 0});
BENCHMARK(benchmark_quantile_rounds<float>)->Args({16, 1, 62'500})->Args({25, 4, 1'666'667})->Iterations(5);
BENCHMARK(benchmark_quantile_rounds<double>)->Args({25, 4, 1'666'667})->Iterations(5);

}  // namespace
}  // namespace exactsplit
