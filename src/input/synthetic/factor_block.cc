#include "input/synthetic/factor_block.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/synthetic/factor_block.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::synthetic::HWY_NAMESPACE {
namespace {

// The compiler vectorizes this loop for each target.
void fill_predictions(const FactorBlock& block, const Predictor& predictor, size_t row_count,
                      int32_t* HWY_RESTRICT predictions) {
  for (size_t index = 0; index < row_count; ++index) predictions[index] = block.evaluate_row(predictor, index);
}

}  // namespace
}  // namespace exactsplit::synthetic::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit::synthetic {

HWY_EXPORT(fill_predictions);

FactorBlock::FactorBlock(const LatentFactors& factors, uint64_t first_row)
    : common_variates_(get_normal_variates(factors.common_key, first_row)) {
  for (uint32_t factor = 0; factor < Predictor::kFactorCount; ++factor)
    unique_variates_[factor] = get_normal_variates(factors.get_unique_key(factor), first_row);
}

FactorBlock::Predictions FactorBlock::evaluate_rows(const Predictor& predictor, size_t row_count) const {
  Predictions predictions{};
  HWY_DYNAMIC_DISPATCH(fill_predictions)(*this, predictor, row_count, predictions.data());
  return predictions;
}

}  // namespace exactsplit::synthetic
#endif
