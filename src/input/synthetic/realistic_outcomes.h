#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace exactsplit::synthetic {

// Each standard normal factor is kCommonLoading times a stream that all factors share, plus kUniqueLoading times its
// own stream. So any two factors have the correlation 0.1.
struct LatentFactors {
  static constexpr double kCommonLoading = 0.31622776601683794;
  static constexpr double kUniqueLoading = 0.9486832980505138;

  [[nodiscard]] uint64_t get_unique_key(uint32_t factor_index) const;

  uint64_t common_key = 0;
};

// The scores, label and treatment of RealisticTable. Under the control, 2% to 5% of the rows are positive. Each offer
// adds 0.1 to 1 percentage point. Both are smooth functions of the first kFactorCount factors.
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
  static constexpr uint32_t kFactorCount = 12;

  // In fixed point: intercept + interaction_weight * factors[1] * factors[2] + the sum of weights[i] * factors[i].
  struct Predictor {
    int32_t intercept = 0;
    int16_t interaction_weight = 0;
    std::array<int16_t, kFactorCount> weights{};
  };
  class FactorBlock;

  [[nodiscard]] uint32_t draw_treatment(uint64_t row) const;

  LatentFactors factors_;
  uint64_t key_;
  Predictor risk_;
  std::vector<Predictor> responses_;         // For each treatment except the control.
  std::vector<uint8_t> treatments_by_draw_;  // Each treatment occurs in proportion to its share.
};

}  // namespace exactsplit::synthetic
