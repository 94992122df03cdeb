#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "encoding/histogram_view.h"
#include "protocol/core/step_layout.h"
#include "scoring/split/split.h"
#include "scoring/stratum.h"
#include "scoring/sums/sum_histogram.h"
#include "shard/tree.h"

// Hints about the features that will win. They change only a job's time. Every member must derive the same hints, so
// they use only operations that IEEE 754 rounds exactly.
namespace exactsplit {

// Returns the best of the splits that leave each child 15% of the rows. More uneven splits mostly measure noise. Count
// is uint32_t or uint64_t.
template <typename Count>
std::optional<Split> find_balanced_split(const Settings& settings, TotalsView node, ColumnKind kind,
                                         HistogramView<const Count> histogram);
std::optional<Split> find_balanced_split(const Settings& settings, TotalsView node, ColumnKind kind,
                                         const SumHistogram& histogram);

// Returns a gain that is proportional to the node's rows, so that the gains of several nodes can be summed.
float get_ranking_gain(const std::optional<Split>& split);

// Returns a split's chi-squared statistic, divided by the greatest that noise explains.
double compute_significance(const Settings& settings, TotalsView left, TotalsView right);

// Returns whether those `nodes` that satisfy `predicate` hold at least half of the rows of all `nodes`.
bool has_majority(const Tree& tree, std::span<const uint32_t> nodes, const std::function<bool(uint32_t)>& predicate);

// The balanced gains of one feature, by node index.
using NodeGains = std::map<uint32_t, float>;

Bytes encode_feature_gains(const NodeGains& gains);
// Adds the nodes of `entry` to `merged`. Both are results of encode_feature_gains.
void merge_feature_gains(ByteView entry, Bytes& merged);

// Returns whether the node's split is fixed, or has a compute_significance above `min_significance`.
bool is_split_significant(StratumSpan strata, const Tree& tree, uint32_t node_index, double min_significance);

// The balanced gain of every feature in some nodes of one tree. Not thread-safe.
class FeatureRanking {
 public:
  explicit FeatureRanking(size_t feature_count) : feature_count_(feature_count) {}

  void set_gain(uint32_t node_index, uint32_t feature_index, float gain);
  // Adds the gains in the decision of a pass.
  void add_decision(const ResultEntries& decision);

  // Returns whether the node's features beyond the best fifth have only a small share of the best gain. Otherwise
  // candidates probably omit a winner below the node, because many features have effects, or noise is as strong.
  [[nodiscard]] bool is_selective(uint32_t node_index) const;

  // Returns the ascending indices of at most a fifth of the features: those most likely to win in and below `nodes`,
  // above `end_depth`. `holders` is empty, or has the index of each feature's holder in a row group. A step waits for
  // the holder with the most candidates, so that one omits its least likely ones, and the others add some.
  [[nodiscard]] std::vector<uint32_t> select_candidates(const Tree& tree, std::span<const uint32_t> nodes,
                                                        uint32_t end_depth,
                                                        std::span<const uint32_t> holders = {}) const;

 private:
  size_t feature_count_;
  std::map<uint32_t, std::vector<float>> node_gains_;  // By node index, then feature index.
};

}  // namespace exactsplit
