#pragma once

#include <array>
#include <cstdint>
#include <span>

// The feature columns of RealisticTable. The SIMD kernels use only integer arithmetic and exact floating-point
// operations, so every instruction set gives the same bits. Any change to their results breaks stored jobs.
namespace exactsplit::synthetic {

// A monotonic function of a standard normal variate z. exp is interpolated linearly between powers of two.
enum class FeatureKind {
  kAmount,    // exp(9 + z).
  kRatio,     // A sigmoid of z, from 0 to 1. Missing on 5% of the rows.
  kBalance,   // 1024 * max(exp(z + 0.5) - 1, 0), which is 0 on 31% of the rows.
  kSentinel,  // 680 + 50 * z, or -999 on 15% of the rows.
  kCount,     // floor(exp(0.5 + 0.7 * z)).
  kFlag,      // z > 1, which is true on 16% of the rows.
};

// The terms of z: the part of its factor that all factors share, the remainder of its factor, and the feature's noise.
inline constexpr size_t kFeatureTermCount = 3;

struct RealisticFeature {
  FeatureKind kind = FeatureKind::kAmount;
  std::array<uint64_t, kFeatureTermCount> keys{};  // Of normal streams. The last one is unique to the feature.
  std::array<int32_t, kFeatureTermCount> weights{};
};

// The squares of `loadings` must sum to 1.
RealisticFeature create_realistic_feature(FeatureKind kind, const std::array<uint64_t, kFeatureTermCount>& keys,
                                          const std::array<double, kFeatureTermCount>& loadings);

// Sets values[i] to the value of row first_row + i. All rows must be in one block of kBlockRowCount rows.
void generate_feature_block(const RealisticFeature& feature, uint64_t first_row, std::span<float> values);

}  // namespace exactsplit::synthetic
