#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "counting/coarse_bin_map.h"
#include "encoding/histogram_view.h"
#include "jobs/train/level.h"
#include "scoring/feature_bounds.h"

namespace exactsplit {

// By feature index: the nodes in which the feature may win, and must therefore be counted in all its bins.
using RefinementPlan = std::map<uint32_t, std::vector<const PolicyNode*>>;

// Returns the value bins that hold many of the root's `row_count` rows. Count is uint32_t or uint64_t.
template <typename Count>
std::vector<uint16_t> find_frequent_bins(HistogramView<const Count> histogram, uint64_t row_count);

Bytes encode_frequent_bins(std::span<const uint16_t> bins);

// Returns empty bounds for one node. Their capacity bounds the size of a level's decision.
FeatureBounds create_feature_bounds(uint32_t node_id);

// Decides which features a level counts in coarse bins, and which of those it must count again (journal/screening.md).
// These choices affect only speed. They are a pure function of the decisions. Const methods are thread-safe.
class FeatureScreening {
 public:
  // `features` must outlive this object. `row_count` is that of the root.
  FeatureScreening(const Settings& settings, ColumnSpan features, uint64_t row_count, uint64_t cache_bytes);

  // Returns whether the root level must report the feature's frequent bins.
  [[nodiscard]] bool can_screen_feature(uint32_t feature_index) const;

  // Returns the map of a feature that can be screened at level 1, or nothing if it has too many `frequent_bins`.
  [[nodiscard]] std::optional<CoarseBinMap> create_coarse_map(uint32_t feature_index,
                                                              const std::vector<uint16_t>& frequent_bins) const;

  // Returns each feature's map at the current level, or null if all its bins are counted.
  [[nodiscard]] std::span<const CoarseBinMap* const> get_coarse_maps() const { return coarse_maps_; }

  // Returns whether one of `feature_indices` has lost the map with which its parents' histograms were retained.
  [[nodiscard]] bool has_changed_map(Range feature_indices) const;

  // Applies the decision of the level step that searched `nodes`, and advances to the next level.
  RefinementPlan apply_decision(const ResultEntries& decision, std::span<const PolicyNode> nodes);

 private:
  void create_coarse_maps(const ResultEntries& root_decision);
  [[nodiscard]] RefinementPlan plan_refinement(const ResultEntries& decision, std::span<const PolicyNode> nodes) const;
  void remove_ineffective_maps(const RefinementPlan& plan, const ResultEntries& decision,
                               std::span<const PolicyNode> nodes);
  [[nodiscard]] std::vector<uint32_t> list_screened_features() const;

  ColumnSpan features_;
  uint32_t max_coarse_bin_count_;
  uint64_t max_pair_count_;  // Of (feature, node) pairs that a level may have to refine.
  bool is_enabled_;
  // By bin count and frequent bins.
  std::map<std::pair<uint32_t, std::vector<uint16_t>>, std::optional<CoarseBinMap>> distinct_maps_;
  std::vector<const CoarseBinMap*> coarse_maps_;
  std::vector<const CoarseBinMap*> previous_coarse_maps_;
};

}  // namespace exactsplit
