#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "jobs/train/level.h"
#include "scoring/feature_bounds.h"
#include "scoring/split_searcher.h"

namespace exactsplit {

// Scores the merged histograms of one tile of a tree level. Not thread-safe.
class TileSearch {
 public:
  // `input` must outlive the search.
  explicit TileSearch(const LevelInput& input) : input_(input) {}

  // Searches `histogram` exactly if `coarse_map` is null, and otherwise bounds its best gain. Throws as
  // SplitSearcher::add_feature does. Count is uint32_t or uint64_t.
  template <typename Count>
  void add_histogram(uint32_t feature_index, const CoarseBinMap* coarse_map, const PolicyNode& node,
                     HistogramView<Count> histogram);

  // Adds the kSplit and kFeatureBounds entries of the nodes.
  void add_entries(ResultEntries& entries);

 private:
  struct NodeSearch {
    NodeSearch(const Settings& settings, CountSpan node_counts) : searcher(settings, node_counts) {}

    SplitSearcher searcher;
    std::optional<FeatureBounds> bounds;
  };

  // Moves the results of searches_ to finished_entries_.
  void finish_searches();

  const LevelInput& input_;
  ResultEntries finished_entries_;
  std::map<uint32_t, NodeSearch> searches_;  // By node id.
};

// Merges the kConfounding entry of a column with the root counts `groups`, if it has one, into `entries`.
void add_confounding_entry(std::string_view column_name, std::span<const ClassCounts> groups, ResultEntries& entries);

// Implements Step::merge_entry for those entries.
void merge_search_entry(const Settings& settings, uint64_t key, ByteView entry, Bytes& merged);

}  // namespace exactsplit
