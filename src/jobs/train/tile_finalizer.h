#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "cache/buffer.h"
#include "counting/statistic.h"
#include "jobs/train/histogram_cache.h"

namespace exactsplit {

// Iterates over the histograms of several partials of one tile. `partials` must outlive the reader.
class HistogramReader {
 public:
  explicit HistogramReader(std::span<const ByteView> partials)
      : readers_(partials.begin(), partials.end()), histograms_(partials.size()) {}

  // Returns the next encoded histogram of each partial, valid until the next call. Throws kInternal past the end.
  std::span<const ByteView> read_histograms();
  [[nodiscard]] bool is_at_end() const;

 private:
  std::vector<ByteReader> readers_;
  std::vector<ByteView> histograms_;
};

// Turns merged histograms into entries. Any subset of a step's histograms may meet in one scorer, so the merge of the
// entries must not depend on that. Not thread-safe.
class HistogramScorer {
 public:
  virtual ~HistogramScorer() = default;

  // `histogram` must be unchanged on return, unless each SiblingSet of the step is one node without a parent.
  virtual void add_histogram(uint32_t column_index, uint32_t node_index, const DecodedHistogram& histogram) = 0;
  virtual ResultEntries build_entries() = 0;
};

// Decodes, sums, subtracts, scores and caches the histograms of one tile, one at a time. A thread has at most one at a
// time.
class TileFinalizer {
 public:
  // `cache` must outlive the finalizer. No column has more than `max_bin_count` bins.
  TileFinalizer(const HistogramCache& cache, const Statistic& statistic, uint32_t max_bin_count,
                std::unique_ptr<HistogramScorer> scorer);

  // Consumes the next histograms of `reader`, which are those of work.counted_leaves.
  void add_counted_leaves(uint32_t column_index, const SiblingSet& siblings, const SiblingWork& work,
                          HistogramReader& reader);
  void add_cached_node(uint32_t column_index, uint32_t node_index, const HistogramCache::Source& source);
  // Caches `content` with the histograms.
  void add_result(const ResultKey& key, ByteView content);

  // Inserts the histograms in the cache, and returns the scorer's entries.
  ResultEntries finish_tile();

 private:
  struct Leaf {
    ByteView encoded;  // In a partial, a parent or `buffer`. Empty if the leaf is not derived yet.
    Bytes buffer;
  };

  // Returns batch_, after inserting and emptying it if it is full.
  ResultBatch& get_open_batch();
  // workspace_ holds the leaf.
  void score_leaf(uint32_t column_index, const SiblingWork& work, uint32_t leaf_index);
  void sum_leaves(Range indices);

  const HistogramCache& cache_;
  Buffer memory_;
  std::unique_ptr<HistogramWorkspace> workspace_;
  std::unique_ptr<HistogramScorer> scorer_;
  std::vector<Leaf> leaves_;  // Of the current sibling set.
  ResultBatch& batch_;        // The thread's, whose memory is reused.
};

}  // namespace exactsplit
