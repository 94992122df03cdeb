#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/policy.h"

// The training rows that `apply`, exported SQL and an evaluation compare a batch with. Thread-safe.
namespace exactsplit {

// Returns the nearest integer to `size`, which is not negative.
uint64_t round_row_count(const Rational& size);

// The rows of a split's left child, and of its node.
struct SplitRowCounts {
  uint64_t left_count = 0;
  uint64_t row_count = 0;  // At least 1.
};

// With a weight column, a node or selection has the share of the policy's row_count that the weights give it, so that
// it can be compared with rows that are not sampled.
class TrainingRowCounter {
 public:
  // `policy` must outlive the counter.
  explicit TrainingRowCounter(const Policy& policy);

  [[nodiscard]] bool has_weights() const { return !scales_.empty(); }
  [[nodiscard]] Rational compute_size(TotalsView totals, const std::optional<std::string>& stratum) const;
  // `node` must have a split.
  [[nodiscard]] SplitRowCounts count_split_rows(const PolicyNode& node) const;

 private:
  // A set has `rows_per_weight` rows for each unit of the sum of its treatments' W times their `factors`.
  struct StratumScale {
    std::vector<mpz_class> factors;
    Rational rows_per_weight;

    [[nodiscard]] mpz_class combine_weights(TotalsView totals) const;
  };

  const Policy& policy_;
  std::map<std::optional<std::string>, StratumScale> scales_;  // By stratum. Empty without a weight column.
};

}  // namespace exactsplit
