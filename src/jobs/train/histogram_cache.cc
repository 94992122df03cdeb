#include "jobs/train/histogram_cache.h"

#include <algorithm>

#include "input/dataset.h"
#include "jobs/reuse/node_digests.h"
#include "model/job.h"

namespace exactsplit {
namespace {

// Keeping and subtracting cost time for each cell, and save time for each row. With more cells for each row than this,
// counting both children is as fast and needs no memory (journal/sibling-subtraction.md).
constexpr uint64_t kMaxParentCellsPerRow = 4;
// Deeper nodes are too many to keep, unless they have the rows of a parent.
constexpr uint32_t kMaxSmallNodeDepth = 10;
// The parents of one step cannot be evicted, so they may take only this fraction of the cache.
constexpr uint64_t kPinnedCacheDivisor = 4;

// The first byte of a cached histogram. Length-prefixed summands follow, or one result of serialize_parent.
constexpr char kSummandsTag = 's';
constexpr char kParentTag = 'p';

ByteView get_parent_encoding(const CachedResult& result) { return ByteReader(result.content.substr(1)).read_string(); }

// Returns the empty string unless `source` has a sample.
std::string describe_sample(const BinSource& source) {
  const RowRange all_rows{0, source.get_context().dataset->get_row_count()};
  RangeSet rows;
  for (const RowRange range : source.list_input_ranges(all_rows)) rows.insert(range);
  return rows == RangeSet(all_rows) ? "" : rows.to_string();
}

}  // namespace

uint64_t compute_min_parent_rows(const Settings& settings, ColumnSpan columns) {
  uint64_t bin_count = 0;
  for (const ManifestColumn* column : columns) bin_count += column->get_bin_count();
  return bin_count * settings.get_class_count() / std::max<size_t>(1, columns.size()) / kMaxParentCellsPerRow;
}

HistogramCache::HistogramCache(const HistogramCacheInput& input)
    : input_(input),
      results_(input.source.get_context()),
      min_parent_rows_(compute_min_parent_rows(input.source.get_context().job->settings, input.columns)),
      node_digests_(input.tree.size()),
      parents_(input.columns.size()) {
  for (const ManifestColumn* column : input.columns) column_digests_.push_back(results_.compute_column_digest(*column));
  NodeDigests digests(results_, input.tree);
  const std::string sample = describe_sample(input.source);
  const auto add_digest = [&](uint32_t index) {
    const TreeNode& node = input.tree[index];
    if (node_digests_[index] || (node.row_count < min_parent_rows_ && node.get_depth() > kMaxSmallNodeDepth)) return;
    const ResultDigest digest = digests.compute_digest(index);
    node_digests_[index] =
        sample.empty() ? digest : compute_result_digest(Bytes(digest.data(), digest.size()) + sample);
  };
  for (const SiblingSet& siblings : input.sibling_sets) {
    std::vector<uint32_t> indices = siblings.leaves;
    for (const ScoredNode& node : siblings.scored_nodes) indices.push_back(node.node_index);
    for (const uint32_t index : indices) {
      add_digest(index);
      needs_lookup_ |= results_.is_shared() && node_digests_[index];
      if (input.tree[index].id == kRootNodeId) continue;
      const uint32_t parent_index = input.tree[index].parent_index;
      for (const uint32_t side : {0, 1}) add_digest(input.tree[parent_index].left_index + side);
      add_digest(parent_index);
    }
    for (const ScoredNode& parent : siblings.parents)
      needs_lookup_ |= input.tree[parent.node_index].row_count >= min_parent_rows_;
  }
}

HistogramCache::~HistogramCache() {
  if (results_.is_shared()) return;
  std::optional<uint64_t> erased_number;
  for (const ColumnParents& column : parents_) {
    for (const auto& [node_index, parent] : column.results) {
      if (std::exchange(erased_number, parent.batch_number) != parent.batch_number)
        results_.erase_batch(parent.batch_number);
    }
  }
}

ClaimedHistograms HistogramCache::list_histograms() const {
  ClaimedHistograms histograms{.columns = {column_digests_.begin(), column_digests_.end()}};
  const auto add_node = [&](uint32_t index) {
    if (const std::optional<ResultDigest>& digest = node_digests_[index]) histograms.nodes.insert(*digest);
  };
  for (const SiblingSet& siblings : input_.sibling_sets) {
    std::ranges::for_each(siblings.leaves, add_node);
    std::ranges::for_each(siblings.scored_nodes, add_node, &ScoredNode::node_index);
  }
  return histograms;
}

bool HistogramCache::should_keep(uint32_t node_index) const {
  return results_.is_shared() ? node_digests_[node_index].has_value() : is_future_parent(node_index);
}

bool HistogramCache::is_future_parent(uint32_t node_index) const {
  const TreeNode& node = input_.tree[node_index];
  return !node.split && node.get_depth() < input_.max_searched_depth && node.row_count >= min_parent_rows_;
}

bool HistogramCache::needs_all_bins(uint32_t node_index) const {
  const TreeNode& node = input_.tree[node_index];
  return input_.needs_wide_counts || node.id == kRootNodeId ||
         (should_keep(node_index) && node.row_count >= min_parent_rows_);
}

void HistogramCache::reset_workspace(size_t column_index, uint64_t row_count, HistogramWorkspace& workspace) const {
  workspace.reset_shape(input_.columns[column_index]->get_bin_count(),
                        input_.needs_wide_counts ? UINT64_MAX : row_count);
}

void HistogramCache::add_decoded(size_t column_index, uint32_t node_index, HistogramWorkspace& workspace,
                                 ResultBatch& batch) const {
  batch.content += kParentTag;
  workspace.serialize_parent(batch.content);
  batch.end_result({column_digests_[column_index], node_digests_[node_index].value()});
}

void HistogramCache::add_summands(size_t column_index, uint32_t node_index, std::span<const ByteView> summands,
                                  ResultBatch& batch) const {
  ByteWriter writer;
  writer.write_fixed(kSummandsTag);
  for (const ByteView summand : summands) writer.write_string(summand);
  batch.content += writer.take_bytes();
  batch.end_result({column_digests_[column_index], node_digests_[node_index].value()});
}

std::optional<CachedResult> HistogramCache::find_node(size_t column_index, uint32_t node_index,
                                                      ResultOrigin origin) const {
  const std::optional<ResultDigest>& digest = node_digests_[node_index];
  return digest ? results_.find_result({column_digests_[column_index], *digest}, origin) : std::nullopt;
}

std::optional<CachedResult> HistogramCache::find_parent(size_t column_index, uint32_t node_index) const {
  std::optional<CachedResult> parent = find_node(column_index, node_index, ResultOrigin::kAnyJob);
  return parent && parent->content.starts_with(kParentTag) ? parent : std::nullopt;
}

// A job's own histograms are those of its guesses. Finding them would only delay the start of its pass.
std::optional<HistogramCache::Source> HistogramCache::find_histogram(size_t column_index, uint32_t node_index) const {
  if (auto histogram = find_node(column_index, node_index, ResultOrigin::kOtherJobs)) return Source{*histogram};
  if (input_.tree[node_index].id == kRootNodeId) return std::nullopt;
  const uint32_t parent_index = input_.tree[node_index].parent_index;
  const uint32_t left_index = input_.tree[parent_index].left_index;
  const std::optional<CachedResult> sibling =
      find_node(column_index, node_index == left_index ? left_index + 1 : left_index, ResultOrigin::kOtherJobs);
  if (!sibling) return std::nullopt;
  const std::optional<CachedResult> parent = find_parent(column_index, parent_index);
  return parent ? std::optional(Source{*sibling, parent}) : std::nullopt;
}

void HistogramCache::decode_histogram(size_t column_index, uint32_t node_index, const Source& source,
                                      HistogramWorkspace& workspace) const {
  const TreeNode& node = input_.tree[node_index];
  reset_workspace(column_index, source.parent ? input_.tree[node.parent_index].row_count : node.row_count, workspace);
  if (source.histogram.content.starts_with(kParentTag)) {
    workspace.decode_sum({});
    workspace.subtract_from_parent(get_parent_encoding(source.histogram));
  } else {
    std::vector<ByteView> summands;
    for (ByteReader reader(source.histogram.content.substr(1)); !reader.is_at_end();)
      summands.push_back(reader.read_string());
    if (needs_all_bins(node_index) && !source.parent) {
      workspace.decode_sum(summands);
    } else {
      workspace.decode_compact_sum(summands);
    }
  }
  if (source.parent) workspace.subtract_from_parent(get_parent_encoding(*source.parent));
}

bool HistogramCache::pin_parent(size_t column_index, uint32_t node_index) {
  if (input_.tree[node_index].row_count < min_parent_rows_) return false;
  std::optional<CachedResult> parent = find_parent(column_index, node_index);
  const uint64_t max_bytes = input_.source.get_context().cluster.cache_bytes / kPinnedCacheDivisor;
  ColumnParents& column = parents_[column_index];
  const std::scoped_lock lock(column.mutex);
  if (column.results.contains(node_index)) return true;
  if (!parent) return false;
  if (pinned_bytes_.fetch_add(parent->content.size()) + parent->content.size() > max_bytes) {
    pinned_bytes_ -= parent->content.size();
    return false;
  }
  column.results.emplace(node_index, *std::move(parent));
  return true;
}

ByteView HistogramCache::get_parent(size_t column_index, uint32_t node_index) const {
  const ColumnParents& column = parents_[column_index];
  const std::scoped_lock lock(column.mutex);
  const auto entry = column.results.find(node_index);
  if (entry == column.results.end()) {
    throw_internal("cannot subtract from the histogram of column {:?}, node_index={}: this worker has not pinned it",
                   input_.columns[column_index]->name, node_index);
  }
  return get_parent_encoding(entry->second);
}

}  // namespace exactsplit
