#include "jobs/train/feature_ranking.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "jobs/train/pass_step.h"
#include "scoring/split/criteria.h"
#include "scoring/split/split_searcher.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMinChildPercentage = 15;
constexpr size_t kFeaturesPerCandidate = 10;
// A feature whose gain is below this share of the best one in every node is no candidate.
constexpr float kMinGainShare = 0.25;
// A gain is encoded as the upper half of a float32.
constexpr int kDroppedBits = 16;

// Returns what the search needs of `settings`, whose other members are costly to copy.
Settings create_search_settings(const Settings& settings, Criterion criterion) {
  Settings result{.format = settings.format,
                  .treatment = settings.treatment,
                  .payoffs = settings.payoffs,
                  .min_treatment_rows = settings.min_treatment_rows,
                  .tree = settings.tree};
  result.tree->criterion = criterion;
  return result;
}

// Returns a statistic that has about a chi-squared distribution if the split has no effect.
double compute_test_statistic(const Settings& settings, const Tree& tree, const TreeNode& node) {
  const Criterion criterion = settings.tree->criterion == Criterion::kGini ? Criterion::kGini : Criterion::kInteraction;
  const Rational gain = compute_gain(create_search_settings(settings, criterion), criterion,
                                     *tree[node.left_index].counts, *tree[node.left_index + 1].counts);
  if (criterion == Criterion::kInteraction) return round_to_double(gain);
  const Rational rate = divide_counts(count_positives(*node.counts), node.row_count);
  return round_to_double(gain * node.row_count / (2 * rate * (1 - rate)));
}

}  // namespace

template <typename Count>
float estimate_balanced_gain(const Settings& settings, const TreeNode& node, ColumnKind kind,
                             HistogramView<const Count> histogram) {
  Settings balanced_settings = create_search_settings(settings, get_ranking_criterion(settings.tree->criterion));
  balanced_settings.tree->min_leaf_rows = 1 + node.row_count * kMinChildPercentage / 100;
  SplitSearcher searcher(balanced_settings, *node.counts, 0);
  searcher.add_feature(0, kind, histogram);
  const std::vector<Split> winners = searcher.list_winners();
  return winners.empty() ? 0 : static_cast<float>(winners.front().gain_bounds.upper);
}

template float estimate_balanced_gain(const Settings&, const TreeNode&, ColumnKind, HistogramView<const uint32_t>);
template float estimate_balanced_gain(const Settings&, const TreeNode&, ColumnKind, HistogramView<const uint64_t>);

Criterion get_ranking_criterion(Criterion criterion) {
  return uses_payoff(criterion) ? Criterion::kInteraction : criterion;
}

Bytes encode_feature_gains(const TileGains& gains) {
  ByteWriter writer;
  writer.write_varint(gains.first_feature_index);
  writer.write_varint(gains.node_gains.begin()->second.size());
  for (const auto& [node_index, node_gains] : gains.node_gains) {
    writer.write_varint(node_index);
    for (const float gain : node_gains) writer.write_fixed<uint16_t>(std::bit_cast<uint32_t>(gain) >> kDroppedBits);
  }
  return writer.take_bytes();
}

bool are_splits_significant(StratumSpan strata, const Tree& tree, std::span<const uint32_t> nodes) {
  uint64_t row_count = 0;
  uint64_t significant_row_count = 0;
  for (const uint32_t index : nodes) {
    row_count += tree[index].row_count;
    const Settings& settings = *strata[tree[index].stratum_index].settings;
    if (tree[index].split->is_fixed ||
        compute_test_statistic(settings, tree, tree[index]) > get_min_interaction_gain(settings)) {
      significant_row_count += tree[index].row_count;
    }
  }
  return row_count > 0 && 2 * significant_row_count >= row_count;
}

void FeatureRanking::add_decision(const ResultEntries& decision) {
  for (const auto& [key, entry] : decision) {
    if (PassKey::decode_key(key).kind == PassEntryKind::kFeatureGains) add_gains(entry);
  }
}

void FeatureRanking::add_gains(ByteView entry) {
  ByteReader reader(entry);
  const uint64_t first_index = reader.read_varint();
  const uint64_t end_index = first_index + reader.read_varint();
  while (!reader.is_at_end()) {
    std::vector<float>& gains = node_gains_.try_emplace(reader.read_varint(), feature_count_).first->second;
    for (uint64_t index = first_index; index < end_index; ++index) {
      gains.at(index) = std::bit_cast<float>(uint32_t{reader.read_fixed<uint16_t>()} << kDroppedBits);
    }
  }
}

std::vector<uint32_t> FeatureRanking::select_candidates(const Tree& tree, std::span<const uint32_t> nodes,
                                                        GainPrecision precision) const {
  std::vector<double> scores(feature_count_);
  std::vector<bool> is_near_best(feature_count_);
  for (const uint32_t subtree_index : nodes) {
    for (const uint32_t node_index : tree.list_subtree(subtree_index)) {
      const auto entry = node_gains_.find(node_index);
      const double best_gain = entry == node_gains_.end() ? 0 : std::ranges::max(entry->second);
      const auto row_count = static_cast<double>(tree[node_index].row_count);
      for (size_t index = 0; index < feature_count_ && best_gain > 0 && std::isfinite(best_gain); ++index) {
        const double share = entry->second[index] / best_gain;
        if (share >= kMinGainShare) is_near_best[index] = true;
        // In a sample, the best features of a small node are mostly noise, so the gains are pooled.
        scores[index] += precision == GainPrecision::kSampled ? row_count * entry->second[index]
                                                              : std::sqrt(row_count) * share * share * share * share;
      }
    }
  }
  std::vector<uint32_t> candidates;
  for (uint32_t index = 0; index < feature_count_; ++index) {
    if (is_near_best[index]) candidates.push_back(index);
  }
  std::ranges::stable_sort(candidates, std::greater(), [&](uint32_t index) { return scores[index]; });
  candidates.resize(std::min(candidates.size(), 1 + (feature_count_ - 1) / kFeaturesPerCandidate));
  std::ranges::sort(candidates);
  return candidates;
}

}  // namespace exactsplit
