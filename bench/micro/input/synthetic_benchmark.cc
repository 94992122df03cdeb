// Reads synthetic:// columns through a Dataset, on one thread.

#include <hwy/targets.h>

#include "cache/cache.h"
#include "input/dataset.h"
#include "input/synthetic/synthetic_table.h"
#include "micro/roofline.h"
#include "model/job.h"

namespace exactsplit {
namespace {

constexpr size_t kRowCount = size_t{1} << 18;
constexpr uint32_t kFeatureCount = 200;

void read_synthetic(benchmark::State& state, SyntheticModel model, Range columns, double operation_count) {
  const SyntheticParameters parameters{.row_count = kRowCount, .feature_count = kFeatureCount, .model = model};
  const std::vector<std::string> names = create_synthetic_table(parameters)->get_column_names();
  const auto inventory = std::make_shared<Inventory>();
  inventory->files = {{.uri = format_synthetic_uri(parameters), .version = "1", .row_count = kRowCount}};
  inventory->row_count = kRowCount;
  TaskRunner task_runner;
  Cache cache({.memory_bytes = uint64_t{1} << 30});
  JobCache job_cache(cache);
  const Dataset dataset(inventory, Job(), {}, job_cache, task_runner);
  const auto vector_bits = static_cast<double>(state.range(0));
  hwy::DisableTargets(vector_bits == 256 ? HWY_AVX2 - 1 : 0);
  const HardwareLimit limit{.cycles = operation_count / 4 / (vector_bits / 32),
                            .reason = "4 vector operations a cycle"};
  run_against_limit(state, kRowCount * columns.size(), limit, [&] {
    for (const std::string& name : std::span(names).subspan(columns.begin, columns.size())) {
      dataset.read_numbers(name, {0, kRowCount}, [](uint64_t, NumericBatch batch) { benchmark::DoNotOptimize(batch); });
    }
  });
  hwy::DisableTargets(0);
}

constexpr Range kFeatures{0, kFeatureCount};
constexpr Range kScoresAndLabel{kFeatureCount, kFeatureCount + 3};

BENCHMARK_CAPTURE(read_synthetic, loans_features, SyntheticModel::kLoans, kFeatures, 20)->Arg(256)->Arg(512);
BENCHMARK_CAPTURE(read_synthetic, loans_outcomes, SyntheticModel::kLoans, kScoresAndLabel, 130)->Arg(256)->Arg(512);
BENCHMARK_CAPTURE(read_synthetic, realistic_features, SyntheticModel::kRealistic, kFeatures, 14)->Arg(256)->Arg(512);
BENCHMARK_CAPTURE(read_synthetic, realistic_outcomes, SyntheticModel::kRealistic, kScoresAndLabel, 100)->Arg(512);

}  // namespace
}  // namespace exactsplit
