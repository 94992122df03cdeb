#include "input/synthetic/synthetic_loans.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/error.h"
#include "common/hash.h"
#include "input/synthetic/random_streams.h"

namespace exactsplit {
namespace {

using synthetic::derive_hash_key;
using synthetic::Distribution;
using synthetic::kPlantedDepth;
using synthetic::kPlantedLeafCount;
using synthetic::kProbabilityScale;
using synthetic::Shape;

// The hash streams of the features are their indices.
enum HashStream : uint64_t { kTreatmentStream = uint64_t{1} << 32, kLabelStream, kRiskStream, kUpliftNoiseStream };

// Planted thresholds are quantiles of this many rows.
constexpr int64_t kSampleRowCount = 4096;
constexpr std::array<int64_t, kPlantedDepth> kLeftPercentages = {55, 42, 52, 46, 53, 49};
constexpr int64_t kMaxEffect = int64_t{kProbabilityScale} * 85 / 100;

// The effect of each treatment in one node. The control's is 0.
using NodeEffects = std::vector<int64_t>;

Distribution create_feature(uint64_t seed, uint32_t feature_index) {
  const uint64_t key = derive_hash_key(seed, feature_index);
  const auto variant = static_cast<int32_t>(mix_bits(feature_index) % 12);
  const bool has_missing = feature_index % 3 == 1;
  const int32_t minimum_bits = (127 + variant) << 23;  // The float32 2^variant.
  switch (feature_index % 5) {
    case 0:  // Like an income: spans a factor of 16 or 256.
      return {key, Shape::kAmount, 6 + variant % 2, minimum_bits, 1, has_missing};
    case 1:  // Like a change of balance: has both signs.
      return {key, Shape::kBell, 8, -((variant + 2) << 20), std::ldexp(1.0F, variant - 21), has_missing};
    case 2:  // Like a utilization ratio: from 0 to 1.
      return {key, Shape::kRamp, 8, 0, 0x1p-24F, has_missing};
    case 3:  // Like a balance: 0, or spans a factor of 65,536.
      return {key, Shape::kBalance, 5, minimum_bits, 1, has_missing};
    default:  // Like a number of accounts: 8, 16 or 32 values.
      return {key, Shape::kRamp, 27 + variant % 3, 0, 1, has_missing};
  }
}

// Sets the threshold of `split`, and returns how many sample rows go left.
int64_t select_threshold(synthetic::PlantedSplit& split, int64_t left_percentage) {
  std::vector<float> sample(kSampleRowCount);
  synthetic::generate_feature(split.feature, {.values = sample});
  std::erase_if(sample, [](float value) { return std::isnan(value); });
  const auto quantile = sample.begin() + kSampleRowCount * left_percentage / 100;
  std::ranges::nth_element(sample, quantile);
  split.threshold = *quantile;
  return std::ranges::count_if(sample, [&](float value) { return value <= split.threshold; });
}

// Moves each effect up in one child and down in the other, keeping its mean. Directions alternate in order of size, so
// both children keep large effects, and the splits of the last level still exceed the noise.
std::array<NodeEffects, 2> split_effects(const NodeEffects& effects, int64_t left_row_count, bool first_rises_left) {
  std::vector<size_t> treatments(effects.size());
  std::iota(treatments.begin(), treatments.end(), 0);
  std::ranges::sort(treatments, {}, [&](size_t treatment) { return std::pair(-effects[treatment], treatment); });
  std::array<NodeEffects, 2> children = {effects, effects};
  int64_t sign = first_rises_left ? 1 : -1;
  for (const size_t treatment : treatments) {
    const int64_t difference = sign * std::min(effects[treatment], kMaxEffect - effects[treatment]);
    children[0][treatment] += difference * (kSampleRowCount - left_row_count) / kSampleRowCount;
    children[1][treatment] -= difference * left_row_count / kSampleRowCount;
    sign = -sign;
  }
  return children;
}

// Returns equal effects that make 5% of all rows positive. The control has 1 / sqrt(treatment_count) of the rows.
NodeEffects compute_root_effects(uint32_t treatment_count) {
  int64_t control_percentage = 0;
  while (control_percentage * control_percentage * treatment_count < 10000) ++control_percentage;
  NodeEffects effects = {0};
  effects.resize(treatment_count, int64_t{kProbabilityScale} * 5 / (100 - control_percentage));
  return effects;
}

synthetic::OutcomeModel create_outcome_model(const SyntheticParameters& parameters) {
  synthetic::OutcomeModel model{
      .treatment_count = parameters.treatment_count,
      .treatment_hash_key = derive_hash_key(parameters.seed, kTreatmentStream),
      .label_hash_key = derive_hash_key(parameters.seed, kLabelStream),
      .uplift_noise_hash_key = derive_hash_key(parameters.seed, kUpliftNoiseStream),
      .risk_score = {derive_hash_key(parameters.seed, kRiskStream), Shape::kBell, 9, 300 << 14, 0x1p-14F}};
  std::vector<NodeEffects> nodes(2 * kPlantedLeafCount);  // By node id.
  nodes[1] = compute_root_effects(parameters.treatment_count);
  for (uint32_t level = 0; level < kPlantedDepth; ++level) {
    // The features are evenly spaced. With fewer than six, the last ones are not among the columns.
    const uint32_t feature_index =
        (2 * level + 1) * std::max(parameters.feature_count, kPlantedDepth) / (2 * kPlantedDepth);
    model.splits[level].feature = create_feature(parameters.seed, feature_index);
    const int64_t left_row_count = select_threshold(model.splits[level], kLeftPercentages[level]);
    for (uint32_t id = 1U << level; id < 2U << level; ++id) {
      std::ranges::move(split_effects(nodes[id], left_row_count, id % 2 == 0), nodes.begin() + 2 * id);
    }
  }
  for (uint32_t treatment = 0; treatment < parameters.treatment_count; ++treatment) {
    for (const NodeEffects& leaf : std::span(nodes).last(kPlantedLeafCount)) {
      model.effects.push_back(static_cast<int32_t>(leaf[treatment]));
    }
  }
  return model;
}

}  // namespace

SyntheticLoans::SyntheticLoans(const SyntheticParameters& parameters) : SyntheticTable(parameters) {
  for (uint32_t index = 0; index < parameters.feature_count; ++index) {
    features_.push_back(create_feature(parameters.seed, index));
  }
  outcome_model_ = create_outcome_model(parameters);
}

void SyntheticLoans::generate_column(uint32_t column_index, uint64_t first_row, std::span<float> values) const {
  const synthetic::RowBatch rows{first_row, values};
  if (column_index == get_risk_score_column()) return synthetic::generate_feature(outcome_model_.risk_score, rows);
  if (column_index == get_uplift_score_column()) return synthetic::generate_uplift_scores(outcome_model_, rows);
  if (column_index == get_label_column()) return synthetic::generate_labels(outcome_model_, rows);
  if (column_index == get_treatment_column()) return synthetic::generate_treatments(outcome_model_, rows);
  synthetic::generate_feature(features_.at(column_index), rows);
}

}  // namespace exactsplit
