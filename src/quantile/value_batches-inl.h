// Compiled once for each Highway target. Include it after <hwy/highway.h>.
#if defined(EXACTSPLIT_VALUE_BATCHES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_VALUE_BATCHES_INL_H
#undef EXACTSPLIT_VALUE_BATCHES_INL_H
#else
#define EXACTSPLIT_VALUE_BATCHES_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <limits>

#include "binning/key_batch-inl.h"
#include "quantile/value_reader.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {

// Calls kernel.add_batch(const float*) or kernel.add_batch(const double*) for each kBatchSize values. The last batch of
// each span is padded with NaN.
template <typename Kernel>
void add_batches(const ValueReader& read_values, Kernel& kernel) {
  const auto add_values = [&]<typename Value>(std::span<const Value> values) {
    for (; values.size() >= kBatchSize; values = values.subspan(kBatchSize)) kernel.add_batch(values.data());
    if (values.empty()) return;
    std::array<Value, kBatchSize> padded;
    std::fill(std::ranges::copy(values, padded.begin()).out, padded.end(), std::numeric_limits<Value>::quiet_NaN());
    kernel.add_batch(padded.data());
  };
  read_values([&](NumericValueSpan values) { std::visit(add_values, values); });
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
