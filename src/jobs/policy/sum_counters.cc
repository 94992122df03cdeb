#include "jobs/policy/sum_counters.h"

namespace exactsplit {
namespace {

// A sum's two's complement is cut into counters of 26 bits, so that those of 2^37 shards cannot wrap.
constexpr int kLimbBits = 26;
constexpr size_t kLimbCount = kSumCounterCount / kSumMembers.size();

}  // namespace

void append_sum_counters(SumSpan sums, Counters& counters) {
  for (const TreatmentSums& treatment_sums : sums) {
    for (const auto member : kSumMembers) {
      for (size_t index = 0; index < kLimbCount; ++index)
        counters.push_back(static_cast<uint64_t>(treatment_sums.*member >> (index * kLimbBits)) % (1U << kLimbBits));
    }
  }
}

std::vector<SumVector> read_node_sums(std::span<const uint64_t> counters, uint32_t treatment_count) {
  std::vector<SumVector> nodes(counters.size() / (treatment_count * kSumCounterCount), SumVector(treatment_count));
  auto counter = counters.begin();
  for (SumVector& sums : nodes) {
    for (TreatmentSums& treatment_sums : sums) {
      for (const auto member : kSumMembers) {
        __uint128_t bits = 0;
        for (size_t index = 0; index < kLimbCount; ++index) bits += __uint128_t{*counter++} << (index * kLimbBits);
        treatment_sums.*member = static_cast<Int128>(bits);
      }
    }
  }
  return nodes;
}

}  // namespace exactsplit
