#pragma once

#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include <functional>
#include <string>

namespace exactsplit {

// Registers NAME/best, which uses the best instruction set of this machine, and NAME/avx2, which excludes AVX-512.
inline void register_for_targets(const std::string& name, const std::function<void(benchmark::State&)>& function) {
  for (const bool is_avx2 : {false, true}) {
    benchmark::RegisterBenchmark(name + (is_avx2 ? "/avx2" : "/best"), [=](benchmark::State& state) {
      hwy::DisableTargets(is_avx2 ? HWY_AVX2 - 1 : 0);
      function(state);
    })->Unit(benchmark::kMicrosecond);
  }
}

}  // namespace exactsplit
