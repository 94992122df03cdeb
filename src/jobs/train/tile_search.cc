#include "jobs/train/tile_search.h"

#include "jobs/train/feature_screening.h"
#include "model/job.h"
#include "scoring/confounding.h"
#include "scoring/split_entry.h"

namespace exactsplit {
namespace {

// A search takes about 256 bytes for each class, so a tile's open searches take 2 MiB of a thread's scratch memory.
constexpr size_t kMaxOpenClassCount = 8192;

}  // namespace

template <typename Count>
void TileSearch::add_histogram(uint32_t feature_index, const CoarseBinMap* coarse_map, const PolicyNode& node,
                               HistogramView<Count> histogram) {
  if (searches_.size() * node.counts.size() >= kMaxOpenClassCount && !searches_.contains(node.id)) finish_searches();
  auto& [searcher, bounds] = searches_.try_emplace(node.id, input_.context.job->settings, node.counts).first->second;
  if (coarse_map == nullptr)
    return searcher.add_feature(feature_index, input_.features[feature_index]->kind, histogram);
  if (!bounds) bounds = create_feature_bounds(node.id);
  bounds->add_feature(feature_index, searcher.bound_feature(histogram, coarse_map->get_run_lengths()));
}

template void TileSearch::add_histogram(uint32_t, const CoarseBinMap*, const PolicyNode&, HistogramView<uint32_t>);
template void TileSearch::add_histogram(uint32_t, const CoarseBinMap*, const PolicyNode&, HistogramView<uint64_t>);

void TileSearch::add_entries(ResultEntries& entries) {
  finish_searches();
  entries.merge(finished_entries_);
}

void TileSearch::finish_searches() {
  ResultEntries entries;
  for (auto& [node_id, search] : searches_) {
    const std::vector<Split> winners = search.searcher.list_winners();
    if (!winners.empty()) entries[LevelKey{LevelEntryKind::kSplit, node_id}.encode_key()] = encode_split_entry(winners);
    if (!search.bounds) continue;
    for (const Split& winner : winners) search.bounds->raise_lower_bound(winner.gain_bounds.lower);
    entries[LevelKey{LevelEntryKind::kFeatureBounds, node_id}.encode_key()] = search.bounds->encode_bounds();
  }
  searches_.clear();
  finished_entries_.merge(entries);
  for (const auto& [key, entry] : entries) {
    merge_search_entry(input_.context.job->settings, key, entry, finished_entries_.at(key));
  }
}

void add_confounding_entry(std::string_view column_name, std::span<const ClassCounts> groups, ResultEntries& entries) {
  const std::optional<Bytes> entry = create_confounding_entry(column_name, groups);
  if (!entry) return;
  const auto [merged, is_new] = entries.try_emplace(LevelKey{LevelEntryKind::kConfounding}.encode_key(), *entry);
  if (!is_new) merge_confounding_entry(*entry, merged->second);
}

void merge_search_entry(const Settings& settings, uint64_t key, ByteView entry, Bytes& merged) {
  const auto [kind, node_id] = LevelKey::decode_key(key);
  if (kind == LevelEntryKind::kFeatureBounds) {
    FeatureBounds bounds = create_feature_bounds(node_id);
    bounds.add_encoded_bounds(merged);
    bounds.add_encoded_bounds(entry);
    merged = bounds.encode_bounds();
  } else if (kind == LevelEntryKind::kConfounding) {
    merge_confounding_entry(entry, merged);
  } else {
    merge_split_entry(settings, entry, merged);
  }
}

}  // namespace exactsplit
