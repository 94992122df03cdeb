#include <benchmark/benchmark.h>

#include <cmath>

#include "model/manifest_encoding.h"

namespace exactsplit {
namespace {

// 2,000 columns of 4,095 float32 edges.
Manifest create_full_manifest() {
  std::vector<double> edges;
  while (edges.size() < 4095) edges.push_back(std::exp(static_cast<float>(edges.size()) / 700));
  std::vector<ManifestColumn> columns;
  while (columns.size() < 2000) columns.push_back(create_numeric_column(std::to_string(columns.size()), edges));
  return create_manifest(std::move(columns));
}

void encode_full_manifest(benchmark::State& state) {
  const Manifest manifest = create_full_manifest();
  while (state.KeepRunning()) state.counters["bytes"] = static_cast<double>(encode_manifest(manifest).size());
}
BENCHMARK(encode_full_manifest)->Unit(benchmark::kMillisecond);

void decode_full_manifest(benchmark::State& state) {
  const Bytes bytes = encode_manifest(create_full_manifest());
  while (state.KeepRunning()) benchmark::DoNotOptimize(decode_manifest(bytes).compute_digest());
}
BENCHMARK(decode_full_manifest)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace exactsplit
