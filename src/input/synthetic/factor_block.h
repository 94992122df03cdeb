#pragma once

#include <array>
#include <cstdint>

#include "input/synthetic/random_streams.h"

namespace exactsplit::synthetic {

// The integer that represents a weight of 1.
inline constexpr int32_t kWeightUnit = 1 << 12;

constexpr int16_t convert_weight(double weight) { return static_cast<int16_t>(weight * kWeightUnit); }

// Each standard normal factor is kCommonLoading times a stream that all factors share, plus kUniqueLoading times its
// own stream. So any two factors have the correlation 0.1.
struct LatentFactors {
  static constexpr double kCommonLoading = 0.31622776601683794;
  static constexpr double kUniqueLoading = 0.9486832980505138;

  [[nodiscard]] uint64_t get_unique_key(uint32_t factor_index) const {
    return derive_hash_key(common_key, factor_index);
  }

  uint64_t common_key = 0;
};

// In fixed point: intercept + interaction_weight * factors[1] * factors[2] + the sum of weights[i] * factors[i].
struct Predictor {
  static constexpr uint32_t kFactorCount = 12;

  int32_t intercept = 0;
  int16_t interaction_weight = 0;
  std::array<int16_t, kFactorCount> weights{};
};

// The first Predictor::kFactorCount factors of the rows from `first_row` to the end of its block.
class FactorBlock {
 public:
  using Predictions = std::array<int32_t, kBlockRowCount>;

  FactorBlock(const LatentFactors& factors, uint64_t first_row);

  // Returns the value of `predictor` in row first_row + index.
  [[nodiscard, gnu::always_inline]] int32_t evaluate_row(const Predictor& predictor, size_t index) const {
    int32_t sum = predictor.intercept +
                  compute_factor(1, index) * compute_factor(2, index) / kNormalScale * predictor.interaction_weight;
    for (uint32_t factor = 0; factor < Predictor::kFactorCount; ++factor)
      sum += predictor.weights[factor] * compute_factor(factor, index);
    return sum;
  }

  // Returns its values in the first `row_count` rows, using vector instructions.
  [[nodiscard]] Predictions evaluate_rows(const Predictor& predictor, size_t row_count) const;

 private:
  [[nodiscard, gnu::always_inline]] int32_t compute_factor(uint32_t factor, size_t index) const {
    return (common_variates_[index] * convert_weight(LatentFactors::kCommonLoading) +
            unique_variates_[factor][index] * convert_weight(LatentFactors::kUniqueLoading)) /
           kWeightUnit;
  }

  const int16_t* common_variates_;
  std::array<const int16_t*, Predictor::kFactorCount> unique_variates_{};
};

}  // namespace exactsplit::synthetic
