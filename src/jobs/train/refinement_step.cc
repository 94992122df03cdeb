#include "jobs/train/refinement_step.h"

#include "encoding/histogram_encoding.h"
#include "jobs/train/histogram_step.h"
#include "jobs/train/tile_search.h"
#include "model/job.h"

namespace exactsplit {
namespace {

// Each tile has one feature. Its node sets are indices in the concatenated node lists of `plan`.
HistogramStepPlan plan_refinement_tiles(const LevelInput& input, const RefinementPlan& plan) {
  // One feature often wins in most nodes, so its nodes are spread over several threads and owners.
  constexpr size_t kTargetTileCount = 32;
  size_t pair_count = 0;
  for (const auto& [feature_index, nodes] : plan) pair_count += nodes.size();
  const size_t max_node_count = 1 + pair_count / kTargetTileCount;

  HistogramStepPlan result{.columns = list_uncoarsened_columns(input.features)};
  size_t first_pair = 0;
  for (const auto& [feature_index, nodes] : plan) {
    const std::vector<NodeSetSize> sizes = list_node_sizes(nodes);
    for (size_t begin = 0; begin < sizes.size(); begin += max_node_count) {
      const auto batch = std::span(sizes).subspan(begin, std::min(max_node_count, sizes.size() - begin));
      for (const HistogramTile& tile :
           plan_tiles(create_tile_plan_input(input.context), {&result.columns[feature_index], 1}, batch)) {
        result.tiles.push_back({{feature_index, feature_index + 1},
                                {first_pair + tile.node_sets.begin, first_pair + tile.node_sets.end},
                                {static_cast<uint32_t>(result.tiles.size()), tile.layout.partial_bytes}});
      }
      first_pair += batch.size();
    }
  }
  return result;
}

class RefinementStep final : public HistogramStep {
 public:
  RefinementStep(const LevelInput& input, const RefinementPlan& plan, ProgressRange progress)
      : HistogramStep(input.context, input.get_phase(), progress, plan_refinement_tiles(input, plan)), input_(input) {
    for (const auto& [feature_index, nodes] : plan) nodes_.insert(nodes_.end(), nodes.begin(), nodes.end());
  }

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    std::vector<uint32_t> node_ids(get_nodes(task).size());
    std::ranges::transform(get_nodes(task), node_ids.begin(), &PolicyNode::id);
    return input_.counter.count_nodes_separately(shard, *get_columns(task).front().column, node_ids);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    HistogramReader reader(partials);
    Buffer dense_counts = allocate_histogram(task);
    TileSearch search(input_);
    for (const PolicyNode* node : get_nodes(task)) {
      const auto search_node = [&]<typename Count>(std::span<Count> counts) {
        const HistogramView<Count> histogram{get_shape(get_columns(task).front()), counts.data()};
        decode_histograms(reader.read_histograms(), histogram);
        search.add_histogram(get_tile(task).columns.begin, nullptr, *node, histogram);
      };
      if (count_rows(node->counts) <= UINT32_MAX) {
        search_node(dense_counts.get_span<uint32_t>());
      } else {
        search_node(dense_counts.get_span<uint64_t>());
      }
    }
    TileResult result;
    search.add_entries(result.entries);
    return result;
  }

  void merge_entry(uint64_t key, ByteView entry, Bytes& merged) const override {
    merge_search_entry(input_.context.job->settings, key, entry, merged);
  }

 private:
  [[nodiscard]] std::span<const PolicyNode* const> get_nodes(const TileTask& task) const {
    const Range indices = get_tile(task).node_sets;
    return std::span(nodes_).subspan(indices.begin, indices.size());
  }

  LevelInput input_;
  std::vector<const PolicyNode*> nodes_;
};

}  // namespace

std::unique_ptr<Step> create_refinement_step(const LevelInput& input, const RefinementPlan& plan,
                                             ProgressRange progress) {
  return std::make_unique<RefinementStep>(input, plan, progress);
}

}  // namespace exactsplit
