#include "jobs/train/tile_finalizer.h"

#include <algorithm>

namespace exactsplit {
namespace {

ResultBatch& get_empty_batch() {
  thread_local ResultBatch batch;
  batch.content.clear();
  batch.ends.clear();
  return batch;
}

// Bounds the scratch memory of a tile with many nodes.
constexpr size_t kMaxBatchBytes = size_t{1} << 20;

}  // namespace

std::span<const ByteView> HistogramReader::read_histograms() {
  std::ranges::transform(readers_, histograms_.begin(), &ByteReader::read_string);
  return histograms_;
}

bool HistogramReader::is_at_end() const { return std::ranges::all_of(readers_, &ByteReader::is_at_end); }

TileFinalizer::TileFinalizer(const HistogramCache& cache, const Statistic& statistic, uint32_t max_bin_count,
                             std::unique_ptr<HistogramScorer> scorer)
    : cache_(cache),
      memory_(cache.get_input().source.get_context().cache->allocate_scratch_buffer(
          statistic.get_decoded_size(max_bin_count))),
      workspace_(statistic.create_workspace(memory_.get_span<std::byte>())),
      scorer_(std::move(scorer)),
      batch_(get_empty_batch()) {}

void TileFinalizer::add_counted_leaves(uint32_t column_index, const SiblingSet& siblings, const SiblingWork& work,
                                       HistogramReader& reader) {
  if (work.counted_leaves.empty()) return;
  uint64_t row_count = 0;
  for (const uint32_t index : siblings.leaves) row_count += cache_.get_input().tree[index].row_count;
  cache_.reset_workspace(column_index, row_count, *workspace_);
  leaves_.resize(std::max(leaves_.size(), siblings.leaves.size()));
  const auto is_inner_node = [](const ScoredNode& node) { return node.leaves.size() > 1; };
  const bool has_sums = siblings.leaves.size() > 2 || std::ranges::any_of(work.scored_nodes, is_inner_node);

  for (const uint32_t index : work.counted_leaves) {
    const uint32_t node_index = siblings.leaves[index];
    const std::span<const ByteView> summands = reader.read_histograms();
    if (has_sums || cache_.needs_all_bins(node_index)) {
      workspace_->decode_sum(summands);
      if (has_sums) leaves_[index].encoded = workspace_->serialize_summand(leaves_[index].buffer);
      if (cache_.should_keep(node_index)) cache_.add_decoded(column_index, node_index, *workspace_, get_open_batch());
    } else {
      workspace_->decode_compact_sum(summands);
      if (cache_.should_keep(node_index)) cache_.add_summands(column_index, node_index, summands, get_open_batch());
    }
    score_leaf(column_index, work, index);
  }

  for (const auto& [index, parent] : work.derived_leaves) {
    const uint32_t node_index = siblings.leaves[index];
    Leaf& leaf = leaves_[index];
    leaf.encoded = {};
    if (has_sums) sum_leaves(parent.leaves);
    workspace_->subtract_from_parent(cache_.get_parent(column_index, parent.node_index));
    if (has_sums) leaf.encoded = workspace_->serialize_summand(leaf.buffer);
    // A lookup repeats the subtraction of one sibling, which costs less than an encoding for every first search.
    const bool is_implied = !has_sums && cache_.should_keep(siblings.leaves[work.counted_leaves.front()]);
    if (cache_.is_future_parent(node_index) || (cache_.should_keep(node_index) && !is_implied))
      cache_.add_decoded(column_index, node_index, *workspace_, get_open_batch());
    score_leaf(column_index, work, index);
  }

  for (const ScoredNode& node : work.scored_nodes) {
    if (!is_inner_node(node)) continue;
    sum_leaves(node.leaves);
    if (cache_.should_keep(node.node_index))
      cache_.add_decoded(column_index, node.node_index, *workspace_, get_open_batch());
    scorer_->add_histogram(column_index, node.node_index, workspace_->get_decoded());
  }
}

void TileFinalizer::add_cached_node(uint32_t column_index, uint32_t node_index, const HistogramCache::Source& source) {
  cache_.decode_histogram(column_index, node_index, source, *workspace_);
  if (source.parent && cache_.is_future_parent(node_index))
    cache_.add_decoded(column_index, node_index, *workspace_, get_open_batch());
  scorer_->add_histogram(column_index, node_index, workspace_->get_decoded());
}

void TileFinalizer::add_result(const ResultKey& key, ByteView content) {
  batch_.content += content;
  batch_.end_result(key);
}

ResultEntries TileFinalizer::finish_tile() {
  cache_.get_results().insert_batch(batch_);
  return scorer_->build_entries();
}

ResultBatch& TileFinalizer::get_open_batch() {
  if (batch_.content.size() < kMaxBatchBytes) return batch_;
  cache_.get_results().insert_batch(batch_);
  return get_empty_batch();
}

void TileFinalizer::score_leaf(uint32_t column_index, const SiblingWork& work, uint32_t leaf_index) {
  const auto node = std::ranges::find(work.scored_nodes, Range{leaf_index, leaf_index + 1}, &ScoredNode::leaves);
  if (node != work.scored_nodes.end())
    scorer_->add_histogram(column_index, node->node_index, workspace_->get_decoded());
}

void TileFinalizer::sum_leaves(Range indices) {
  std::vector<ByteView> summands;
  for (const Leaf& leaf : std::span(leaves_).subspan(indices.begin, indices.size())) {
    if (!leaf.encoded.empty()) summands.push_back(leaf.encoded);
  }
  workspace_->decode_sum(summands);
}

}  // namespace exactsplit
