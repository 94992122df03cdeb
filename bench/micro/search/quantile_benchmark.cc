#include <benchmark/benchmark.h>

#include <random>
#include <vector>

#include "micro/roofline.h"
#include "search/quantile_kernels.h"
#include "search/quantile_search.h"

namespace exactsplit {
namespace {

constexpr uint32_t kMaxBins = 4096;

template <typename Value>
std::vector<Value> generate_normal_values(size_t value_count, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::normal_distribution<double> distribution;
  std::vector<Value> values(value_count);
  for (Value& value : values) value = static_cast<Value>(distribution(random));
  return values;
}

template <typename Value>
void benchmark_sort_values(benchmark::State& state) {
  const auto values = generate_normal_values<Value>(state.range(0), 1);
  std::vector<Value> sorted(values.size());
  run_against_limit(state, values.size(), {0, 2 * sizeof(Value), "1 read and 1 write a value"},
                    [&] { sort_present_values<Value>(values, sorted); });
}

template <typename Value>
using WorkerShards = std::vector<std::vector<Value>>;

template <typename Value>
Bytes compute_worker_partial(const QuantileSearch& search, const WorkerShards<Value>& shards) {
  std::vector<Bytes> partials;
  for (const auto& shard : shards) partials.push_back(search.compute_partial<Value>(shard));
  if (partials.size() == 1) return partials[0];
  return search.merge_partials(std::vector<ByteView>(partials.begin(), partials.end()));
}

// All rounds for one column, without the sort. The arguments are workers, shards of a worker and rows of a shard.
template <typename Value>
void benchmark_quantile_rounds(benchmark::State& state) {
  std::vector<WorkerShards<Value>> workers(state.range(0), WorkerShards<Value>(state.range(1)));
  uint64_t seed = 0;
  for (auto& shards : workers) {
    for (auto& shard : shards) {
      shard = generate_normal_values<Value>(state.range(2), ++seed);
      sort_present_values<Value>(shard, shard);
    }
  }
  run_against_limit(state, seed * state.range(2), {0, 2 * sizeof(Value), "2 reads a value"}, [&] {
    state.counters = {{"rounds", 0}, {"worker_bytes", 0}, {"decision_bytes", 0}};
    for (QuantileSearch search(kMaxBins, false); !search.is_finished(); ++state.counters["rounds"]) {
      std::vector<Bytes> partials;
      partials.reserve(workers.size());
      for (const auto& shards : workers) partials.push_back(compute_worker_partial(search, shards));
      const Bytes decision = search.compute_decision(std::vector<ByteView>(partials.begin(), partials.end()));
      search.apply_decision(decision);
      state.counters["worker_bytes"] += partials[0].size();
      state.counters["decision_bytes"] += decision.size();
    }
  });
}

BENCHMARK(benchmark_sort_values<float>)->Arg(5000)->Arg(62'500)->Arg(2'000'000);
BENCHMARK(benchmark_sort_values<double>)->Arg(2'000'000);
BENCHMARK(benchmark_quantile_rounds<float>)->Args({16, 1, 62'500})->Args({25, 4, 1'666'667})->Iterations(10);
BENCHMARK(benchmark_quantile_rounds<double>)->Args({16, 1, 62'500})->Args({25, 4, 1'666'667})->Iterations(10);

}  // namespace
}  // namespace exactsplit
