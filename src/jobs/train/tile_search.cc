#include "jobs/train/tile_search.h"

#include <type_traits>
#include <variant>

#include "scoring/randomization/confounding.h"
#include "scoring/split/split_entry.h"
#include "scoring/sums/propensity_check.h"

namespace exactsplit {
namespace {

// A search takes about 256 bytes for each class, so a tile's open searches take 2 MiB of a thread's scratch memory.
constexpr size_t kMaxOpenClassCount = 8192;

}  // namespace

template <typename Histogram>
void TileSearch::score_histogram(uint32_t feature_index, uint32_t node_index, const Histogram& histogram,
                                 std::span<const uint16_t> original_bins) {
  constexpr bool kHasSums = std::is_same_v<Histogram, SumHistogram>;
  using Searcher = std::conditional_t<kHasSums, SumSplitSearcher, SplitSearcher>;
  const ManifestColumn& feature = *input_.search.features[feature_index];
  const TreeNode& node = (*input_.tree)[node_index];
  const Settings& settings = input_.search.get_node_settings(node);
  if (options_.checks_confounding && node.id == kRootNodeId) {
    std::optional<Bytes> entry;
    if constexpr (kHasSums) {
      entry = create_propensity_entry(settings, node.get_totals(), feature.name, feature.kind, histogram);
    } else {
      entry =
          create_confounding_entry(feature.name, group_bins(feature.kind, histogram), settings.treatment.design_effect);
    }
    if (entry) {
      const uint64_t key = PassKey{PassEntryKind::kConfounding, node_index}.encode_key();
      merge_confounding_entry(*entry, entries_.try_emplace(key, *entry).first->second);
    }
    if (!can_split_node(settings, node.get_totals())) return;
  }
  if (searchers_.size() * node.counts->size() >= kMaxOpenClassCount && !searchers_.contains(node_index))
    finish_searches();
  const auto min_gain = options_.runner_up_count > 0 ? std::optional(0U) : std::nullopt;
  const auto get_searcher = [&](auto totals) -> Searcher& {
    return std::get<Searcher>(searchers_
                                  .try_emplace(node_index, std::in_place_type<Searcher>, settings, totals, min_gain,
                                               1 + options_.runner_up_count, &thresholds_[node_index])
                                  .first->second);
  };
  const uint32_t name_index = input_.search.find_name_index(feature_index);
  if constexpr (kHasSums) {
    get_searcher(node.get_totals()).add_feature(name_index, feature.kind, histogram);
  } else {
    get_searcher(CountSpan(*node.counts)).add_feature(name_index, feature.kind, histogram, original_bins);
  }
  if (node.get_depth() < options_.ranked_depth) {
    gains_[feature_index][node_index] =
        get_ranking_gain(find_balanced_split(settings, node.get_totals(), feature.kind, histogram));
  }
}

void TileSearch::add_histogram(uint32_t feature_index, uint32_t node_index, const DecodedHistogram& histogram) {
  const Stratum& stratum = input_.search.strata[(*input_.tree)[node_index].stratum_index];
  if (stratum.settings->sums)
    return score_histogram(feature_index, node_index, SumHistogram(histogram, stratum.treatments), {});
  const auto score_cells = [&]<typename Count>(HistogramView<Count> cells) {
    stratum.visit_compacted_histogram(cells, [&](HistogramView<const Count> compacted) {
      score_histogram(feature_index, node_index, compacted, histogram.original_bins);
    });
  };
  std::visit(score_cells, histogram.cells);
}

void TileSearch::finish_searches() {
  for (const auto& [node_index, searcher] : searchers_) {
    const std::vector<Split> winners = std::visit([](const auto& search) { return search.list_winners(); }, searcher);
    if (winners.empty()) continue;
    const Bytes entry = encode_split_entry(winners);
    const auto [merged, is_new] = entries_.try_emplace(PassKey{PassEntryKind::kSplit, node_index}.encode_key(), entry);
    if (is_new) continue;
    merge_split_entry(input_.search.get_node_settings((*input_.tree)[node_index]), entry, merged->second,
                      1 + options_.runner_up_count);
  }
  searchers_.clear();
}

ResultEntries TileSearch::build_entries() {
  finish_searches();
  for (const auto& [feature_index, gains] : gains_)
    entries_[PassKey{PassEntryKind::kFeatureGains, feature_index}.encode_key()] = encode_feature_gains(gains);
  return std::move(entries_);
}

}  // namespace exactsplit
