#include <benchmark/benchmark.h>

#include <cstring>
#include <optional>
#include <string>

#include "blocks/block_store.h"
#include "blocks/job_blocks.h"
#include "unit/temporary_directory.h"

namespace exactsplit {
namespace {

constexpr uint64_t kTotalBytes = 2'000'000'000;
constexpr uint64_t kStripeCount = 64;
constexpr uint64_t kMemoryBytes = uint64_t{4} << 30;

BlockKey create_key(uint64_t index) { return {std::to_string(index % kStripeCount), std::to_string(index), 0}; }

// The arguments are the block size, whether the page cache is used, and the prefetch distance in blocks.
class FilledStore {
 public:
  explicit FilledStore(const benchmark::State& state)
      : block_bytes_(state.range(0)),
        options_{{directory_.get_path(), "", "s3://store"},
                 2 * kTotalBytes,
                 kMemoryBytes,
                 state.range(1) * 2 * kTotalBytes} {
    open_store();
  }

  [[nodiscard]] uint64_t get_block_count() const { return kTotalBytes / block_bytes_; }

  void open_store() { store_.emplace(options_, cache_); }

  void write_blocks() {
    JobCache cache(cache_);
    JobBlocks blocks(cache, &*store_);
    blocks.configure_job({{"input"}, /*is_preparation=*/true});
    for (uint64_t index = 0; index < get_block_count(); ++index) {
      Buffer buffer = cache.allocate_buffer(block_bytes_);
      std::memset(buffer.data(), 1, buffer.size());
      blocks.insert_block(create_key(index), std::move(buffer), BlockMemory::kBypass);
    }
    blocks.wait_for_writes();
  }

  bool read_blocks(uint64_t prefetch_distance) {
    JobCache cache(cache_);
    JobBlocks blocks(cache, &*store_);
    for (uint64_t index = 0; index < get_block_count(); ++index) {
      if (prefetch_distance > 0) blocks.prefetch_block(create_key(index + prefetch_distance));
      if (!blocks.find_block(create_key(index), BlockMemory::kBypass)) return false;
    }
    return true;
  }

 private:
  uint64_t block_bytes_;
  TemporaryDirectory directory_;
  BlockStoreOptions options_;
  Cache cache_{{kMemoryBytes}};
  std::optional<BlockStore> store_;
};

void benchmark_write_blocks(benchmark::State& state) {
  FilledStore store(state);
  while (state.KeepRunning()) store.write_blocks();
  state.SetBytesProcessed(kTotalBytes);
}

void benchmark_read_blocks(benchmark::State& state) {
  FilledStore store(state);
  store.write_blocks();
  while (state.KeepRunning()) {
    if (!store.read_blocks(state.range(2))) state.SkipWithError("a block is missing");
  }
  state.SetBytesProcessed(kTotalBytes);
}

void benchmark_open_store(benchmark::State& state) {
  FilledStore store(state);
  store.write_blocks();
  while (state.KeepRunning()) store.open_store();
  state.SetItemsProcessed(static_cast<int64_t>(store.get_block_count()));
}

constexpr auto kConfigureSingleRun = [](auto* run) {
  run->Iterations(1)->MeasureProcessCPUTime()->UseRealTime()->Unit(benchmark::kMillisecond);
};

BENCHMARK(benchmark_write_blocks)->ArgsProduct({{330'000}, {0, 1}})->Apply(kConfigureSingleRun);
BENCHMARK(benchmark_read_blocks)
    ->ArgsProduct({{330'000}, {0, 1}, {0, 64}})
    ->Args({40'000, 0, 64})
    ->Apply(kConfigureSingleRun);
BENCHMARK(benchmark_open_store)->Args({10'000, 0})->Apply(kConfigureSingleRun);

}  // namespace
}  // namespace exactsplit
