#define ZSTD_STATIC_LINKING_ONLY  // Declares ZSTD_c_literalCompressionMode.

#include <hwy/aligned_allocator.h>
#include <zstd.h>

#include <cmath>
#include <map>
#include <random>
#include <vector>

#include "encoding/histogram_encoding.h"
#include "micro/roofline.h"
#include "micro/simd_targets.h"

namespace exactsplit {
namespace {

constexpr HistogramShape kShape{16, 4097};
const HardwareLimit kCellLimit{.cycles = 1.0 / 16, .reason = "64 bytes of counters a cycle"};

// A histogram of Poisson counts. An item is one of its cells.
struct PoissonHistogram {
  explicit PoissonHistogram(double mean) : counts(kShape.get_cell_count()), view{kShape, counts.data()} {
    std::mt19937_64 random(1);
    std::poisson_distribution<uint32_t> distribution(mean);
    for (uint32_t class_index = 0; class_index < kShape.class_count; ++class_index) {
      for (uint32_t& count : view.get_class_counts(class_index).first(kShape.bin_count)) count = distribution(random);
    }
    encode_histogram(view, prefixed);
    encoded = ByteReader(prefixed).read_string();
  }

  [[nodiscard]] double compute_entropy_bits() const {
    std::map<uint32_t, double> shares;
    for (const uint32_t count : counts) shares[count] += 1.0 / static_cast<double>(counts.size());
    double entropy = 0;
    for (const auto& [count, share] : shares) entropy -= share * std::log2(share);
    return entropy;
  }

  hwy::AlignedVector<uint32_t> counts;
  HistogramView<uint32_t> view;
  Bytes prefixed;
  ByteView encoded;
};

void report_size(benchmark::State& state, size_t size) {
  state.counters["bits"] = 8.0 * static_cast<double>(size) / static_cast<double>(kShape.get_cell_count());
}

void measure_encoding(benchmark::State& state, const PoissonHistogram& histogram) {
  Bytes output;
  run_against_limit(state, kShape.get_cell_count(), kCellLimit, [&] {
    output.clear();
    encode_histogram(histogram.view, output);
  });
  report_size(state, output.size());
  state.counters["entropy_bits"] = histogram.compute_entropy_bits();
}

void measure_decoding(benchmark::State& state, const PoissonHistogram& histogram) {
  run_against_limit(state, kShape.get_cell_count(), kCellLimit,
                    [&] { decode_histograms({&histogram.encoded, 1}, histogram.view); });
}

void measure_merging(benchmark::State& state, const PoissonHistogram& histogram) {
  const std::vector<ByteView> inputs(16, histogram.encoded);
  run_against_limit(state, inputs.size() * kShape.get_cell_count(), kCellLimit, [&] {
    Bytes output;
    merge_histograms(kShape, inputs, output);
  });
}

// The rejected alternative (journal/count-encoding.md): one byte a count, compressed and decompressed by zstd.
void measure_entropy_coding(benchmark::State& state, const PoissonHistogram& histogram) {
  std::vector<uint8_t> counts(histogram.counts.begin(), histogram.counts.end());
  Bytes compressed(ZSTD_compressBound(counts.size()), '\0');
  const std::shared_ptr<ZSTD_CCtx> encoder(ZSTD_createCCtx(), ZSTD_freeCCtx);
  const std::shared_ptr<ZSTD_DCtx> decoder(ZSTD_createDCtx(), ZSTD_freeDCtx);
  // A large step of the match search leaves only the Huffman coder.
  ZSTD_CCtx_setParameter(encoder.get(), ZSTD_c_compressionLevel, ZSTD_minCLevel());
  ZSTD_CCtx_setParameter(encoder.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
  size_t size = 0;
  run_against_limit(state, counts.size(), kCellLimit, [&] {
    size = ZSTD_compress2(encoder.get(), compressed.data(), compressed.size(), counts.data(), counts.size());
    if (ZSTD_decompressDCtx(decoder.get(), counts.data(), counts.size(), compressed.data(), size) != counts.size()) {
      throw_internal("cannot decompress {} bytes of counts", size);
    }
  });
  report_size(state, size);
}

const bool kIsRegistered = [] {
  for (const auto& [name, measure] :
       {std::pair{"encode", &measure_encoding}, std::pair{"decode", &measure_decoding},
        std::pair{"merge_16", &measure_merging}, std::pair{"huffman_round_trip", &measure_entropy_coding}}) {
    for (const double mean : {0.01, 0.1, 0.5, 4.0, 20.0, 150.0}) {
      register_for_targets(fmt::format("{}/mean_{}", name, mean),
                           [=](auto& state) { measure(state, PoissonHistogram(mean)); });
    }
  }
  return true;
}();

}  // namespace
}  // namespace exactsplit
