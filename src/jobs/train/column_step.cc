#include "jobs/train/column_step.h"

#include <variant>

#include "jobs/train/histogram_step.h"

namespace exactsplit {
namespace {

std::vector<SiblingSet> list_single_nodes(const ColumnStepInput& input) {
  std::vector<SiblingSet> sets;
  sets.reserve(input.node_indices.size());
  for (const uint32_t index : input.node_indices) sets.push_back({{index}, {{index, {0, 1}}}});
  return sets;
}

class ColumnScorer final : public HistogramScorer {
 public:
  explicit ColumnScorer(const ColumnStepInput& input) : input_(input) {}

  void add_histogram(uint32_t column_index, uint32_t node_index, const DecodedHistogram& histogram) override {
    input_.evaluate_histogram(*input_.columns[column_index], node_index,
                              std::get<HistogramView<uint64_t>>(histogram.cells), histogram.sums, entries_);
  }

  ResultEntries build_entries() override { return std::move(entries_); }

 private:
  const ColumnStepInput& input_;
  ResultEntries entries_;
};

class ColumnStep final : public HistogramStep {
 public:
  ColumnStep(ColumnStepInput input, std::string phase, double progress)
      : HistogramStep({.source = input.source,
                       .tree = input.tree,
                       .columns = input.columns,
                       .sibling_sets = list_single_nodes(input),
                       .phase = std::move(phase),
                       .progress = {progress, progress},
                       .has_fixed_owners = false,
                       .needs_wide_counts = true}),
        input_(std::move(input)) {}

 private:
  std::unique_ptr<HistogramScorer> create_scorer() override { return std::make_unique<ColumnScorer>(input_); }

  ColumnStepInput input_;
};

}  // namespace

std::unique_ptr<Step> create_column_step(ColumnStepInput input, std::string phase, double progress) {
  return input.columns.empty() ? nullptr : std::make_unique<ColumnStep>(std::move(input), std::move(phase), progress);
}

}  // namespace exactsplit
