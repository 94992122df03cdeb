#pragma once

#include <atomic>
#include <boost/container/flat_map.hpp>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "counting/statistic.h"
#include "jobs/reuse/counting_claim.h"
#include "jobs/reuse/result_cache.h"
#include "jobs/train/tile_parts.h"
#include "shard/bin_source.h"

namespace exactsplit {

// Returns the least row count of a node that is worth subtracting from.
uint64_t compute_min_parent_rows(const Settings& settings, ColumnSpan columns);

// The referenced objects must outlive the cache.
struct HistogramCacheInput {
  const BinSource& source;
  const Tree& tree;
  ColumnSpan columns;
  std::span<const SiblingSet> sibling_sets;
  uint32_t max_searched_depth = 0;  // Later steps search the children of the leaves above it.
  bool needs_wide_counts = false;   // Decoded histograms have all bins, and 64-bit counts.
};

// One step's merged histograms in the ResultCache, by the step's indices of columns and nodes. Thread-safe.
class HistogramCache {
 public:
  explicit HistogramCache(const HistogramCacheInput& input);
  HistogramCache(const HistogramCache&) = delete;
  HistogramCache& operator=(const HistogramCache&) = delete;
  ~HistogramCache();

  [[nodiscard]] const HistogramCacheInput& get_input() const { return input_; }
  [[nodiscard]] const ResultCache& get_results() const { return results_; }
  [[nodiscard]] const ResultDigest& get_column_digest(size_t index) const { return column_digests_[index]; }
  // Returns nothing for a node that is never cached.
  [[nodiscard]] const std::optional<ResultDigest>& get_node_digest(uint32_t index) const {
    return node_digests_[index];
  }
  // Returns whether a lookup can find anything. Equal on all members.
  [[nodiscard]] bool needs_lookup() const { return needs_lookup_; }
  [[nodiscard]] ClaimedHistograms list_histograms() const;

  [[nodiscard]] bool should_keep(uint32_t node_index) const;
  // Returns whether a later step will probably subtract from the node.
  [[nodiscard]] bool is_future_parent(uint32_t node_index) const;
  // Returns whether the node is scored with all of its bins, or kept as one sum.
  [[nodiscard]] bool needs_all_bins(uint32_t node_index) const;
  void reset_workspace(size_t column_index, uint64_t row_count, HistogramWorkspace& workspace) const;

  // Add the node to `batch`: the content of `workspace`, which has all bins, or the histograms whose sum it is.
  void add_decoded(size_t column_index, uint32_t node_index, HistogramWorkspace& workspace, ResultBatch& batch) const;
  void add_summands(size_t column_index, uint32_t node_index, std::span<const ByteView> summands,
                    ResultBatch& batch) const;

  // The histogram of a node, or those of its sibling and its parent.
  struct Source {
    CachedResult histogram;
    std::optional<CachedResult> parent;
  };
  // Finds only what another job has counted.
  [[nodiscard]] std::optional<Source> find_histogram(size_t column_index, uint32_t node_index) const;
  // `source` must outlive the workspace's content.
  void decode_histogram(size_t column_index, uint32_t node_index, const Source& source,
                        HistogramWorkspace& workspace) const;

  // Returns whether get_parent has the node from now on.
  bool pin_parent(size_t column_index, uint32_t node_index);
  // Returns the argument for HistogramWorkspace::subtract_from_parent. Throws kInternal unless it is pinned.
  [[nodiscard]] ByteView get_parent(size_t column_index, uint32_t node_index) const;

 private:
  struct ColumnParents {
    mutable std::mutex mutex;
    boost::container::flat_map<uint32_t, CachedResult> results;  // By node.
  };

  [[nodiscard]] std::optional<CachedResult> find_node(size_t column_index, uint32_t node_index,
                                                      ResultOrigin origin) const;
  [[nodiscard]] std::optional<CachedResult> find_parent(size_t column_index, uint32_t node_index) const;

  HistogramCacheInput input_;
  ResultCache results_;
  uint64_t min_parent_rows_;
  std::vector<ResultDigest> column_digests_;
  std::vector<std::optional<ResultDigest>> node_digests_;
  bool needs_lookup_ = false;
  std::vector<ColumnParents> parents_;  // By column.
  std::atomic<uint64_t> pinned_bytes_ = 0;
};

}  // namespace exactsplit
