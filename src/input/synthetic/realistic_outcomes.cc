#include "input/synthetic/realistic_outcomes.h"

#include <algorithm>

#include "input/synthetic/random_streams.h"

namespace exactsplit::synthetic {
namespace {

enum Stream : uint64_t {
  kTreatment,
  kLabel,
  kFirstUpliftNoise,
  kSecondUpliftNoise,
  kRiskOrder,
  kEffectSign,
  kEffectWeight
};

// With 8 treatments, the unit is 0.1%. Further offers repeat the shares.
constexpr size_t kControlShare = 350;
constexpr std::array<size_t, 7> kOfferShares = {120, 110, 100, 95, 85, 75, 65};

// The integers that represent 1.
constexpr int32_t kPredictorUnit = kWeightUnit * kNormalScale;
constexpr int32_t kProbabilityUnit = 1 << 29;
constexpr int32_t kRiskScoreUnit = 1 << 13;

constexpr int32_t convert_probability(double probability) {
  return static_cast<int32_t>(probability * kProbabilityUnit);
}

struct ProbabilityRange {
  int32_t minimum;
  int32_t maximum;
};
constexpr ProbabilityRange kControlRates = {convert_probability(0.02), convert_probability(0.05)};
constexpr ProbabilityRange kEffects = {convert_probability(0.001), convert_probability(0.01)};

// The logistic function from -8 to 8, in steps of 1/128.
class SigmoidTable {
 public:
  constexpr SigmoidTable() {
    constexpr double kOddsPerStep = 1.007843097206448;
    double odds = 1;
    for (int32_t step = 0; step <= kMaxStep; ++step, odds *= kOddsPerStep) {
      probabilities_[kMaxStep + step] = convert_probability(odds / (1 + odds));
      probabilities_[kMaxStep - step] = convert_probability(1 / (1 + odds));
    }
  }

  [[nodiscard]] int32_t compute_probability(int32_t predictor, ProbabilityRange range) const {
    const int64_t fraction =
        probabilities_[kMaxStep + std::clamp(predictor / (kPredictorUnit / 128), -kMaxStep, kMaxStep)];
    return range.minimum + static_cast<int32_t>(fraction * (range.maximum - range.minimum) / kProbabilityUnit);
  }

 private:
  static constexpr int32_t kMaxStep = 8 * 128;

  std::array<int32_t, 2 * kMaxStep + 1> probabilities_{};
};
constexpr SigmoidTable kSigmoid;

}  // namespace

RealisticOutcomes::RealisticOutcomes(const LatentFactors& factors, uint32_t treatment_count, uint64_t key)
    : factors_(factors), key_(key), treatments_by_draw_(kControlShare, 0) {
  const uint32_t offer_count = treatment_count - 1;
  for (uint32_t offer = 0; offer < offer_count; ++offer) {
    treatments_by_draw_.insert(treatments_by_draw_.end(), kOfferShares[offer % kOfferShares.size()], offer + 1);
    const double intercept = 2.0 * offer / std::max(offer_count - 1, 1U) - 1;
    responses_.push_back({static_cast<int32_t>(intercept * kPredictorUnit), convert_weight(0.3)});
  }
  double magnitude = 1;
  for (uint32_t factor = 0; factor < Predictor::kFactorCount; ++factor, magnitude *= 0.75) {
    risk_.weights[factor] = convert_weight(0.8 * magnitude);
    const double sign = draw_bits(derive_hash_key(key, kEffectSign), factor) % 2 == 0 ? 1 : -1;
    const int16_t* deviations = get_normal_variates(derive_hash_key(key, kEffectWeight), factor * kBlockRowCount);
    for (uint32_t offer = 0; offer < offer_count; ++offer) {
      responses_[offer].weights[factor] =
          convert_weight(0.7 * magnitude * (sign + 0.6 * deviations[offer] / kNormalScale));
    }
  }
  shuffle_values<int16_t>(derive_hash_key(key, kRiskOrder), risk_.weights);
}

void RealisticOutcomes::generate_risk_scores(uint64_t first_row, std::span<float> values) const {
  const auto risks = FactorBlock(factors_, first_row).evaluate_rows(risk_, values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    // 680 - 50 * risk. The first division prevents an overflow.
    const int32_t decrease = risks[index] / 32 * 50 / (kPredictorUnit / kRiskScoreUnit / 32);
    values[index] = static_cast<float>(680 * kRiskScoreUnit - decrease) / kRiskScoreUnit;
  }
}

void RealisticOutcomes::generate_uplift_scores(uint64_t first_row, std::span<float> values) const {
  // The noise has the standard deviation 0.002.
  constexpr int32_t kFirstWeight = convert_probability(0.0016 / kNormalScale);
  constexpr int32_t kSecondWeight = convert_probability(0.0012 / kNormalScale);
  const int16_t* first_noise = get_normal_variates(derive_hash_key(key_, kFirstUpliftNoise), first_row);
  const int16_t* second_noise = get_normal_variates(derive_hash_key(key_, kSecondUpliftNoise), first_row);
  const auto responses = FactorBlock(factors_, first_row).evaluate_rows(responses_[0], values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    const int32_t effect = kSigmoid.compute_probability(responses[index], kEffects);
    const int32_t noise = kFirstWeight * first_noise[index] + kSecondWeight * second_noise[index];
    values[index] = static_cast<float>(effect + noise) / kProbabilityUnit;
  }
}

void RealisticOutcomes::generate_labels(uint64_t first_row, std::span<float> values) const {
  const FactorBlock block(factors_, first_row);
  const auto compute_rate = [&](size_t index) {
    const int32_t control_rate = kSigmoid.compute_probability(block.evaluate_row(risk_, index), kControlRates);
    const uint32_t treatment = draw_treatment(first_row + index);
    if (treatment == 0) return control_rate;
    return control_rate + kSigmoid.compute_probability(block.evaluate_row(responses_[treatment - 1], index), kEffects);
  };
  const uint64_t label_key = derive_hash_key(key_, kLabel);
  for (size_t index = 0; index < values.size(); ++index) {
    const auto uniform = static_cast<int32_t>(draw_bits(label_key, first_row + index) % kProbabilityUnit);
    // The first comparison decides 94% of the rows.
    values[index] = uniform < kControlRates.maximum + kEffects.maximum && uniform < compute_rate(index) ? 1 : 0;
  }
}

void RealisticOutcomes::generate_treatments(uint64_t first_row, std::span<float> values) const {
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = static_cast<float>(draw_treatment(first_row + index));
}

uint32_t RealisticOutcomes::draw_treatment(uint64_t row) const {
  const uint64_t uniform = draw_bits(derive_hash_key(key_, kTreatment), row) >> 32;
  return treatments_by_draw_[uniform * treatments_by_draw_.size() >> 32];
}

}  // namespace exactsplit::synthetic
