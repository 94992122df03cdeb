#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "jobs/train/feature_ranking.h"
#include "jobs/train/tree_grower.h"

namespace exactsplit {

// Returns evenly spread ranges with 1% to 3% of the rows of `files`, which are consecutive from row 0. A range begins
// with a file if one is near, where reading is cheapest.
std::vector<RowRange> select_sample(std::span<const RowRange> files);

// The steps that rank the features by growing a tree on a sample of the rows, in few bins. create_step and
// apply_decision have the contracts of JobProgram.
class SampleRanking {
 public:
  // The objects of `search` must outlive the ranking. The tree has at most `level_count` levels of splits. With
  // `is_forced`, noise is ranked too.
  SampleRanking(const SearchInput& search, uint32_t level_count, bool is_forced);

  std::unique_ptr<Step> create_step(ProgressRange progress);
  void apply_decision(const ResultEntries& decision);

  // Returns the indices of the features that may win, or none if the sample shows only noise.
  [[nodiscard]] std::vector<uint32_t> select_candidates() const;

 private:
  // Returns the class counts of one stratum after another.
  [[nodiscard]] std::vector<uint64_t> count_classes(RowRange shard) const;

  Settings settings_;
  std::vector<Stratum> strata_;
  uint32_t level_count_;
  bool is_forced_;
  std::vector<ManifestColumn> coarse_columns_;
  std::vector<const ManifestColumn*> features_;
  BinSource source_;
  std::optional<TreeGrower> grower_;  // Once the sample's class counts are known.
  FeatureRanking ranking_;
  bool is_noise_ = false;
};

}  // namespace exactsplit
