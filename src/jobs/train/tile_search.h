#pragma once

#include <cstdint>
#include <map>
#include <variant>

#include "counting/statistic.h"
#include "jobs/train/feature_ranking.h"
#include "jobs/train/pass_step.h"
#include "scoring/search/split_searcher.h"
#include "scoring/sums/sum_split_searcher.h"

namespace exactsplit {

// Scores the merged histograms of one tile of a pass. Not thread-safe.
class TileSearch final : public HistogramScorer {
 public:
  // The arguments must outlive the search. `thresholds` is by node index, and all tiles of the step share it.
  TileSearch(const PassInput& input, const PassOptions& options, std::span<NodeThresholds> thresholds)
      : input_(input), options_(options), thresholds_(thresholds) {}

  // The histogram of a root has all its bins.
  void add_histogram(uint32_t feature_index, uint32_t node_index, const DecodedHistogram& histogram) override;

  // PassEntryKind describes the entries.
  ResultEntries build_entries() override;

 private:
  // `histogram` has the treatments of the node's stratum. It is a HistogramView of counts, or a SumHistogram.
  template <typename Histogram>
  void score_histogram(uint32_t feature_index, uint32_t node_index, const Histogram& histogram,
                       std::span<const uint16_t> original_bins);
  // Moves the winners of searchers_ to entries_.
  void finish_searches();

  const PassInput& input_;
  const PassOptions& options_;
  std::span<NodeThresholds> thresholds_;
  std::map<uint32_t, std::variant<SplitSearcher, SumSplitSearcher>> searchers_;  // By node index.
  std::map<uint32_t, NodeGains> gains_;                                          // By feature index.
  ResultEntries entries_;
};

}  // namespace exactsplit
