#include <hwy/targets.h>

#include "input/synthetic/synthetic_loans.h"
#include "micro/roofline.h"

namespace exactsplit {
namespace {

constexpr size_t kRowCount = 4096;
constexpr uint32_t kFeatureCount = 6;

// Columns 0 to 4 have the five distributions, and column 8 is the label.
void generate_synthetic_column(benchmark::State& state) {
  const SyntheticLoans loans({.feature_count = kFeatureCount});
  const auto column = static_cast<uint32_t>(state.range(0));
  const bool gathers_rows = state.range(1) != 0;
  const auto vector_bits = static_cast<double>(state.range(2));
  std::vector<float> values(kRowCount);
  std::vector<uint32_t> offsets(kRowCount);
  for (size_t index = 0; index < kRowCount; ++index) offsets[index] = 3 * index;
  hwy::DisableTargets(vector_bits == 256 ? HWY_AVX2 - 1 : 0);
  const double operation_count = column == loans.get_label_column() ? 200 : 20;
  const HardwareLimit limit{.cycles = operation_count / 4 / (vector_bits / 32),
                            .reason = "4 vector operations a cycle"};
  run_against_limit(state, kRowCount, limit, [&] {
    gathers_rows ? loans.gather_column(column, 0, offsets, values) : loans.generate_column(column, 0, values);
  });
  hwy::DisableTargets(0);
}
BENCHMARK(generate_synthetic_column)
    ->ArgNames({"column", "gather", "bits"})
    ->ArgsProduct({{0, 1, 2, 3, 4, 8}, {0, 1}, {256, 512}});

}  // namespace
}  // namespace exactsplit
