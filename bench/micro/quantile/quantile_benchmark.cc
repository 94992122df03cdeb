#include <benchmark/benchmark.h>

#include <cmath>
#include <random>
#include <vector>

#include "micro/roofline.h"
#include "quantile/quantile_search.h"
#include "quantile/quantile_selection.h"
#include "quantile/shard_partial.h"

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
  const QuantileSearch search = QuantileSearch::create_single_round(kMaxBins);
  run_against_limit(state, values.size(), kTwoPassLimit,
                    [&] { benchmark::DoNotOptimize(search.compute_single_round_decision(std::span(values))); });
}

template <typename Value>
struct Shard {
  Bytes compute_partial(const SearchState& state, uint64_t row_count, uint64_t shard_index) {
    const RowRange shard{shard_index * values.size(), (shard_index + 1) * values.size()};
    const auto read_values = [&](const ValueConsumer& consume) {
      const bool is_sample = state.round_kind == RoundKind::kSample;
      for (const RowRange rows : is_sample ? list_sample_rows(row_count, shard) : std::vector{shard}) {
        consume(std::span<const Value>(values).subspan(rows.begin - shard.begin, rows.size()));
      }
    };
    ShardPartial result = compute_shard_partial(state, read_values, summary);
    if (!result.summary.empty()) summary = std::move(result.summary);
    return result.partial;
  }

  std::vector<Value> values;
  Bytes summary;
};

// All rounds for one column. The arguments are workers, shards of a worker and rows of a shard.
template <typename Value>
void benchmark_quantile_rounds(benchmark::State& state) {
  std::mt19937_64 random(1);
  std::vector<Shard<Value>> shards(state.range(0) * state.range(1));
  for (Shard<Value>& shard : shards)
    shard.values = generate_values<Value>(state.range(2), Distribution::kNormal, random);
  const uint64_t shard_row_count = state.range(2);
  const uint64_t row_count = shards.size() * shard_row_count;
  std::vector<Bytes> worker_partials(state.range(0));
  std::vector<Bytes> shard_partials(state.range(1));
  run_against_limit(state, row_count, kTwoPassLimit, [&] {
    state.counters = {{"rounds", 0}, {"worker_bytes", 0}, {"decision_bytes", 0}};
    for (auto search = QuantileSearch::create_multi_round(kMaxBins, shard_row_count); !search.is_finished();) {
      size_t shard_index = 0;
      for (Bytes& worker_partial : worker_partials) {
        for (Bytes& partial : shard_partials) {
          partial = shards[shard_index].compute_partial(search.get_state(), row_count, shard_index);
          ++shard_index;
        }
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
    state.counters["summary_bytes"] = shards[0].summary.size();
  });
}

BENCHMARK(benchmark_quantile_single_round<float>)->Args({5000, 0})->ArgsProduct({{2'000'000}, {0, 1, 2}});
BENCHMARK(benchmark_quantile_single_round<double>)->Args({2'000'000, 0});
BENCHMARK(benchmark_quantile_rounds<float>)
    ->Args({16, 1, 62'500})
    ->Args({25, 1, 400'000})
    ->Args({25, 4, 1'666'667})
    ->Iterations(5);
BENCHMARK(benchmark_quantile_rounds<double>)->Args({25, 4, 1'666'667})->Iterations(5);

}  // namespace
}  // namespace exactsplit
