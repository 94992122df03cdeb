#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "encoding/histogram_view.h"
#include "protocol/step_layout.h"
#include "scoring/stratum.h"
#include "shard/tree.h"

// Hints about the features that will win. They change only a job's time. Every member must derive the same hints, so
// they use only operations that IEEE 754 rounds exactly.
namespace exactsplit {

// `payoff` ignores most of the evidence that a feature changes the effects, so `interaction` ranks in its place.
Criterion get_ranking_criterion(Criterion criterion);

// Returns about the node's rows times the best gain of the splits that leave each child 15% of the rows. More uneven
// splits mostly measure noise. Count is uint32_t or uint64_t.
template <typename Count>
float estimate_balanced_gain(const Settings& settings, const TreeNode& node, ColumnKind kind,
                             HistogramView<const Count> histogram);

// The balanced gains of consecutive features.
struct TileGains {
  uint32_t first_feature_index = 0;
  std::map<uint32_t, std::vector<float>> node_gains;  // By node index.
};

Bytes encode_feature_gains(const TileGains& gains);

// Returns whether the splits of those `nodes` that noise cannot explain hold at least half of the rows of all `nodes`,
// which are split. Otherwise any feature may win below them, and a guess would fail.
bool are_splits_significant(StratumSpan strata, const Tree& tree, std::span<const uint32_t> nodes);

enum class GainPrecision { kSampled, kExact };

// The balanced gain of every feature in some nodes of one tree. Not thread-safe.
class FeatureRanking {
 public:
  explicit FeatureRanking(size_t feature_count) : feature_count_(feature_count) {}

  // Adds the gains in the decision of a pass.
  void add_decision(const ResultEntries& decision);

  // Returns the ascending indices of at most a tenth of the features: those most likely to win in and below `nodes`.
  [[nodiscard]] std::vector<uint32_t> select_candidates(const Tree& tree, std::span<const uint32_t> nodes,
                                                        GainPrecision precision) const;

 private:
  void add_gains(ByteView entry);

  size_t feature_count_;
  std::map<uint32_t, std::vector<float>> node_gains_;  // By node index, then feature index.
};

}  // namespace exactsplit
