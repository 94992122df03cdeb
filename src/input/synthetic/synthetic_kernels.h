#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

// The SIMD kernels of SyntheticLoans. They use integer arithmetic, exact conversions and multiplications by powers of
// two, so every instruction set gives the same bits. Any change to their results breaks stored jobs.
namespace exactsplit::synthetic {

inline constexpr uint32_t kPlantedDepth = 6;
inline constexpr uint32_t kPlantedLeafCount = 1U << kPlantedDepth;
// Probabilities are integers in units of 1 / kProbabilityScale.
inline constexpr int32_t kProbabilityScale = 1 << 24;

enum class Shape {
  kAmount,   // Positive and right-skewed: a triangular variate is used as the bits of a float32.
  kBalance,  // 0 on 30% of the rows, else as kAmount.
  kBell,     // Triangular.
  kRamp,     // With a density that falls linearly.
};

// A column's integer is (variate >> shift) + offset, where the 32-bit variate derives from the row's hash.
struct Distribution {
  uint64_t hash_key = 0;
  Shape shape = Shape::kAmount;
  int shift = 0;
  int32_t offset = 0;
  float scale = 1;           // kBell and kRamp: the power of two that multiplies the integer.
  bool has_missing = false;  // On 5% of the rows.
};

// Every node of one level of the planted tree has the same split. Left is value <= threshold.
struct PlantedSplit {
  Distribution feature;
  float threshold = 0;
};

// A row is positive with a probability of 0 to 10% that rises with its risk score, plus the effect of its treatment in
// its leaf of the planted tree.
struct OutcomeModel {
  uint32_t treatment_count = 0;
  uint64_t treatment_hash_key = 0;
  uint64_t label_hash_key = 0;
  uint64_t uplift_noise_hash_key = 0;
  Distribution risk_score;
  std::array<PlantedSplit, kPlantedDepth> splits;
  std::vector<int32_t> effects;  // Probabilities at [treatment * kPlantedLeafCount + leaf].
};

// values[i] receives the value of row base_row + i.
struct RowBatch {
  uint64_t base_row = 0;
  std::span<float> values;
};

void generate_feature(const Distribution& distribution, const RowBatch& rows);
void generate_treatments(const OutcomeModel& model, const RowBatch& rows);
void generate_labels(const OutcomeModel& model, const RowBatch& rows);
// The effect of treatment 1, plus noise.
void generate_uplift_scores(const OutcomeModel& model, const RowBatch& rows);

}  // namespace exactsplit::synthetic
