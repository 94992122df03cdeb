#include <benchmark/benchmark.h>

#include <cstring>
#include <string>

#include "cache/cache.h"

namespace exactsplit {
namespace {

constexpr uint64_t kBufferBytes = 3'000'000;
constexpr uint64_t kBufferCount = 1000;
constexpr uint64_t kTotalBytes = kBufferBytes * kBufferCount;

void insert_buffers(JobCache& job) {
  for (uint64_t index = 0; index < kBufferCount; ++index) {
    Buffer buffer = job.allocate_buffer(kBufferBytes);
    std::memset(buffer.data(), 1, buffer.size());
    job.insert_buffer({std::to_string(index), CacheScope::kJob}, std::move(buffer), SpillPolicy::kAllowed);
  }
}

CacheOptions make_spill_options() {
  return {kTotalBytes / 10, 2 * kTotalBytes, std::filesystem::temp_directory_path()};
}

void benchmark_fill_cache(benchmark::State& state, const CacheOptions& options, bool reuses_pages) {
  Cache cache(options);
  if (reuses_pages) {
    JobCache job(cache);
    insert_buffers(job);
  }
  JobCache job(cache);
  while (state.KeepRunning()) insert_buffers(job);
  state.SetBytesProcessed(kTotalBytes);
}

// The argument is the prefetch distance.
void benchmark_read_spilled_buffers(benchmark::State& state) {
  Cache cache(make_spill_options());
  JobCache job(cache);
  insert_buffers(job);
  while (state.KeepRunning()) {
    for (uint64_t index = 0; index < kBufferCount; ++index) {
      if (state.range(0) > 0) job.prefetch_buffer({std::to_string(index + state.range(0)), CacheScope::kJob});
      if (!job.find_buffer({std::to_string(index), CacheScope::kJob}))
        state.SkipWithError("a spilled buffer is missing");
    }
  }
  state.SetBytesProcessed(kTotalBytes);
}

constexpr auto kConfigureSingleRun = [](auto* run) {
  run->Iterations(1)->MeasureProcessCPUTime()->UseRealTime()->Unit(benchmark::kMillisecond);
};

BENCHMARK_CAPTURE(benchmark_fill_cache, new_pages, {2 * kTotalBytes}, false)->Apply(kConfigureSingleRun);
BENCHMARK_CAPTURE(benchmark_fill_cache, reused_pages, {2 * kTotalBytes}, true)->Apply(kConfigureSingleRun);
BENCHMARK_CAPTURE(benchmark_fill_cache, disk, make_spill_options(), false)->Apply(kConfigureSingleRun);
BENCHMARK(benchmark_read_spilled_buffers)->Arg(0)->Arg(2)->Apply(kConfigureSingleRun);

}  // namespace
}  // namespace exactsplit
