#include "jobs/train/histogram_step.h"

#include <algorithm>

#include "encoding/histogram_encoding.h"
#include "input/dataset.h"
#include "model/job.h"

namespace exactsplit {
namespace {

size_t count_histograms(ByteView partial) {
  size_t histogram_count = 0;
  for (ByteReader reader(partial); !reader.is_at_end(); reader.read_string()) ++histogram_count;
  return histogram_count;
}

}  // namespace

std::span<const ByteView> HistogramReader::read_histograms() {
  std::ranges::transform(readers_, histograms_.begin(), &ByteReader::read_string);
  return histograms_;
}

bool HistogramReader::is_at_end() const { return std::ranges::all_of(readers_, &ByteReader::is_at_end); }

HistogramStep::HistogramStep(const JobContext& context, std::string phase, ProgressRange progress,
                             HistogramStepPlan plan)
    : context_(context), phase_(std::move(phase)), progress_(progress), plan_(std::move(plan)) {}

StepLayout HistogramStep::get_layout() const {
  StepLayout layout{phase_, std::vector<TileLayout>(plan_.tiles.size()), progress_.begin, progress_.end,
                    plan_.state_step_distance};
  std::ranges::transform(plan_.tiles, layout.tiles.begin(), &HistogramTile::layout);
  return layout;
}

Bytes HistogramStep::merge_partials(const TileTask& task, std::span<const ByteView> partials) {
  const CountedColumnSpan columns = get_columns(task);
  const size_t node_count = count_histograms(partials.front()) / columns.size();
  HistogramReader reader(partials);
  Bytes output;
  for (const CountedColumn& column : columns) {
    for (size_t index = 0; index < node_count; ++index) {
      merge_histograms(get_shape(column), reader.read_histograms(), output);
    }
  }
  if (!reader.is_at_end()) {
    throw_internal("cannot merge tile_index={}: a partial has more than {} histograms", task.tile_index,
                   node_count * columns.size());
  }
  return output;
}

CountedColumnSpan HistogramStep::get_columns(const TileTask& task) const {
  const Range indices = get_tile(task).columns;
  return std::span(plan_.columns).subspan(indices.begin, indices.size());
}

HistogramShape HistogramStep::get_shape(const CountedColumn& column) const {
  return {context_.job->settings.get_class_count(), column.get_bin_count()};
}

Bytes HistogramStep::count_nodes(const NodeCounter& counter, const TileTask& task, RowRange shard,
                                 std::span<const uint32_t> node_ids) const {
  const CountedColumnSpan columns = get_columns(task);
  // The tiles in between are already running on other threads.
  const size_t next_tile_index = task.tile_index + context_.task_runner->get_thread_count();
  if (next_tile_index < plan_.tiles.size())
    counter.prefetch_columns(shard, get_columns({static_cast<uint32_t>(next_tile_index)}));
  return counter.count_nodes(shard, columns, get_tile(task).columns.begin,
                             {.node_ids = node_ids, .is_shared = columns.size() < plan_.columns.size()});
}

Buffer HistogramStep::allocate_histogram(const TileTask& task) const {
  const CountedColumn largest_column = std::ranges::max(get_columns(task), {}, &CountedColumn::get_bin_count);
  return context_.cache->allocate_scratch_buffer(get_shape(largest_column).get_cell_count() * sizeof(uint64_t));
}

}  // namespace exactsplit
