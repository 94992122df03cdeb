#include "steps/train/level_step.h"

#include "histogram/counting.h"
#include "histogram/histogram_encoding.h"
#include "histogram/segment_encoding.h"
#include "model/job.h"
#include "search/split_searcher.h"
#include "steps/counting/histogram_step.h"

namespace exactsplit {
namespace {

bool is_second_derived(const SiblingSet& siblings, const TileTask& task) {
  return siblings.second && siblings.is_parent_retained && task.owner_has_state;
}

bool is_first_counted(const SiblingSet& siblings, const TileTask& task) {
  return siblings.first.is_searched || is_second_derived(siblings, task);
}

NodeSetSize get_set_size(const SiblingSet& siblings) {
  if (!siblings.second) return {1, siblings.first.row_count};
  return {2, siblings.first.row_count + siblings.second->row_count};
}

std::vector<NodeSetSize> list_set_sizes(std::span<const SiblingSet> sibling_sets) {
  std::vector<NodeSetSize> sizes(sibling_sets.size());
  std::ranges::transform(sibling_sets, sizes.begin(), get_set_size);
  return sizes;
}

// Decodes, subtracts and scores the histograms of one tile, one at a time in the same memory, so that each stays in the
// CPU's cache. Not thread-safe.
class TileSearch {
 public:
  TileSearch(const LevelInput& input, const TileTask& task, std::span<const ByteView> partials, Buffer dense_counts)
      : input_(input), task_(task), reader_(partials), dense_counts_(std::move(dense_counts)) {
    get_retained_bytes().clear();
  }

  // Consumes the next histograms of the partials, which are those of `siblings`.
  template <typename Count>
  void search_siblings(uint32_t feature_index, HistogramShape shape, const SiblingSet& siblings) {
    const HistogramView<Count> histogram{shape, dense_counts_.get_span<Count>().data()};
    if (is_first_counted(siblings, task_)) search_counted_node(feature_index, siblings.first, histogram);
    if (is_second_derived(siblings, task_)) {
      const ByteView parent = input_.parents->get_histogram({feature_index, siblings.first.node->id / 2});
      subtract_histogram(parent, histogram, histogram);
      search_node(feature_index, *siblings.second, histogram, {});
    } else if (siblings.second) {
      search_counted_node(feature_index, *siblings.second, histogram);
    }
  }

  TileResult build_result() {
    TileResult result{.retained_state = input_.retained != nullptr &&
                                        input_.retained->try_insert(retained_keys_, get_retained_bytes())};
    for (auto& [node_id, searcher] : searchers_) {
      if (const std::optional<Split> winner = searcher.find_winner()) result.entries[node_id] = encode_split(*winner);
    }
    return result;
  }

 private:
  static Bytes& get_retained_bytes() {
    thread_local Bytes bytes;
    return bytes;
  }

  template <typename Count>
  void search_counted_node(uint32_t feature_index, const LevelNode& node, HistogramView<Count> histogram) {
    const std::span<const ByteView> summands = reader_.read_histograms();
    decode_histograms(summands, histogram);
    if (node.is_searched) search_node(feature_index, node, histogram, summands);
  }

  // `summands` are the encoded histograms whose sum is `histogram`, or none if it was derived.
  template <typename Count>
  void search_node(uint32_t feature_index, const LevelNode& level_node, HistogramView<Count> histogram,
                   std::span<const ByteView> summands) {
    const PolicyNode& node = *level_node.node;
    SplitSearcher& searcher = searchers_.try_emplace(node.id, input_.context.job->settings, node.counts).first->second;
    searcher.add_feature(feature_index, input_.features[feature_index]->kind, histogram);
    if (!level_node.is_retained) return;
    retained_keys_.push_back({feature_index, node.id});
    if (summands.size() == 1) {
      append_varint(summands.front().size(), get_retained_bytes());
      get_retained_bytes().append(summands.front());
    } else {
      encode_histogram(histogram, get_retained_bytes());
    }
  }

  const LevelInput& input_;
  TileTask task_;
  HistogramReader reader_;
  Buffer dense_counts_;
  std::map<uint32_t, SplitSearcher> searchers_;  // By node id.
  std::vector<ParentHistograms::Key> retained_keys_;
};

class LevelStep final : public HistogramStep {
 public:
  LevelStep(LevelInput input, ProgressRange progress)
      : HistogramStep(input.context, fmt::format("level {}", input.depth), progress, input.features,
                      list_set_sizes(input.sibling_sets)),
        input_(std::move(input)) {}

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    if (input_.depth == 0 && input_.fingerprints.is_incremental()) return count_root(task, shard);
    std::vector<uint32_t> node_ids;
    for (const SiblingSet& siblings : get_sibling_sets(task)) {
      if (is_first_counted(siblings, task)) node_ids.push_back(siblings.first.node->id);
      if (siblings.second && !is_second_derived(siblings, task)) node_ids.push_back(siblings.second->node->id);
    }
    return count_nodes(input_.counter, task, shard, node_ids);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    TileSearch search(input_, task, partials, allocate_histogram(task));
    const Range features = get_tile(task).columns;
    for (uint32_t index = features.begin; index < features.end; ++index) {
      const HistogramShape shape = get_shape(*input_.features[index]);
      for (const SiblingSet& siblings : get_sibling_sets(task)) {
        if (get_set_size(siblings).row_count <= UINT32_MAX) {
          search.search_siblings<uint32_t>(index, shape, siblings);
        } else {
          search.search_siblings<uint64_t>(index, shape, siblings);
        }
      }
    }
    return search.build_result();
  }

  [[nodiscard]] bool is_better_entry(ByteView candidate, ByteView incumbent) const override {
    return is_better_split(input_.context.job->settings, candidate, incumbent);
  }

 private:
  [[nodiscard]] std::span<const SiblingSet> get_sibling_sets(const TileTask& task) const {
    const Range indices = get_tile(task).node_sets;
    return std::span(input_.sibling_sets).subspan(indices.begin, indices.size());
  }

  [[nodiscard]] Bytes count_root(const TileTask& task, RowRange rows) const {
    Bytes output;
    input_.fingerprints.add_columns(rows, get_columns(task), [&](const OrderedShard& shard, const BinColumnView& bins) {
      count_column(bins, shard.root_lists, output);
    });
    return output;
  }

  LevelInput input_;
};

}  // namespace

std::unique_ptr<Step> create_level_step(LevelInput input, ProgressRange progress) {
  return std::make_unique<LevelStep>(std::move(input), progress);
}

}  // namespace exactsplit
