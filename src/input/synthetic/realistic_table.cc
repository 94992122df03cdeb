#include "input/synthetic/realistic_table.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "input/synthetic/random_streams.h"

namespace exactsplit {
namespace {

using synthetic::derive_hash_key;
using synthetic::FeatureKind;
using synthetic::kBlockRowCount;
using synthetic::LatentFactors;

// The streams of the features are their indices.
enum TableStream : uint64_t { kFactorStream = uint64_t{1} << 32, kOutcomeStream, kFamilySizeStream, kOrderStream };
enum FeatureStream : uint64_t { kKindStream, kNoiseVarianceStream, kNoiseStream };

// In the order of FeatureKind.
constexpr std::array<uint64_t, 6> kCumulativeKindPercentages = {35, 55, 70, 80, 92, 100};

// Returns the factor index of each feature.
std::vector<uint32_t> assign_factors(uint64_t seed, uint32_t feature_count) {
  std::vector<uint32_t> factor_indices;
  for (uint32_t factor_index = 0; factor_indices.size() < feature_count; ++factor_index) {
    const size_t family_size = 10 + synthetic::draw_bits(derive_hash_key(seed, kFamilySizeStream), factor_index) % 41;
    factor_indices.insert(factor_indices.end(), family_size, factor_index);
  }
  factor_indices.resize(feature_count);
  synthetic::shuffle_values<uint32_t>(derive_hash_key(seed, kOrderStream), factor_indices);
  return factor_indices;
}

// Returns 0.001 to 0.1. Uniform bits of a float32 give about a uniform logarithm.
double draw_noise_variance(uint64_t random_bits) {
  constexpr auto kMinimumBits = std::bit_cast<uint32_t>(0.001F);
  constexpr auto kMaximumBits = std::bit_cast<uint32_t>(0.1F);
  return std::bit_cast<float>(static_cast<uint32_t>(kMinimumBits + random_bits % (kMaximumBits - kMinimumBits)));
}

synthetic::RealisticFeature draw_feature(uint64_t key, const LatentFactors& factors, uint32_t factor_index) {
  const auto kind = std::ranges::upper_bound(kCumulativeKindPercentages, derive_hash_key(key, kKindStream) % 100) -
                    kCumulativeKindPercentages.begin();
  const double noise_variance = draw_noise_variance(derive_hash_key(key, kNoiseVarianceStream));
  const double loading = std::sqrt(1 - noise_variance);
  return synthetic::create_realistic_feature(
      static_cast<FeatureKind>(kind),
      {factors.common_key, factors.get_unique_key(factor_index), derive_hash_key(key, kNoiseStream)},
      {loading * LatentFactors::kCommonLoading, loading * LatentFactors::kUniqueLoading, std::sqrt(noise_variance)});
}

}  // namespace

RealisticTable::RealisticTable(const SyntheticParameters& parameters)
    : SyntheticTable(parameters),
      factors_{derive_hash_key(parameters.seed, kFactorStream)},
      outcomes_(factors_, parameters.treatment_count, derive_hash_key(parameters.seed, kOutcomeStream)) {
  for (const uint32_t factor_index : assign_factors(parameters.seed, parameters.feature_count)) {
    features_.push_back(draw_feature(derive_hash_key(parameters.seed, features_.size()), factors_, factor_index));
  }
}

bool RealisticTable::has_missing_values(uint32_t column_index) const {
  return column_index < features_.size() && features_[column_index].kind == FeatureKind::kRatio;
}

ValueType RealisticTable::get_feature_type(uint32_t feature_index) const {
  const FeatureKind kind = features_.at(feature_index).kind;
  if (kind == FeatureKind::kCount) return ValueType::kSigned;
  return kind == FeatureKind::kFlag ? ValueType::kBoolean : ValueType::kFloat;
}

void RealisticTable::generate_column(uint32_t column_index, uint64_t first_row, std::span<float> values) const {
  while (!values.empty()) {
    const size_t row_count = std::min<size_t>(values.size(), kBlockRowCount - first_row % kBlockRowCount);
    generate_block(column_index, first_row, values.first(row_count));
    first_row += row_count;
    values = values.subspan(row_count);
  }
}

void RealisticTable::generate_block(uint32_t column_index, uint64_t first_row, std::span<float> values) const {
  if (column_index == get_risk_score_column()) return outcomes_.generate_risk_scores(first_row, values);
  if (column_index == get_uplift_score_column()) return outcomes_.generate_uplift_scores(first_row, values);
  if (column_index == get_label_column()) return outcomes_.generate_labels(first_row, values);
  if (column_index == get_treatment_column()) return outcomes_.generate_treatments(first_row, values);
  synthetic::generate_feature_block(features_.at(column_index), first_row, values);
}

}  // namespace exactsplit
