#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "input/stripe_map.h"
#include "jobs/train/feature_ranking.h"
#include "jobs/train/pass_step.h"

namespace exactsplit {

// Returns evenly spread ranges with about 1/32 to 1/7 of the rows of `files`, which are consecutive from row 0. A range
// begins with a file if one is near, where reading is cheapest. One of at least half a stripe consists of whole
// `stripes`, because a block is read whole.
std::vector<RowRange> select_sample(std::span<const RowRange> files, const StripeMap& stripes, uint32_t worker_count);

// The step that ranks the features by their gains on a sample of the rows, in few bins.
class SampleRanking {
 public:
  // The objects of `search` must outlive the ranking. `nodes` are leaves of `tree`.
  SampleRanking(const SearchInput& search, TreePointer tree, std::vector<uint32_t> nodes);

  // The step must not outlive the ranking.
  [[nodiscard]] std::unique_ptr<Step> create_step(double progress) const;

  // Returns the features' gains in the nodes. Unless `is_forced`, returns nothing if the sample shows only noise.
  [[nodiscard]] std::optional<FeatureRanking> read_decision(const ResultEntries& decision, bool is_forced) const;

 private:
  StratumSpan strata_;
  TreePointer tree_;
  std::vector<uint32_t> nodes_;
  std::vector<ManifestColumn> coarse_columns_;
  std::vector<const ManifestColumn*> features_;
  BinSource source_;
};

}  // namespace exactsplit
