#include "jobs/train/feature_ranking.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "jobs/train/pass_step.h"
#include "scoring/search/split_searcher.h"
#include "scoring/split/criteria.h"
#include "scoring/sums/sum_split_searcher.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMinChildPercentage = 15;
constexpr size_t kFeaturesPerCandidate = 5;
// A feature whose gain is below this share of the best one in a node is unlikely to win in the node's children.
constexpr float kMinGainShare = 0.3;
// Features with little more than this share of a node's best gain have won two levels below it
// (journal/later-levels.md).
constexpr float kMaxOmittedGainShare = 0.15;
// A gain is noise unless it exceeds the median by this multiple of the distance from the lower quartile to the median.
constexpr float kNoiseSpreadCount = 4;
// A holder has at most this multiple of the mean number of candidates, and one more.
constexpr double kLoadMargin = 1.1;
constexpr size_t kCandidatesPerSubstitute = 5;
// A gain is encoded as the upper half of a float32.
constexpr int kDroppedBits = 16;

// Returns what the search needs of `settings`, whose other members are costly to copy.
Settings create_search_settings(const Settings& settings, Criterion criterion) {
  Settings result{.format = settings.format,
                  .treatment = settings.treatment,
                  .payoffs = settings.payoffs,
                  .min_treatment_rows = std::min(settings.min_treatment_rows, Settings().min_treatment_rows),
                  .tree = settings.tree,
                  .sums = settings.sums};
  result.tree->criterion = criterion;
  return result;
}

// `payoff` ignores most of the evidence that a feature changes the effects, so `interaction` ranks in its place.
Criterion get_ranking_criterion(Criterion criterion) {
  return uses_payoff(criterion) ? Criterion::kInteraction : criterion;
}

Settings create_balanced_settings(const Settings& settings, CountSpan node_counts) {
  Settings result = create_search_settings(settings, get_ranking_criterion(settings.tree->criterion));
  result.tree->min_leaf_rows = 1 + count_rows(node_counts) * kMinChildPercentage / 100;
  return result;
}

std::optional<Split> take_first_winner(std::vector<Split> winners) {
  return winners.empty() ? std::nullopt : std::optional(std::move(winners.front()));
}

// Returns the least of a node's `gains` whose feature may win in the node or in the `level_count` - 1 levels below it.
float compute_min_gain(std::vector<float> gains, uint32_t level_count) {
  const float best_gain = std::ranges::max(gains);
  float negligible_gain = kMinGainShare * best_gain;
  for (uint32_t level = 1; level < level_count; ++level) negligible_gain *= kMinGainShare;
  // Most features have no effect, so the lower half of the gains measures the level and the spread of noise.
  const auto median = gains.begin() + gains.size() / 2;
  std::ranges::nth_element(gains, median);
  const auto quartile = gains.begin() + gains.size() / 4;
  std::ranges::nth_element(gains.begin(), quartile, median);
  // Features without a balanced split have the gain 0 and inflate the spread, so the median bounds the margin.
  const float margin = std::min(*median, kNoiseSpreadCount * (*median - *quartile));
  return std::clamp(*median + margin, negligible_gain, best_gain);
}

size_t find_max_holder_load(std::span<const uint32_t> features, std::span<const uint32_t> holders) {
  std::vector<size_t> loads(std::ranges::max(holders) + 1);
  for (const uint32_t index : features) ++loads[holders[index]];
  return std::ranges::max(loads);
}

// Returns about as many of `ranked_features` as its first `count`, and as likely to include the winners, with fewer on
// the busiest holder (journal/short-steps.md). The better half of those always stays.
std::vector<uint32_t> balance_candidates(std::span<const uint32_t> ranked_features, size_t count,
                                         std::span<const uint32_t> holders) {
  std::vector<size_t> loads(std::ranges::max(holders) + 1);
  const size_t even_load =
      1 + static_cast<size_t>(std::ceil(kLoadMargin * static_cast<double>(count) / static_cast<double>(loads.size())));
  const size_t max_load = std::clamp(even_load, find_max_holder_load(ranked_features.first(count / 2), holders),
                                     find_max_holder_load(ranked_features.first(count), holders));
  std::vector<uint32_t> candidates;
  for (const uint32_t index : ranked_features | std::views::take(count + count / kCandidatesPerSubstitute)) {
    if (++loads[holders[index]] <= max_load) candidates.push_back(index);
  }
  return candidates;
}

NodeGains decode_feature_gains(ByteView entry) {
  NodeGains gains;
  for (ByteReader reader(entry); !reader.is_at_end();) {
    const uint64_t node_index = reader.read_varint();
    gains[node_index] = std::bit_cast<float>(uint32_t{reader.read_fixed<uint16_t>()} << kDroppedBits);
  }
  return gains;
}

}  // namespace

template <typename Count>
std::optional<Split> find_balanced_split(const Settings& settings, TotalsView node, ColumnKind kind,
                                         HistogramView<const Count> histogram) {
  const Settings balanced_settings = create_balanced_settings(settings, node.counts);
  SplitSearcher searcher(balanced_settings, node.counts, 0);
  searcher.add_feature(0, kind, histogram);
  return take_first_winner(searcher.list_winners());
}

std::optional<Split> find_balanced_split(const Settings& settings, TotalsView node, ColumnKind kind,
                                         const SumHistogram& histogram) {
  const Settings balanced_settings = create_balanced_settings(settings, node.counts);
  SumSplitSearcher searcher(balanced_settings, node, 0);
  searcher.add_feature(0, kind, histogram);
  return take_first_winner(searcher.list_winners());
}

template std::optional<Split> find_balanced_split(const Settings&, TotalsView, ColumnKind,
                                                  HistogramView<const uint32_t>);
template std::optional<Split> find_balanced_split(const Settings&, TotalsView, ColumnKind,
                                                  HistogramView<const uint64_t>);

float get_ranking_gain(const std::optional<Split>& split) {
  if (!split) return 0;
  // The bounds are multiplied by the row count, to which the gain of `interaction` is already proportional.
  const uint64_t divisor = split->criterion == Criterion::kInteraction
                               ? count_rows(split->left_counts) + count_rows(split->right_counts)
                               : 1;
  return static_cast<float>(split->gain_bounds.upper / static_cast<double>(divisor));
}

double compute_significance(const Settings& settings, TotalsView left, TotalsView right) {
  const Criterion criterion = settings.tree->criterion == Criterion::kGini ? Criterion::kGini : Criterion::kInteraction;
  Rational statistic = compute_gain(create_search_settings(settings, criterion), criterion, left, right);
  if (criterion == Criterion::kGini) {
    const ClassCounts counts = add_totals(left, right).counts;
    const Rational rate = divide_counts(count_positives(counts), count_rows(counts));
    statistic *= count_rows(counts) / (2 * rate * (1 - rate));
  }
  return round_to_double(statistic) / get_min_interaction_gain(settings);
}

Bytes encode_feature_gains(const NodeGains& gains) {
  ByteWriter writer;
  for (const auto& [node_index, gain] : gains) {
    writer.write_varint(node_index);
    writer.write_fixed<uint16_t>(std::bit_cast<uint32_t>(gain) >> kDroppedBits);
  }
  return writer.take_bytes();
}

void merge_feature_gains(ByteView entry, Bytes& merged) {
  NodeGains gains = decode_feature_gains(merged);
  gains.merge(decode_feature_gains(entry));
  merged = encode_feature_gains(gains);
}

bool has_majority(const Tree& tree, std::span<const uint32_t> nodes, const std::function<bool(uint32_t)>& predicate) {
  uint64_t row_count = 0;
  uint64_t matching_row_count = 0;
  for (const uint32_t index : nodes) {
    row_count += tree[index].row_count;
    if (predicate(index)) matching_row_count += tree[index].row_count;
  }
  return row_count > 0 && 2 * matching_row_count >= row_count;
}

bool is_split_significant(StratumSpan strata, const Tree& tree, uint32_t node_index, double min_significance) {
  const TreeNode& node = tree[node_index];
  return node.split->is_fixed ||
         compute_significance(*strata[node.stratum_index].settings, tree[node.left_index].get_totals(),
                              tree[node.left_index + 1].get_totals()) > min_significance;
}

void FeatureRanking::set_gain(uint32_t node_index, uint32_t feature_index, float gain) {
  node_gains_.try_emplace(node_index, feature_count_).first->second.at(feature_index) = gain;
}

void FeatureRanking::add_decision(const ResultEntries& decision) {
  for (const auto& [key, entry] : decision) {
    const auto [kind, feature_index] = PassKey::decode_key(key);
    if (kind != PassEntryKind::kFeatureGains) continue;
    for (const auto& [node_index, gain] : decode_feature_gains(entry)) set_gain(node_index, feature_index, gain);
  }
}

bool FeatureRanking::is_selective(uint32_t node_index) const {
  const auto entry = node_gains_.find(node_index);
  if (entry == node_gains_.end()) return false;
  std::vector<float> gains = entry->second;
  const auto first_omitted = gains.begin() + gains.size() / kFeaturesPerCandidate;
  std::ranges::nth_element(gains, first_omitted, std::greater());
  return *first_omitted < kMaxOmittedGainShare * std::ranges::max(gains);
}

std::vector<uint32_t> FeatureRanking::select_candidates(const Tree& tree, std::span<const uint32_t> nodes,
                                                        uint32_t end_depth, std::span<const uint32_t> holders) const {
  std::vector<double> scores(feature_count_);
  std::vector<bool> is_near_best(feature_count_);
  for (const uint32_t subtree_index : nodes) {
    for (const uint32_t node_index : tree.list_subtree(subtree_index)) {
      const auto entry = node_gains_.find(node_index);
      if (entry == node_gains_.end()) continue;
      const std::vector<float>& gains = entry->second;
      const TreeNode& node = tree[node_index];
      const float min_gain =
          compute_min_gain(gains, node.split ? 1 : end_depth - std::min(end_depth, node.get_depth()));
      for (size_t index = 0; index < feature_count_ && min_gain > 0 && std::isfinite(min_gain); ++index) {
        if (gains[index] >= min_gain) is_near_best[index] = true;
        scores[index] += gains[index];
      }
    }
  }
  std::vector<uint32_t> candidates;
  for (uint32_t index = 0; index < feature_count_; ++index) {
    if (is_near_best[index] || scores[index] > 0) candidates.push_back(index);
  }
  std::ranges::stable_sort(candidates, std::greater(),
                           [&](uint32_t index) { return std::pair<bool, double>(is_near_best[index], scores[index]); });
  candidates.resize(std::min(candidates.size(), 1 + (feature_count_ - 1) / kFeaturesPerCandidate));
  const size_t count = std::min<size_t>(candidates.size(), std::ranges::count(is_near_best, true));
  if (holders.empty()) {
    candidates.resize(count);
  } else {
    candidates = balance_candidates(candidates, count, holders);
  }
  std::ranges::sort(candidates);
  return candidates;
}

}  // namespace exactsplit
