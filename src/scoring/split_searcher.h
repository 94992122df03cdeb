#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "encoding/histogram_view.h"
#include "model/column.h"
#include "scoring/class_counts.h"
#include "scoring/split.h"

namespace exactsplit {

// Returns false if the counts alone show that the node has no valid candidate with a positive gain: it has too few
// rows, the label is constant within each treatment, or under `kl` the control has no positives. Such a node needs no
// histograms. Requires settings.tree.
bool can_split_node(const Settings& settings, CountSpan node_counts);

// Finds one node's best split among the features that it is given. The result is exact, and independent of the order
// of the calls and of the instruction set. Construction takes about a microsecond. Not thread-safe.
class SplitSearcher {
 public:
  // `settings` has a tree and outlives the searcher. The node has fewer than 2^53 rows.
  SplitSearcher(const Settings& settings, CountSpan node_counts);
  SplitSearcher(SplitSearcher&&) noexcept;
  SplitSearcher& operator=(SplitSearcher&&) noexcept;
  ~SplitSearcher();

  // Scores all candidates of one feature, and keeps no reference to `histogram`. Throws kInternal unless the bins of
  // each class sum to the node's count.
  void add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint32_t> histogram);
  void add_feature(uint32_t feature_index, ColumnKind kind, HistogramView<const uint64_t> histogram);

  // See SplitFilter::bound_feature. The winner does not change.
  [[nodiscard]] GainBounds bound_feature(HistogramView<const uint32_t> histogram,
                                         std::span<const uint16_t> run_lengths) const;
  [[nodiscard]] GainBounds bound_feature(HistogramView<const uint64_t> histogram,
                                         std::span<const uint16_t> run_lengths) const;

  // Returns the best valid candidate so far, or nothing if none has a positive gain.
  [[nodiscard]] std::optional<Split> find_winner();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace exactsplit
