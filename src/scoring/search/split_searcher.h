#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "encoding/histogram_view.h"
#include "model/column.h"
#include "scoring/class_counts.h"
#include "scoring/search/shared_threshold.h"
#include "scoring/split/split.h"

namespace exactsplit {

// Returns false if the counts alone show that the node has no valid candidate with a positive gain: it has too few
// rows or treatments, the label is constant within each treatment, or under `kl` the control has no positives. Such a
// node needs no histograms. Requires settings.tree.
bool can_split_node(const Settings& settings, TotalsView node);

// One for each of list_searched_criteria.
using NodeThresholds = std::array<SharedThreshold, 2>;

// Finds one node's best splits under each searched criterion, among distinct features. The result is exact,
// and independent of the order of the calls and of the instruction set. Construction takes about a microsecond. Not
// thread-safe.
class SplitSearcher {
 public:
  // `settings` has a tree and outlives the searcher. The node has fewer than 2^53 rows. `min_interaction_gain`
  // overrides get_min_interaction_gain. `winner_count` is at least 1. Searchers with equal arguments may share
  // `thresholds`, which outlives them. Then only the merge of all their winners (split_entry.h) is exact.
  SplitSearcher(const Settings& settings, CountSpan node_counts,
                std::optional<uint32_t> min_interaction_gain = std::nullopt, uint32_t winner_count = 1,
                NodeThresholds* thresholds = nullptr);
  SplitSearcher(SplitSearcher&&) noexcept;
  SplitSearcher& operator=(SplitSearcher&&) noexcept;
  ~SplitSearcher();

  // Scores all candidates of one feature, and keeps no reference to `histogram`. Throws kInternal unless the bins of
  // each class sum to the node's count. If `histogram` omits empty bins, `original_bins` has the feature's bin for each
  // of its own, and includes the last two.
  void add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint32_t> histogram,
                   std::span<const uint16_t> original_bins = {});
  void add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint64_t> histogram,
                   std::span<const uint16_t> original_bins = {});

  // Returns, by criterion and then in the total order, the best valid candidate of each of the best `winner_count`
  // features so far, if its gain exceeds 0, or the minimum under interaction. select_split (split_entry.h) chooses one.
  [[nodiscard]] std::vector<Split> list_winners() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace exactsplit
