#include "jobs/train/histogram_step.h"

#include <algorithm>

#include "input/dataset.h"
#include "jobs/train/fingerprint_entries.h"
#include "model/job.h"

namespace exactsplit {
namespace {

size_t count_histograms(ByteView partial) {
  size_t histogram_count = 0;
  for (ByteReader reader(partial); !reader.is_at_end(); reader.read_string()) ++histogram_count;
  return histogram_count;
}

// Another member reads the treatment, the label, the anchor columns and the split columns, and routes the rows.
double estimate_shard_setup_cost(const Tree& tree, size_t column_count, size_t tile_count) {
  constexpr double kSetupColumnCount = 8;
  const double setup_column_count = kSetupColumnCount + static_cast<double>(tree.size()) / 2;
  return setup_column_count * static_cast<double>(tile_count) / static_cast<double>(column_count);
}

std::vector<HistogramTile> plan_step_tiles(const HistogramStepInput& input) {
  TilePlanInput plan_input = create_tile_plan_input(input.source, input.is_first_pass);
  plan_input.has_fixed_owners = input.has_fixed_owners;
  return plan_tiles(plan_input, input.columns, input.node_sets);
}

}  // namespace

std::span<const ByteView> HistogramReader::read_histograms() {
  std::ranges::transform(readers_, histograms_.begin(), &ByteReader::read_string);
  return histograms_;
}

bool HistogramReader::is_at_end() const { return std::ranges::all_of(readers_, &ByteReader::is_at_end); }

HistogramStep::HistogramStep(HistogramStepInput input)
    : context_(input.source.get_context()),
      input_(std::move(input)),
      statistic_(create_statistic(context_.job->settings)),
      max_bin_count_(find_max_bin_count(input_.columns)),
      tiles_(plan_step_tiles(input_)),
      layout_(create_layout()),
      counter_(input_.source, *statistic_, input_.tree, input_.columns) {}

StepLayout HistogramStep::create_layout() const {
  StepLayout layout{input_.phase, std::vector<TileLayout>(tiles_.size()), input_.progress.begin, input_.progress.end};
  layout.shard_setup_cost = estimate_shard_setup_cost(*input_.tree, input_.columns.size(), tiles_.size());
  constexpr double kSecondsPerSharedRow = 15e-9;
  const ClusterShape& cluster = context_.cluster;
  const uint64_t member_rows = input_.source.count_rows({0, context_.dataset->get_row_count()}) / cluster.worker_count;
  layout.holder_setup_seconds =
      kSecondsPerSharedRow * static_cast<double>(member_rows * (cluster.row_group_width - 1)) / cluster.thread_count;
  std::ranges::transform(tiles_, layout.tiles.begin(), &HistogramTile::layout);
  return layout;
}

Bytes HistogramStep::compute_partial(const TileTask& task, RowRange shard) {
  return *create_builder(task)->add_shard(shard, {});
}

std::unique_ptr<PartialBuilder> HistogramStep::create_builder(const TileTask& task) {
  const ColumnSpan columns = get_columns(task);
  return counter_.create_builder(
      columns, task.next_tile_index ? get_columns({*task.next_tile_index}) : ColumnSpan(),
      {input_.tree, list_counted_nodes(task), max_bin_count_, columns.size() < input_.columns.size(), input_.reuse,
       context_.cluster.row_group_width},
      has_column_sums(task) ? input_.column_sums : nullptr);
}

ColumnReads HistogramStep::list_reads(uint32_t tile_index, RowRange shard) const {
  return counter_.list_reads(shard, get_columns({tile_index}));
}

bool HistogramStep::can_load_blocks(uint32_t /*tile_index*/) const {
  return input_.source.caches_bins(Reuse::kExpected);
}

bool HistogramStep::load_block(uint32_t tile_index, RowRange shard, const ColumnRead& read) const {
  const ColumnSpan columns = get_columns({tile_index});
  const auto column = std::ranges::find(columns, read.column_name, &ManifestColumn::name);
  return column != columns.end() && input_.source.load_block(shard, read.rows, **column);
}

bool HistogramStep::has_column_sums(const TileTask& task) const {
  return input_.column_sums != nullptr && get_tile(task).node_sets.begin == 0;
}

Bytes HistogramStep::merge_partials(const TileTask& task, std::span<const ByteView> partials) {
  const ColumnSpan columns = get_columns(task);
  std::vector<ByteView> histograms(partials.begin(), partials.end());
  const std::vector<uint64_t> sums = take_column_sums(histograms, has_column_sums(task) ? columns.size() : 0);
  const size_t node_count = count_histograms(histograms.front()) / columns.size();
  HistogramReader reader(histograms);
  Bytes output;
  for (const ManifestColumn* column : columns) {
    for (size_t index = 0; index < node_count; ++index) {
      statistic_->merge_encoded(column->get_bin_count(), reader.read_histograms(), output);
    }
  }
  if (!reader.is_at_end()) {
    throw_internal("cannot merge tile_index={}: a partial has more than {} histograms", task.tile_index,
                   node_count * columns.size());
  }
  output += append_column_sums({}, sums);
  return output;
}

TileResult HistogramStep::finalize_tile(const TileTask& task, std::span<const ByteView> partials) {
  Buffer memory =
      context_.cache->allocate_scratch_buffer(statistic_->get_decoded_size(find_max_bin_count(get_columns(task))));
  const std::unique_ptr<HistogramWorkspace> workspace = statistic_->create_workspace(memory.get_span<std::byte>());
  if (!has_column_sums(task)) return finalize_histograms(task, partials, *workspace);
  std::vector<ByteView> histograms(partials.begin(), partials.end());
  const std::vector<uint64_t> sums = take_column_sums(histograms, get_columns(task).size());
  TileResult result = finalize_histograms(task, histograms, *workspace);
  add_fingerprint_entry(*input_.column_sums, get_columns(task), sums, result.entries);
  return result;
}

ColumnSpan HistogramStep::get_columns(const TileTask& task) const {
  const Range indices = get_tile(task).columns;
  return std::span(input_.columns).subspan(indices.begin, indices.size());
}

}  // namespace exactsplit
