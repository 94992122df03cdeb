#include "jobs/evaluate/variance_factors.h"

#include <algorithm>
#include <bit>

#include "jobs/evaluate/routed_chunks.h"
#include "jobs/validation/subject_step.h"
#include "model/job.h"

namespace exactsplit {
namespace {

// Returns the counters of each group. It divides kSubjectCounterCount.
size_t get_sketch_size(const Policy& policy) {
  constexpr size_t kTotalSize = size_t{1} << 18;
  return std::clamp<size_t>(std::bit_floor(kTotalSize / count_subject_groups(policy)), 2, kSubjectCounterCount);
}

}  // namespace

Counters count_group_subjects(const Policy& policy, const JobContext& context, const PolicyRouter& router,
                              RowRange shard) {
  const size_t sketch_size = get_sketch_size(policy);
  const auto count_chunk = [&](const RoutedChunk& routed, Counters& counters) {
    const auto& [rows, classes, leaves] = routed;
    const std::vector<uint32_t> indices = list_subject_counters(context, rows, classes);
    const std::vector<uint32_t> offsets = list_unfiltered_offsets(classes);
    const auto count_row = [&](uint32_t offset, size_t group) {
      ++counters[group * sketch_size + indices[offset] % sketch_size];
    };
    for (const uint32_t offset : offsets) count_row(offset, leaves[offset]);
    for (size_t index = 0; index < policy.settings.cutoffs.size(); ++index) {
      if (policy.settings.cutoffs[index].objective != Objective::kUplift) continue;
      const std::vector<ScoreResult> results = router.compare_scores(*context.dataset, rows, classes, index, leaves);
      for (const uint32_t offset : offsets)
        count_row(offset, get_selection_group(policy, index, results[offset] == ScoreResult::kSelected));
    }
    if (!policy.allocation) return;
    const std::vector<uint8_t> treatments = router.decide_treatments(*context.dataset, rows, classes, leaves);
    for (const uint32_t offset : offsets)
      count_row(offset, get_allocation_group(policy, leaves[offset], treatments[offset] != 0));
  };
  return sum_routed_counters(context, router, shard, count_subject_groups(policy) * sketch_size, count_chunk,
                             {context.job->settings.treatment.subject_column.value()});
}

double compute_variance_factor(std::span<const uint64_t> sketch, const Rational& design_effect) {
  // The relative variance of an estimate is at most 4 / sketch.size(). Smaller excesses than 4 standard errors are
  // noise.
  constexpr int kMinSquaredExcess = 4 * 4 * 4;
  const Rational excess = estimate_design_effect(sketch) / design_effect - 1;
  return excess > 0 && excess * excess * sketch.size() > kMinSquaredExcess ? round_to_double(excess + 1) : 1;
}

VarianceFactors compute_variance_factors(const Policy& policy, const Counters& counters,
                                         const Rational& design_effect) {
  const size_t sketch_size = get_sketch_size(policy);
  VarianceFactors factors(count_subject_groups(policy));
  for (size_t index = 0; index < factors.size(); ++index)
    factors[index] =
        compute_variance_factor(std::span(counters).subspan(index * sketch_size, sketch_size), design_effect);
  return factors;
}

}  // namespace exactsplit
