#include "jobs/train/tile_search.h"

#include "jobs/train/feature_screening.h"
#include "model/job.h"

namespace exactsplit {

template <typename Count>
void TileSearch::add_histogram(uint32_t feature_index, const CoarseBinMap* coarse_map, const PolicyNode& node,
                               HistogramView<Count> histogram) {
  auto& [searcher, bounds] = searches_.try_emplace(node.id, input_.context.job->settings, node.counts).first->second;
  if (coarse_map == nullptr)
    return searcher.add_feature(feature_index, input_.features[feature_index]->kind, histogram);
  if (!bounds) bounds = create_feature_bounds(node.id);
  bounds->add_feature(feature_index, searcher.bound_feature(histogram, coarse_map->get_run_lengths()));
}

template void TileSearch::add_histogram(uint32_t, const CoarseBinMap*, const PolicyNode&, HistogramView<uint32_t>);
template void TileSearch::add_histogram(uint32_t, const CoarseBinMap*, const PolicyNode&, HistogramView<uint64_t>);

void TileSearch::add_entries(ResultEntries& entries) {
  for (auto& [node_id, search] : searches_) {
    const std::optional<Split> winner = search.searcher.find_winner();
    if (winner) entries[LevelKey{LevelEntryKind::kSplit, node_id}.encode_key()] = encode_split(*winner);
    if (!search.bounds) continue;
    if (winner) search.bounds->raise_lower_bound(winner->gain_bounds.lower);
    entries[LevelKey{LevelEntryKind::kFeatureBounds, node_id}.encode_key()] = search.bounds->encode_bounds();
  }
}

void merge_search_entry(const Settings& settings, uint64_t key, ByteView entry, Bytes& merged) {
  const auto [kind, node_id] = LevelKey::decode_key(key);
  if (kind == LevelEntryKind::kFeatureBounds) {
    FeatureBounds bounds = create_feature_bounds(node_id);
    bounds.add_encoded_bounds(merged);
    bounds.add_encoded_bounds(entry);
    merged = bounds.encode_bounds();
  } else if (is_better_split(settings, entry, merged)) {
    merged = entry;
  }
}

}  // namespace exactsplit
