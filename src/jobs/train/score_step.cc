#include "jobs/train/score_step.h"

#include <algorithm>

#include "encoding/histogram_encoding.h"
#include "jobs/train/histogram_step.h"

namespace exactsplit {
namespace {

HistogramStepPlan plan_scores(const JobContext& context, ColumnSpan scores, std::span<const PolicyNode* const> nodes) {
  const std::vector<CountedColumn> columns = list_uncoarsened_columns(scores);
  return {columns, plan_tiles(create_tile_plan_input(context), columns, list_node_sizes(nodes))};
}

class ScoreStep final : public HistogramStep {
 public:
  ScoreStep(ScoreInput input, Scope scope, ProgressRange progress, ColumnSpan scores,
            std::vector<const PolicyNode*> nodes)
      : HistogramStep(input.context, "cutoffs", progress, plan_scores(input.context, scores, nodes)),
        input_(std::move(input)),
        scope_(scope),
        nodes_(std::move(nodes)) {}

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    std::vector<uint32_t> node_ids(get_nodes(task).size());
    std::ranges::transform(get_nodes(task), node_ids.begin(), &PolicyNode::id);
    return count_nodes(input_.counter, task, shard, node_ids);
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    HistogramReader reader(partials);
    Buffer dense_counts = allocate_histogram(task);
    TileResult result;
    for (const CountedColumn& score : get_columns(task)) {
      const HistogramView<uint64_t> histogram{get_shape(score), dense_counts.get_span<uint64_t>().data()};
      for (const PolicyNode* node : get_nodes(task)) {
        decode_histograms(reader.read_histograms(), histogram);
        evaluate_cutoffs(score.column->name, *node, histogram, result.entries);
      }
    }
    return result;
  }

 private:
  [[nodiscard]] std::span<const PolicyNode* const> get_nodes(const TileTask& task) const {
    const Range indices = get_tile(task).node_sets;
    return std::span(nodes_).subspan(indices.begin, indices.size());
  }

  void evaluate_cutoffs(const std::string& score, const PolicyNode& node, HistogramView<const uint64_t> histogram,
                        ResultEntries& entries) const {
    for (uint32_t index = 0; index < input_.cutoffs.size(); ++index) {
      const CutoffSettings& cutoff = input_.cutoffs[index];
      if (cutoff.scope != scope_ || cutoff.score != score) continue;
      entries[ScoreKey{index, node.id}.encode_key()] = input_.evaluate(cutoff, node, histogram);
    }
  }

  ScoreInput input_;
  Scope scope_;
  std::vector<const PolicyNode*> nodes_;
};

}  // namespace

std::unique_ptr<Step> create_score_step(ScoreInput input, Scope scope, ProgressRange progress) {
  std::vector<const ManifestColumn*> scores;
  for (const CutoffSettings& cutoff : input.cutoffs) {
    const ManifestColumn* score = input.manifest.find_column(cutoff.score);
    if (cutoff.scope == scope && std::ranges::find(scores, score) == scores.end()) scores.push_back(score);
  }
  if (scores.empty()) return nullptr;
  std::vector<const PolicyNode*> nodes;
  for (const PolicyNode& node : input.nodes) {
    if (scope == Scope::kGlobal ? node.id == kRootNodeId : !node.split) nodes.push_back(&node);
  }
  return std::make_unique<ScoreStep>(std::move(input), scope, progress, scores, std::move(nodes));
}

}  // namespace exactsplit
