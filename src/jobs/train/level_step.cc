#include "jobs/train/level_step.h"

#include "counting/counting.h"
#include "encoding/histogram_encoding.h"
#include "encoding/segment_encoding.h"
#include "jobs/train/histogram_step.h"
#include "jobs/train/tile_search.h"
#include "model/job.h"
#include "scoring/confounding.h"

namespace exactsplit {
namespace {

// Decodes, subtracts and scores the histograms of one tile, one at a time in the same memory, so that each stays in the
// CPU's cache. Not thread-safe.
class TileFinalizer {
 public:
  TileFinalizer(const LevelStepInput& input, bool has_parents, std::span<const ByteView> partials, Buffer dense_counts)
      : input_(input),
        has_parents_(has_parents),
        reader_(partials),
        dense_counts_(std::move(dense_counts)),
        search_(input.level) {
    get_retained_bytes().clear();
  }

  // Consumes the next histograms of the partials, which are those of `siblings`.
  template <typename Count>
  void search_siblings(uint32_t feature_index, HistogramShape shape, const SiblingSet& siblings) {
    const HistogramView<Count> histogram{shape, dense_counts_.get_span<Count>().data()};
    if (siblings.is_first_counted(has_parents_)) search_counted_node(feature_index, siblings.first, histogram);
    if (!siblings.second) return;
    if (!siblings.is_second_derived(has_parents_))
      return search_counted_node(feature_index, *siblings.second, histogram);
    const ByteView parent = input_.parents->get_histogram({feature_index, siblings.first.node->id / 2});
    subtract_histogram(parent, histogram, histogram);
    search_node(feature_index, *siblings.second, histogram, {});
  }

  TileResult build_result() {
    search_.add_entries(entries_);
    return {std::move(entries_),
            input_.retained != nullptr && input_.retained->try_insert(retained_keys_, get_retained_bytes())};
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

  // Overwrites `histogram`.
  template <typename Count>
  static void retain_coarse_histogram(const CoarseBinMap& map, HistogramView<Count> histogram) {
    const HistogramShape shape{histogram.shape.class_count, map.get_coarse_bin_count()};
    std::vector<Count> counts(shape.get_cell_count());
    const HistogramView<Count> coarse_histogram{shape, counts.data()};
    for (uint32_t index = 0; index < shape.class_count; ++index) {
      map.sum_counts(histogram.get_class_counts(index), coarse_histogram.get_class_counts(index));
    }
    encode_histogram(coarse_histogram, get_retained_bytes());
  }

  // `summands` are the encoded histograms whose sum is `histogram`, or none if it was derived.
  template <typename Count>
  void search_node(uint32_t feature_index, const LevelNode& level_node, HistogramView<Count> histogram,
                   std::span<const ByteView> summands) {
    const PolicyNode& node = *level_node.node;
    search_.add_histogram(feature_index, input_.screening.get_coarse_maps()[feature_index], node, histogram);
    if (node.id == kRootNodeId && needs_confounding_check(input_.level.context.job->settings)) {
      const ManifestColumn& column = *input_.level.features[feature_index];
      add_confounding_entry(column.name, group_bins(column.kind, histogram), entries_);
    }
    std::optional<CoarseBinMap> child_map;
    if (node.id == kRootNodeId && input_.screening.can_screen_feature(feature_index)) {
      const std::vector<uint16_t> bins = find_frequent_bins<Count>(histogram, level_node.row_count);
      const LevelKey key{LevelEntryKind::kFrequentBins, feature_index};
      if (!bins.empty()) entries_[key.encode_key()] = encode_frequent_bins(bins);
      child_map = input_.screening.create_coarse_map(feature_index, bins);
    }
    if (!level_node.is_retained) return;
    retained_keys_.push_back({feature_index, node.id});
    if (child_map) {
      retain_coarse_histogram(*child_map, histogram);
    } else if (summands.size() == 1) {
      append_varint(summands.front().size(), get_retained_bytes());
      get_retained_bytes().append(summands.front());
    } else {
      encode_histogram(histogram, get_retained_bytes());
    }
  }

  const LevelStepInput& input_;
  bool has_parents_;
  HistogramReader reader_;
  Buffer dense_counts_;
  TileSearch search_;
  ResultEntries entries_;
  std::vector<ParentHistograms::Key> retained_keys_;
};

HistogramStepPlan plan_level(const LevelStepInput& input) {
  std::vector<CountedColumn> columns(input.level.features.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    columns[index] = {input.level.features[index], input.screening.get_coarse_maps()[index]};
  }
  std::vector<NodeSetSize> sizes(input.sibling_sets.size());
  std::ranges::transform(input.sibling_sets, sizes.begin(), &SiblingSet::get_size);
  return {columns, plan_tiles(create_tile_plan_input(input.level.context), columns, sizes), input.parent_step_distance};
}

class LevelStep final : public HistogramStep {
 public:
  LevelStep(LevelStepInput input, ProgressRange progress)
      : HistogramStep(input.level.context, input.level.get_phase(), progress, plan_level(input)),
        input_(std::move(input)) {}

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    if (input_.level.depth == 0 && input_.fingerprints.is_incremental()) return count_root(task, shard);
    const bool has_parents = can_use_parents(task);
    std::vector<uint32_t> node_ids;
    for (const SiblingSet& siblings : get_sibling_sets(task)) {
      if (siblings.is_first_counted(has_parents)) node_ids.push_back(siblings.first.node->id);
      if (siblings.second && !siblings.is_second_derived(has_parents)) node_ids.push_back(siblings.second->node->id);
    }
    return count_nodes(input_.level.counter, task, shard, node_ids);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    TileFinalizer finalizer(input_, can_use_parents(task), partials, allocate_histogram(task));
    uint32_t feature_index = get_tile(task).columns.begin;
    for (const CountedColumn& column : get_columns(task)) {
      for (const SiblingSet& siblings : get_sibling_sets(task)) {
        if (siblings.get_size().row_count <= UINT32_MAX) {
          finalizer.search_siblings<uint32_t>(feature_index, get_shape(column), siblings);
        } else {
          finalizer.search_siblings<uint64_t>(feature_index, get_shape(column), siblings);
        }
      }
      ++feature_index;
    }
    return finalizer.build_result();
  }

  void merge_entry(uint64_t key, ByteView entry, Bytes& merged) const override {
    merge_search_entry(input_.level.context.job->settings, key, entry, merged);
  }

 private:
  [[nodiscard]] bool can_use_parents(const TileTask& task) const {
    return task.owner_has_state && !input_.screening.has_changed_map(get_tile(task).columns);
  }

  [[nodiscard]] std::span<const SiblingSet> get_sibling_sets(const TileTask& task) const {
    const Range indices = get_tile(task).node_sets;
    return std::span(input_.sibling_sets).subspan(indices.begin, indices.size());
  }

  [[nodiscard]] Bytes count_root(const TileTask& task, RowRange rows) const {
    const Range indices = get_tile(task).columns;
    Bytes output;
    input_.fingerprints.add_columns(
        rows, input_.level.features.subspan(indices.begin, indices.size()),
        [&](const OrderedShard& shard, const BinColumnView& bins) { count_column(bins, shard.root_lists, output); });
    return output;
  }

  LevelStepInput input_;
};

}  // namespace

std::unique_ptr<Step> create_level_step(LevelStepInput input, ProgressRange progress) {
  return std::make_unique<LevelStep>(std::move(input), progress);
}

}  // namespace exactsplit
