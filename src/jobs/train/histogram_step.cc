#include "jobs/train/histogram_step.h"

#include <algorithm>

#include "input/dataset.h"
#include "jobs/train/fingerprint_entries.h"
#include "model/job.h"

namespace exactsplit {
namespace {

// Another member reads the treatment, the label, the anchor columns and the split columns, and routes the rows.
double estimate_shard_setup_cost(const Tree& tree, size_t column_count, size_t tile_count) {
  constexpr double kSetupColumnCount = 8;
  const double setup_column_count = kSetupColumnCount + static_cast<double>(tree.size()) / 2;
  return setup_column_count * static_cast<double>(tile_count) / static_cast<double>(column_count);
}

std::vector<HistogramTile> plan_step_tiles(const HistogramStepInput& input) {
  TilePlanInput plan_input = create_tile_plan_input(input.source, input.is_first_pass);
  plan_input.has_fixed_owners = input.has_fixed_owners;
  std::vector<NodeSetSize> sizes;
  for (const SiblingSet& siblings : input.sibling_sets) {
    sizes.push_back({.node_count = siblings.leaves.size()});
    for (const uint32_t index : siblings.leaves) sizes.back().row_count += (*input.tree)[index].row_count;
  }
  return plan_tiles(plan_input, input.columns, sizes);
}

}  // namespace

HistogramStep::HistogramStep(HistogramStepInput input)
    : context_(input.source.get_context()),
      input_(std::move(input)),
      statistic_(create_statistic(context_.job->settings)),
      max_bin_count_(find_max_bin_count(input_.columns)),
      tiles_(plan_step_tiles(input_)),
      cache_({input_.source, *input_.tree, input_.columns, input_.sibling_sets, input_.max_searched_depth,
              input_.needs_wide_counts}),
      layout_(create_layout()),
      counter_(input_.source, *statistic_, input_.tree, input_.columns) {
  if (cache_.get_results().is_shared()) claim_.emplace(context_, cache_.list_histograms());
}

StepLayout HistogramStep::create_layout() const {
  StepLayout layout{input_.phase, std::vector<TileLayout>(tiles_.size()), input_.progress.begin, input_.progress.end};
  layout.shard_setup_cost = estimate_shard_setup_cost(*input_.tree, input_.columns.size(), tiles_.size());
  constexpr double kSecondsPerSharedRow = 15e-9;
  const ClusterShape& cluster = context_.cluster;
  const uint64_t input_row_count = context_.dataset->get_row_count();
  const uint64_t counted_row_count = input_.source.count_rows({0, input_row_count});
  const uint64_t member_rows = counted_row_count / cluster.worker_count;
  layout.holder_setup_seconds =
      kSecondsPerSharedRow * static_cast<double>(member_rows * (cluster.row_group_width - 1)) / cluster.thread_count;
  // With a filter, building a block takes the classes of the whole shard, even for a sample.
  constexpr double kSecondsPerClassifiedRow = 45e-9;
  const double counted_share = static_cast<double>(counted_row_count) / static_cast<double>(input_row_count);
  layout.ordering_seconds_per_row =
      (kSecondsPerSharedRow * counted_share + (context_.job->settings.filter.empty() ? 0 : kSecondsPerClassifiedRow)) /
      cluster.thread_count;
  std::ranges::transform(tiles_, layout.tiles.begin(), &HistogramTile::layout);
  for (uint32_t index = 0; index < tiles_.size() && cache_.needs_lookup(); ++index)
    layout.tiles[index].part_count = get_parts(index).get_part_count();
  return layout;
}

TileLookup HistogramStep::look_up_tile(const TileTask& task, bool is_owner) {
  TileLookup lookup;
  if (cache_.get_results().is_shared()) {
    look_up_histograms(task, lookup);
    if (has_column_sums(task.tile_index)) look_up_column_sums(task, lookup);
  }
  if (is_owner) pin_parents(task, lookup);
  return lookup;
}

void HistogramStep::look_up_histograms(const TileTask& task, TileLookup& lookup) {
  const TileParts parts = get_parts(task.tile_index);
  const Range columns = tiles_[task.tile_index].columns;
  std::unique_ptr<TileFinalizer> finalizer;
  for (uint32_t column_index = columns.begin; column_index < columns.end; ++column_index) {
    if (!cache_.get_results().contains_group(cache_.get_column_digest(column_index), ResultOrigin::kOtherJobs))
      continue;
    size_t next_part = parts.get_first_node_part(column_index);
    for (const SiblingSet& siblings : get_sibling_sets(task.tile_index)) {
      for (const ScoredNode& node : siblings.scored_nodes) {
        const size_t part = next_part++;
        if (task.cached_parts.contains(part)) continue;
        const std::optional<HistogramCache::Source> source = cache_.find_histogram(column_index, node.node_index);
        if (!source) continue;
        if (!finalizer) finalizer = std::make_unique<TileFinalizer>(create_finalizer(task.tile_index));
        finalizer->add_cached_node(column_index, node.node_index, *source);
        lookup.parts.insert(part);
      }
    }
  }
  if (finalizer) lookup.entries = finalizer->finish_tile();
}

void HistogramStep::look_up_column_sums(const TileTask& task, TileLookup& lookup) const {
  const TileParts parts = get_parts(task.tile_index);
  const Range columns = tiles_[task.tile_index].columns;
  for (size_t index = columns.begin; index < columns.end; ++index) {
    if (task.cached_parts.contains(parts.get_column_sum_part(index))) continue;
    const auto result = cache_.get_results().find_result(get_column_sum_key(index), ResultOrigin::kOtherJobs);
    if (!result) continue;
    const auto sum = ByteReader(result->content).read_fixed<uint64_t>();
    add_fingerprint_entries(*input_.column_sums, get_columns({index, index + 1}), {&sum, 1}, lookup.entries);
    lookup.parts.insert(parts.get_column_sum_part(index));
  }
}

void HistogramStep::pin_parents(const TileTask& task, TileLookup& lookup) {
  const TileParts parts = get_parts(task.tile_index);
  PartSet cached_parts = task.cached_parts;
  cached_parts.insert(lookup.parts);
  const TileWork work = parts.plan_work(cached_parts);
  size_t parent_offset = 0;
  for (size_t offset = 0; const SiblingSet& siblings : get_sibling_sets(task.tile_index)) {
    const bool is_needed = !work.sibling_work[offset++].scored_nodes.empty();
    for (const ScoredNode& parent : siblings.parents) {
      for (size_t index = work.columns.begin; is_needed && index < work.columns.end; ++index) {
        const size_t part = parts.get_parent_part(index, parent_offset);
        if (!cached_parts.contains(part) && cache_.pin_parent(index, parent.node_index)) lookup.parts.insert(part);
      }
      ++parent_offset;
    }
  }
}

OtherJobWait HistogramStep::check_other_jobs(std::span<const TileTask> tasks) {
  if (!claim_) return OtherJobWait::kNone;
  return claim_->begin_lookup_round([&](const ClaimList& claims) { return is_mostly_claimed(claims, tasks); });
}

// Waiting pays if it halves this step's work.
bool HistogramStep::is_mostly_claimed(const ClaimList& claims, std::span<const TileTask> tasks) const {
  double cell_count = 0;
  double claimed_cell_count = 0;
  for (const TileTask& task : tasks) {
    const TileWork work = plan_work(task);
    // A tile counts one range of columns, so only a claim of all of them saves its work.
    ClaimList column_claims = claims;
    for (size_t index = work.columns.begin; index < work.columns.end; ++index) {
      std::erase_if(column_claims,
                    [&](const auto& claim) { return !claim->columns.contains(cache_.get_column_digest(index)); });
    }
    for (const uint32_t node_index : list_counted_nodes(task.tile_index, work)) {
      const std::optional<ResultDigest>& digest = cache_.get_node_digest(node_index);
      const auto has_node = [&](const auto& claim) { return digest && claim->nodes.contains(*digest); };
      const auto node_cell_count = static_cast<double>((*input_.tree)[node_index].row_count * work.columns.size());
      cell_count += node_cell_count;
      if (std::ranges::any_of(column_claims, has_node)) claimed_cell_count += node_cell_count;
    }
  }
  return 2 * claimed_cell_count > cell_count;
}

void HistogramStep::prefetch_row_state(std::span<const RowRange> shards) {
  std::vector<RowRange> counted_shards(shards.begin(), shards.end());
  if (!layout_.tiles.front().column_group)
    std::erase_if(counted_shards, [this](RowRange shard) { return get_exchange(context_).is_remote({shard}); });
  counter_.prefetch_row_state(counted_shards, {input_.tree, input_.sibling_sets.front().leaves});
}

Bytes HistogramStep::compute_partial(const TileTask& task, RowRange shard) {
  return *create_builder(task)->add_shard(shard, {});
}

std::unique_ptr<PartialBuilder> HistogramStep::create_builder(const TileTask& task) {
  if (claim_) claim_->record_task();
  const TileWork work = plan_work(task);
  return counter_.create_builder(
      get_columns(work.columns),
      task.next_tile_index ? get_columns(tiles_.at(*task.next_tile_index).columns) : ColumnSpan(),
      {input_.tree, list_counted_nodes(task.tile_index, work), max_bin_count_,
       work.columns.size() < input_.columns.size(), input_.reuse, context_.cluster.row_group_width},
      work.has_column_sums ? input_.column_sums : nullptr);
}

ColumnReads HistogramStep::list_reads(uint32_t tile_index, RowRange shard) const {
  return counter_.list_reads(shard, get_columns(tiles_.at(tile_index).columns));
}

bool HistogramStep::can_load_blocks(uint32_t /*tile_index*/) const {
  return input_.source.caches_bins(Reuse::kExpected);
}

bool HistogramStep::load_block(uint32_t tile_index, RowRange shard, const ColumnRead& read) const {
  const ColumnSpan columns = get_columns(tiles_.at(tile_index).columns);
  const auto column = std::ranges::find(columns, read.column_name, &ManifestColumn::name);
  return column != columns.end() && input_.source.load_block(shard, read.rows, **column);
}

Bytes HistogramStep::merge_partials(const TileTask& task, std::span<const ByteView> partials) {
  const TileWork work = plan_work(task);
  const ColumnSpan columns = get_columns(work.columns);
  std::vector<ByteView> histograms(partials.begin(), partials.end());
  const std::vector<uint64_t> sums = take_column_sums(histograms, work.has_column_sums ? columns.size() : 0);
  const size_t node_count = list_counted_nodes(task.tile_index, work).size();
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
  if (claim_) claim_->record_task();
  const TileWork work = plan_work(task);
  std::vector<ByteView> histograms(partials.begin(), partials.end());
  const std::vector<uint64_t> sums = take_column_sums(histograms, work.has_column_sums ? work.columns.size() : 0);
  HistogramReader reader(histograms);
  TileFinalizer finalizer = create_finalizer(task.tile_index);
  const std::span<const SiblingSet> sibling_sets = get_sibling_sets(task.tile_index);
  for (uint32_t index = work.columns.begin; index < work.columns.end; ++index) {
    if (work.has_column_sums && cache_.get_results().is_shared())
      finalizer.add_result(get_column_sum_key(index), append_column_sums({}, {&sums[index - work.columns.begin], 1}));
    for (size_t offset = 0; offset < sibling_sets.size(); ++offset)
      finalizer.add_counted_leaves(index, sibling_sets[offset], work.sibling_work[offset], reader);
  }
  TileResult result{finalizer.finish_tile()};
  if (work.has_column_sums)
    add_fingerprint_entries(*input_.column_sums, get_columns(work.columns), sums, result.entries);
  return result;
}

ColumnSpan HistogramStep::get_columns(Range indices) const {
  return std::span(input_.columns).subspan(indices.begin, indices.size());
}

std::span<const SiblingSet> HistogramStep::get_sibling_sets(uint32_t tile_index) const {
  const Range indices = tiles_.at(tile_index).node_sets;
  return std::span(input_.sibling_sets).subspan(indices.begin, indices.size());
}

bool HistogramStep::has_column_sums(uint32_t tile_index) const {
  return input_.column_sums != nullptr && tiles_.at(tile_index).node_sets.begin == 0;
}

TileParts HistogramStep::get_parts(uint32_t tile_index) const {
  return {*input_.tree, tiles_.at(tile_index).columns, get_sibling_sets(tile_index), has_column_sums(tile_index)};
}

TileWork HistogramStep::plan_work(const TileTask& task) const {
  return get_parts(task.tile_index).plan_work(task.cached_parts);
}

std::vector<uint32_t> HistogramStep::list_counted_nodes(uint32_t tile_index, const TileWork& work) const {
  std::vector<uint32_t> node_indices;
  for (size_t offset = 0; const SiblingSet& siblings : get_sibling_sets(tile_index)) {
    for (const uint32_t index : work.sibling_work[offset++].counted_leaves)
      node_indices.push_back(siblings.leaves[index]);
  }
  return node_indices;
}

TileFinalizer HistogramStep::create_finalizer(uint32_t tile_index) {
  return {cache_, *statistic_, find_max_bin_count(get_columns(tiles_.at(tile_index).columns)), create_scorer()};
}

ResultKey HistogramStep::get_column_sum_key(size_t column_index) const {
  ResultKey key{.group = cache_.get_column_digest(column_index)};
  input_.column_sums->get_rules_digest().copy(key.item.data(), key.item.size());
  return key;
}

}  // namespace exactsplit
