#include "jobs/train/column_step.h"

#include <variant>

#include "jobs/train/histogram_step.h"

namespace exactsplit {
namespace {

std::vector<NodeSetSize> list_node_sizes(const ColumnStepInput& input) {
  std::vector<NodeSetSize> sizes;
  sizes.reserve(input.node_indices.size());
  for (const uint32_t index : input.node_indices) sizes.push_back({1, (*input.tree)[index].row_count});
  return sizes;
}

class ColumnStep final : public HistogramStep {
 public:
  ColumnStep(ColumnStepInput input, std::string phase, double progress)
      : HistogramStep({.source = input.source,
                       .tree = input.tree,
                       .columns = input.columns,
                       .node_sets = list_node_sizes(input),
                       .phase = std::move(phase),
                       .progress = {progress, progress},
                       .has_fixed_owners = false}),
        input_(std::move(input)) {}

  TileResult finalize_histograms(const TileTask& task, std::span<const ByteView> partials,
                                 HistogramWorkspace& workspace) override {
    HistogramReader reader(partials);
    TileResult result;
    for (const ManifestColumn* column : get_columns(task)) {
      workspace.reset_shape(column->get_bin_count(), /*max_row_count=*/UINT64_MAX);
      for (const uint32_t node_index : list_counted_nodes(task)) {
        workspace.decode_sum(reader.read_histograms());
        const DecodedHistogram decoded = workspace.get_decoded();
        input_.evaluate_histogram(*column, node_index, std::get<HistogramView<uint64_t>>(decoded.cells), decoded.sums,
                                  result.entries);
      }
    }
    return result;
  }

 private:
  [[nodiscard]] std::vector<uint32_t> list_counted_nodes(const TileTask& task) const override {
    const Range indices = get_tile(task).node_sets;
    return {input_.node_indices.begin() + indices.begin, input_.node_indices.begin() + indices.end};
  }

  ColumnStepInput input_;
};

}  // namespace

std::unique_ptr<Step> create_column_step(ColumnStepInput input, std::string phase, double progress) {
  return input.columns.empty() ? nullptr : std::make_unique<ColumnStep>(std::move(input), std::move(phase), progress);
}

}  // namespace exactsplit
