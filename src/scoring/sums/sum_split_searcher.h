#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/column.h"
#include "model/settings.h"
#include "model/sums.h"
#include "scoring/search/split_searcher.h"
#include "scoring/sums/sum_bounds.h"
#include "scoring/sums/sum_histogram.h"

namespace exactsplit {

// SplitSearcher for a job with sums, with the same contract. It bisects a feature's bins, and discards every range
// whose upper bound is below a winner's lower bound. Not thread-safe.
class SumSplitSearcher {
 public:
  // `settings` are those of a Stratum. They, the memory of `node`, and `thresholds` must outlive the searcher.
  SumSplitSearcher(const Settings& settings, TotalsView node,
                   std::optional<uint32_t> min_interaction_gain = std::nullopt, uint32_t winner_count = 1,
                   NodeThresholds* thresholds = nullptr);

  // Throws kInternal unless the bins sum to the node's counts and sums.
  void add_feature(uint32_t feature_index, ColumnKind kind, const SumHistogram& histogram);

  [[nodiscard]] std::vector<Split> list_winners() const;

 private:
  class FeatureScan;

  struct Ranking {
    Criterion criterion = Criterion::kGini;
    uint32_t min_gain = 0;
    SharedThreshold* shared_threshold = nullptr;
    std::vector<Split> winners;  // In the total order.
  };

  const Settings& settings_;
  TotalsView node_;
  uint32_t winner_count_;
  SumBounds bounds_;
  double node_measure_ = 0;  // Of `euclidean`.
  std::vector<Ranking> rankings_;
};

}  // namespace exactsplit
