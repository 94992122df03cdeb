#pragma once

#include <benchmark/benchmark.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <numeric>
#include <string>
#include <vector>

namespace exactsplit {

// What one item costs at least on one core. The larger of the two times is the limit.
struct HardwareLimit {
  double cycles = 0;
  double memory_bytes = 0;  // Read from or written to DRAM.
  std::string reason;       // Such as "1 store a row".
};

// Returns the shortest of `repetition_count` executions of `function`, in nanoseconds.
inline double measure_nanoseconds(const std::function<void()>& function, int repetition_count = 5) {
  double shortest = std::numeric_limits<double>::infinity();
  for (int repetition = 0; repetition < repetition_count; ++repetition) {
    const auto start = std::chrono::steady_clock::now();
    function();
    benchmark::ClobberMemory();
    const std::chrono::duration<double, std::nano> elapsed = std::chrono::steady_clock::now() - start;
    shortest = std::min(shortest, elapsed.count());
  }
  return shortest;
}

// Times a chain of dependent 64-bit multiplications, whose latency is 3 cycles on x86-64.
inline double measure_cycle_nanoseconds() {
  constexpr int kMultiplicationCount = 3'000'000;
  const double nanoseconds = measure_nanoseconds([] {
    uint64_t seed = 3;
    benchmark::DoNotOptimize(seed);
    uint64_t product = seed;
    for (int index = 0; index < kMultiplicationCount; ++index) product *= product;
    benchmark::DoNotOptimize(product);
  });
  return nanoseconds / (3.0 * kMultiplicationCount);
}

// Times a sequential read of a buffer that exceeds the caches.
inline double measure_memory_byte_nanoseconds() {
  const std::vector<uint64_t> words(size_t{1} << 25, 1);
  const double nanoseconds = measure_nanoseconds([&] {
    uint64_t sum = std::reduce(words.begin(), words.end());
    benchmark::DoNotOptimize(sum);
  });
  return nanoseconds / static_cast<double>(words.size() * sizeof(uint64_t));
}

// Runs the benchmark loop over `function`, which processes `item_count` items. Reports the mean nanoseconds an item
// ("ns"), those of the fastest iteration, the hardware limit on this machine, and the mean over the limit ("x_limit").
inline void run_against_limit(benchmark::State& state, size_t item_count, const HardwareLimit& limit,
                              const std::function<void()>& function) {
  static const double kCycleNanoseconds = measure_cycle_nanoseconds();
  static const double kByteNanoseconds = measure_memory_byte_nanoseconds();
  double total = 0;
  double shortest = std::numeric_limits<double>::infinity();
  while (state.KeepRunning()) {
    const double nanoseconds = measure_nanoseconds(function, 1);
    total += nanoseconds;
    shortest = std::min(shortest, nanoseconds);
  }
  const double item_nanoseconds = total / static_cast<double>(item_count * state.iterations());
  const double limit_nanoseconds = std::max(limit.cycles * kCycleNanoseconds, limit.memory_bytes * kByteNanoseconds);
  state.counters["ns"] = item_nanoseconds;
  state.counters["fastest_ns"] = shortest / static_cast<double>(item_count);
  state.counters["limit_ns"] = limit_nanoseconds;
  state.counters["x_limit"] = item_nanoseconds / limit_nanoseconds;
  state.SetLabel(limit.reason);
}

}  // namespace exactsplit
