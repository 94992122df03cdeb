// The bare cost of one data-dependent memory access, which bounds binning, freezing and counting.
#include <hwy/base.h>

#include <random>
#include <vector>

#include "micro/roofline.h"

namespace exactsplit {
namespace {

// Calls `access` with random elements of a table of state.range(0) elements. The indices are already in the cache.
template <typename Element, typename Access>
void measure_accesses(benchmark::State& state, const HardwareLimit& limit, Access access) {
  constexpr size_t kIndexCount = 1 << 16;
  std::vector<Element> table(state.range(0));
  std::vector<uint32_t> indices(kIndexCount);
  std::mt19937 random(1);
  for (uint32_t& index : indices) index = random() % table.size();
  run_against_limit(state, kIndexCount, limit, [&] {
    Element* const elements = table.data();
    HWY_UNROLL(16)
    for (const uint32_t index : indices) access(elements[index]);
  });
}

void measure_loads(benchmark::State& state) {
  measure_accesses<uint32_t>(state, {.cycles = 0.5, .reason = "2 loads, 4 a cycle"},
                             [](const volatile uint32_t& element) -> uint32_t { return element; });
}

void measure_increments(benchmark::State& state) {
  measure_accesses<uint8_t>(state, {.cycles = 1, .reason = "1 increment a cycle"}, [](uint8_t& element) { ++element; });
}

// The sizes of the table for 4,096 bins, and of the counters that freeze 2M rows.
BENCHMARK(measure_loads)->Name("indexed_load")->Arg(4096)->Arg(10'000);
BENCHMARK(measure_increments)->Name("indexed_increment")->Arg(4096)->Arg(180'000);

}  // namespace
}  // namespace exactsplit
