#pragma once

#include "input/synthetic/realistic_features.h"
#include "input/synthetic/realistic_outcomes.h"
#include "input/synthetic/synthetic_table.h"

namespace exactsplit {

// The rows of synthetic://realistic, which have weak, smooth effects. The features are in shuffled order, and form
// families of 10 to 50 noisy measurements of one latent factor, with correlations of 0.9 to 0.999.
//
// The constructor derives integer weights from the seed. It uses only floating-point operations that IEEE 754 rounds
// correctly.
class RealisticTable final : public SyntheticTable {
 public:
  // Throws kRefused if a parameter is out of range.
  explicit RealisticTable(const SyntheticParameters& parameters);

  [[nodiscard]] bool has_missing_values(uint32_t column_index) const override;
  void generate_column(uint32_t column_index, uint64_t first_row, std::span<float> values) const override;

 private:
  [[nodiscard]] ValueType get_feature_type(uint32_t feature_index) const override;
  void generate_block(uint32_t column_index, uint64_t first_row, std::span<float> values) const;

  synthetic::LatentFactors factors_;
  synthetic::RealisticOutcomes outcomes_;
  std::vector<synthetic::RealisticFeature> features_;
};

}  // namespace exactsplit
