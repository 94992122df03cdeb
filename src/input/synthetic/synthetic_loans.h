#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "input/synthetic/synthetic_kernels.h"
#include "input/synthetic/synthetic_table.h"

namespace exactsplit {

// The rows of synthetic://loans, which have independent float32 features and a planted tree of large effects.
class SyntheticLoans final : public SyntheticTable {
 public:
  // Throws kRefused if a parameter is out of range.
  explicit SyntheticLoans(const SyntheticParameters& parameters);

  [[nodiscard]] bool has_missing_values(uint32_t column_index) const override {
    return column_index < features_.size() && features_[column_index].has_missing;
  }

  void generate_column(uint32_t column_index, uint64_t first_row, std::span<float> values) const override;

 private:
  [[nodiscard]] ValueType get_feature_type(uint32_t /*feature_index*/) const override { return ValueType::kFloat; }

  std::vector<synthetic::Distribution> features_;
  synthetic::OutcomeModel outcome_model_;
};

}  // namespace exactsplit
