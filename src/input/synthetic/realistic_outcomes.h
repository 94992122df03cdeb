#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "input/synthetic/factor_block.h"

namespace exactsplit::synthetic {

// The scores, label and treatment of RealisticTable. Under the control, 2% to 5% of the rows are positive. Each offer
// adds 0.1 to 1 percentage point. Both are smooth functions of the factors of a FactorBlock.
//
// Each function sets values[i] to the value of row first_row + i. All rows must be in one block of kBlockRowCount rows.
class RealisticOutcomes {
 public:
  RealisticOutcomes(const LatentFactors& factors, uint32_t treatment_count, uint64_t key);

  void generate_risk_scores(uint64_t first_row, std::span<float> values) const;
  // The effect of treatment 1, plus noise.
  void generate_uplift_scores(uint64_t first_row, std::span<float> values) const;
  void generate_labels(uint64_t first_row, std::span<float> values) const;
  void generate_treatments(uint64_t first_row, std::span<float> values) const;

 private:
  [[nodiscard]] uint32_t draw_treatment(uint64_t row) const;

  LatentFactors factors_;
  uint64_t key_;
  Predictor risk_;
  std::vector<Predictor> responses_;         // For each treatment except the control.
  std::vector<uint8_t> treatments_by_draw_;  // Each treatment occurs in proportion to its share.
};

}  // namespace exactsplit::synthetic
