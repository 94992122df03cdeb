#include "jobs/train/confounding_step.h"

#include <array>

#include "encoding/histogram_encoding.h"
#include "jobs/train/histogram_step.h"
#include "jobs/train/tile_search.h"
#include "scoring/confounding.h"

namespace exactsplit {
namespace {

class ConfoundingStep final : public HistogramStep {
 public:
  ConfoundingStep(const JobContext& context, const NodeCounter& counter, ProgressRange progress, HistogramStepPlan plan)
      : HistogramStep(context, "confounding", progress, std::move(plan)), counter_(counter) {}

  Bytes compute_partial(const TileTask& task, RowRange shard) override {
    return count_nodes(counter_, task, shard, std::array{kRootNodeId});
  }

  TileResult finalize_tile(const TileTask& task, std::span<const ByteView> partials) override {
    HistogramReader reader(partials);
    Buffer dense_counts = allocate_histogram(task);
    TileResult result;
    for (const CountedColumn& column : get_columns(task)) {
      const HistogramView<uint64_t> histogram{get_shape(column), dense_counts.get_span<uint64_t>().data()};
      decode_histograms(reader.read_histograms(), histogram);
      add_confounding_entry(column.column->name, group_bins(column.column->kind, histogram), result.entries);
    }
    return result;
  }

  void merge_entry(uint64_t /*key*/, ByteView entry, Bytes& merged) const override {
    merge_confounding_entry(entry, merged);
  }

 private:
  const NodeCounter& counter_;
};

}  // namespace

std::unique_ptr<Step> create_confounding_step(const JobContext& context, const NodeCounter& counter, ColumnSpan columns,
                                              uint64_t row_count, ProgressRange progress) {
  if (columns.empty()) return nullptr;
  HistogramStepPlan plan{.columns = list_uncoarsened_columns(columns)};
  plan.tiles = plan_tiles(create_tile_plan_input(context), plan.columns, std::array{NodeSetSize{1, row_count}});
  return std::make_unique<ConfoundingStep>(context, counter, progress, std::move(plan));
}

}  // namespace exactsplit
